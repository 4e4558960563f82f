# `/v1/relative` trusts the false steps at the edges of a spin

**Found by** a tester, a model.

**How it showed.** Among tags, the wheels spin smoothly by 1 m over ten steps. Six are rejected, but two that are 40 mm too long, or 20 sigma, stay in. Once settled, `/v1/relative` over three steps there is 13 sigma off, while each pose by itself is covered. With a spin that starts at once it is within 2 sigma.

**Cause.** A fit blames only the middle of a spin, and the cover for the rest guessed its length from the pace.

**Fix.** The owner fits its path again with [the suspect steps](../suspect-steps.md) freed, and every route covers the difference.

**Test.** `tests/engines/clustered/fleet/test_planners_covers.py::test_relative_covers_the_edges_of_a_spin`.
