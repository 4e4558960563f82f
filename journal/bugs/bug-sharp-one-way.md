# Sums of a sensor that is sharp one way and rough the other were off, and too tight

**Found by** a tester, a model, as two finds.

**How it showed.** With ranges to 2.5 mm and angles to 0.02 rad, a dead end of 240 m in space ended 28 to 68 mm off, and "settled". With positions to 3 mm ahead and 0.2 m sideways,
`joint` had 0.91 of the batch's sigma.

**Cause.** A tag that later moves by d where it is seen roughly strays by d² / 2 ranges where it is seen sharply. Each term was 0.07 sigma off at the batch solution, nearly all of it even in d.
The built-in sensors have 0.0005. The limits on summing looked at d alone.

**Fix.** The owner works that share out from its own sightings, for the median tag of the fitted path. Over 0.004 the path stays raw, where each piece is tried against its true gradient.
The laser has 0.027, and the built-in mines at most 0.0013. Both of the tester's mines are then 0.0 mm off, and the second has 1.05 of the batch's sigma.

**What failed.** Asking it of the piece alone kept the short last piece of a pause raw, with any sensor.

**Cost.** Such a fleet sums nothing, so its bytes, memory and catching up grow with the shift. That was not measured.

**Not run again.** The tester also saw tight joints on raw path, with 5 mm and 0.2 m. Another of its mines [had another cause](bug-two-sensors.md).

**Tests.** `tests/engines/clustered/fleet/test_uneven_sightings.py`.
