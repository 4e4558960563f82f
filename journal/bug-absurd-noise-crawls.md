# In 3D, a sensor that states a nanometre makes solves crawl. Open

**Found by** a seeded test at the edges of the limits.

Of some 400 seeds of `test_edges_of_the_limits.py`, none crashed, but seven took over a minute on a busy core. The five that I looked at were
in 3D, with one sensor stating absurd noise throughout, such as a nanometre for every sighting. Once its noise is scaled to what the
residuals show, the honest odometry weighs 10⁻¹⁴ of it, which no factorisation resolves. So in seed 18, 86 of the judge's 475 solves use all their
100 steps, and the robot says `stalled`. A floor on sigmas would change what honest sharp sensors give, so it stays an expected failure. That test counts
linearisations: a timer's signal inside a compiled kernel became a `SystemError`, now and then.

**Test.** `test_a_sensor_that_states_a_nanometre_is_worked_in_as_fast_as_any`, an expected failure.
