# X1, X2, K31: a valid closure killed its robot, or the peer that it named, at every start

**Found by** the tester of the clients, a model. K31 was in the project's own records.

**How it showed.** A match against one wall, with a condition number of 10¹⁰, ended in `LinAlgError`. An answer that named many
63-bit tags was 1,098 bytes, over a letter's limit. A 2D robot's ask was decoded as 3D. Each came back after a restart, since
the log keeps the closure and the peer asks again.

**Cause.** Covariances were formed, inverted and factored, which squares a condition number. A single item could be of any
length. A letter didn't state its dimension.

**Fix.**
- Roots are added by QR, and never pass through their squares.
- A letter rounds each coordinate's sigma to half a percent, which turns a wall's strong direction towards its weak ones. So a
  closure whose noise is that slanted is promoted, and keeps its matrix to 14 bits.
- Each dimension has its own channel, and another for an item in parts. An ask of the other dimension is put off, like one for
  a pose that the robot lacks, so both robots say `stalled`. Without a closure they say so already, which closes K31.

Nothing stored changes, so a robot that was crashing on such a log starts.

**Half of it was lost.** The first commit had the channels, the parts and the test for slant, but nothing called them, and its test file was
missing. A 2D ask still killed a 3D robot, and a letter's parts were decoded as whole letters. Running the tester's script again showed it.

**Test.** `tests/engines/clustered/fleet/test_odd_closures.py`. `test_edges_of_the_limits.py` mixes measurements at the edges of
the documented limits into two drives, with queries and restarts. On 0.3.0 its seed 26 dies as above.

**Cost.** Slanted closures travel as raw records; the scenarios have none. 3D robots of 0.3.0 and of this release don't agree
closures with each other.

**Still open.** Of some 400 such seeds none crashed, but seven took over a minute on a busy core. The five that I looked at were
in 3D, with one sensor stating absurd noise throughout, such as a nanometre for every sighting. Once its noise is scaled to what the
residuals show, the honest odometry weighs 10⁻¹⁴ of it, which no factorisation resolves. So in seed 18, 86 of the judge's 475 solves use all their
100 steps, and the robot says `stalled`. A floor on sigmas would change what honest sharp sensors give, so it stays an expected failure. That test counts
linearisations: a timer's signal inside a compiled kernel became a `SystemError`, now and then.
