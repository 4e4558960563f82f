# X2, K31: a 2D robot's closure killed a 3D peer

**Found by** the tester of the clients, a model. K31, that such robots ignore each other in silence, was in the project's own records.

**Cause.** A letter didn't state its dimension.

**Fix.** Each dimension has its own channel. An ask of the other dimension is put off, like one for a pose that the robot lacks, so both robots say `stalled`.
Without a closure they say so already.

**Test.** `tests/engines/clustered/fleet/test_odd_closures.py`. **Cost.** 3D robots of 0.3.0 and of 0.4.0 don't agree closures with each other.
