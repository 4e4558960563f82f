# One step with an unmeasured axis stalls the whole fleet

**Found by** a tester, a model.

**How it showed.** One step of a robot with a prior and no tags states a sigma of 10⁶ m along its way, which is valid. That robot and its peer both say `stalled`, and the peer's tags, which rest on its own prior, get sigmas of up to 6·10⁹ m. At 10⁵ m both settle, with 5 cm. Whether it shows depends on which step it is.

**Cause.** It was not traced. The solver finds one variable too loose to solve for, probably by rounding, and the whole frame is then widened.

**Fix.** None yet: the bug is open.

**Test.** `tests/engines/clustered/fleet/test_planners_covers.py::test_one_step_with_an_unmeasured_axis_leaves_a_peers_tags_sharp`, which is expected to fail.
