# At one look a second, most of a spin stays in

**Found by** a tester, a model.

**How it showed.** The wheels spin smoothly by 2 m over 40 steps, and tags are sighted from every 20th pose. The robot settles with 6 of those steps rejected and no conflict, and a pose is 0.8 m and 20 sigma off. With sightings from every pose it is 3.4 sigma.

**Cause.** Any few steps between two looks can take the whole error, so only those were rejected. The false steps that were kept got no cover.

**Fix.** The owner fits its path again with [the suspect steps](../suspect-steps.md) freed, and every route covers the difference.

**Test.** `tests/engines/clustered/fleet/test_planners_covers.py::test_a_spin_is_covered_at_one_look_a_second`, `test_stuck_wheels_are_covered_at_one_look_a_second`, and `tests/verdicts/test_slipping_wheels.py`.
