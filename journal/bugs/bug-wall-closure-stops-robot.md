# X1: a valid closure killed its robot, at every start

**Found by** the tester of the clients, a model. A match against one wall, with a condition number of 10¹⁰, ended in `LinAlgError`. The log keeps the closure, so it came back.

**Cause.** Covariances were formed, inverted and factored, which squares a condition number.

**Fix.** Roots are added by QR, and never pass through their squares. A letter rounds each coordinate's sigma to half a percent, which turns a wall's strong
direction towards its weak ones. So a closure whose noise is that slanted is promoted, and keeps its matrix to 14 bits. Nothing stored changes, so a robot that was
crashing on such a log starts.

**Test.** `tests/engines/clustered/fleet/test_odd_closures.py`. `test_edges_of_the_limits.py` mixes measurements at the edges of the documented limits
into two drives, with queries and restarts. On 0.3.0 its seed 26 dies as above. **Cost.** Slanted closures travel as raw records; the scenarios have none.

**What those seeds also showed** is [still open](bug-absurd-noise-in-space.md). Of some 400 seeds of `test_edges_of_the_limits.py`, none crashed, but seven took over a minute on a busy core. The five that I looked at were
in 3D, with one sensor stating absurd noise throughout, such as a nanometre for every sighting. Once its noise is scaled to what the
residuals show, the honest odometry weighs 10⁻¹⁴ of it, which no factorisation resolves. So in seed 18, 86 of the judge's 475 solves use all their
100 steps, and the robot says `stalled`. A floor on sigmas would change what honest sharp sensors give, so it stays an expected failure. That test counts
linearisations: a timer's signal inside a compiled kernel became a `SystemError`, now and then.
