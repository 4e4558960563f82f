# `/v1/relative` trusts the false steps at the edges of a spin

**Found by** a tester, a model.

**How it showed.** Among tags, the wheels spin smoothly by 1 m over ten steps. Six are rejected, but two that are 40 mm too long, or 20 sigma, stay in. Once settled, `/v1/relative` over three steps there is 13 sigma off, while each pose by itself is covered. With a spin that starts at once it is within 2 sigma.

**Cause.** By reading: only the middle of the spin is rejected, and `in_spins` in `engines/clustered/answers/lead_ins.py` does not cover these edges.

**Fix.** None yet: the bug is open.

**Test.** `tests/engines/clustered/fleet/test_planners_covers.py::test_relative_covers_the_edges_of_a_spin`, which is expected to fail.
