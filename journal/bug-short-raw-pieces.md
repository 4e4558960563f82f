# Raw path with a noisy gyro ends 12 mm off, and "settled" (open)

**Found by** the lead, a model, in fault-free virtual mines with randomly drawn sensors.

**How it shows.** Three robots with 10 mrad of noise in each step map 2 km, with sigmas of up to 8.7 m. Nothing is summed, and one tag is 12 mm from the batch.

**Cause.** A raw piece's expansion may be wrong by a thousandth of a sigma, but one of up to 16 steps by five, so that halving it doesn't leave single sightings
in which the judge sees no track. With such a gyro the pieces are short, and those shares of so large a sigma are centimetres.

**Tried.** With a thousandth for all, this mine is 0.5 mm off, and sends 312 kB against 390. With no expansions it is 0.2 mm. That was one seed, found after the engine had been
measured for this release, and what it does to the judge is not known. The [18 cm of raw 3D path](bug-sums-in-space.md) may have the same cause; we have not looked.

**Test.** `test_raw_path_with_a_noisy_gyro_ends_within_a_centimetre`, expected to fail.
