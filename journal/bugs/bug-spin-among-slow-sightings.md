# At one look a second, most of a spin stays in

**Found by** a tester, a model.

**How it showed.** The wheels spin smoothly by 2 m over 40 steps, and tags are sighted from every 20th pose. The robot settles with 6 of those steps rejected and no conflict, and a pose is 0.8 m and 20 sigma off. With sightings from every pose it is 3.4 sigma.

**Cause.** It was not traced. The false steps that are kept, between a look and the rejected ones, get no cover.

**Fix.** None yet: the bug is open.

**Test.** `tests/engines/clustered/fleet/test_planners_covers.py::test_a_spin_is_covered_at_one_look_a_second`, which is expected to fail.
