# The audit failed every answer if three false surveys agreed

**Found by** a model, while it [narrowed the audit's excuses](../narrower-excuses.md).

**Cause.** A miss was excused by each false anchor's own protection level. Three that agree check each other, so each level was small, though nothing true held the map.

**Fix.** The audit also looks for a fault of all the false anchors in use that leaves no residual anywhere. What that moves is unbounded. True anchors that hold the map rule it out.

**Tests.** `test_so_are_surveys_that_agree_against_one_prior` and `test_false_surveys_excuse_no_move_that_true_ones_in_use_rule_out`.
The first also shows why `test_two_false_surveys_that_beat` stays an expected failure. Its data are those of three true surveys and one false prior, where error bars that cover the prior fail as inflated.
