# X1: a valid closure killed its robot, at every start

**Found by** the tester of the clients, a model. A match against one wall, with a condition number of 10¹⁰, ended in `LinAlgError`. The log keeps the closure, so it came back.

**Cause.** Covariances were formed, inverted and factored, which squares a condition number.

**Fix.** Roots are added by QR, and never pass through their squares. A letter rounds each coordinate's sigma to half a percent, which turns a wall's strong
direction towards its weak ones. So a closure whose noise is that slanted is promoted, and keeps its matrix to 14 bits. Nothing stored changes, so a robot that was
crashing on such a log starts.

**Test.** `tests/engines/clustered/fleet/test_odd_closures.py`. `test_edges_of_the_limits.py` mixes measurements at the edges of the documented limits
into two drives, with queries and restarts. On 0.3.0 its seed 26 dies as above. **Cost.** Slanted closures travel as raw records; the scenarios have none.
