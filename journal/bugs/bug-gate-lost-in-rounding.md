# Nine odd measurements on one robot stopped every robot

**Found by** a reviewer, a model, with seed 5023 of the tests' logs at the edges of the limits.

**How it showed.** All three robots of a fleet ended with an `AxisError`, even the one with no measurements, and again at every start.

**Cause.** The search for mirror images kept the minima with `chi2 < best + gate`. A measurement that could not be rejected made χ² about 4·10¹⁸,
where doubles are 512 apart. Adding a gate of 28 changed nothing, so not even the best minimum was kept. Every robot solves the same evidence.

**Fix.** The difference is compared with the gate, so the best always passes. A search for the same pattern found no other place that needs a
non-empty result. The error was in 3 of the first 80 [odd logs](../odd-logs.md). That one error could stop a fleet is [mended apart](../containing-failures.md).

**Test.** `tests/engines/clustered/fleet/test_odd_logs.py`.
