# One step with an unmeasured axis stalls the whole fleet

**Found by** a tester, a model.

**How it showed.** One step of a robot with a prior and no tags states a sigma of 10⁶ m along its way, which is valid. That robot and its peer both say `stalled`, and the peer's tags, which rest on its own prior, get sigmas of up to 6·10⁹ m. At 10⁵ m both settle, with 5 cm. Whether it shows depends on which step it is.

**Cause.** Rounding loses that axis's pivot. Any lost pivot made every error bar in its frame cover anywhere, and counted as a flaw of the solve.

**Fix.** Only what hangs from the lost pivot covers anywhere. A pose already takes the cover of the variables that it hangs from, so the rule for the whole frame could go.
A lost pivot is a flaw only if more are lost than the steps in use leave axes unmeasured.

**Test.** `tests/engines/clustered/fleet/test_planners_covers.py::test_one_step_with_an_unmeasured_axis_leaves_a_peers_tags_sharp`.
