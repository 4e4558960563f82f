# A prior that passed for a long tail was not covered

**Found by** the fixer, a model, in a seeded sweep.

**How it showed.** A prior that was 0.5 m wrong scored 90 against a gate of 31, and was kept. Poses were 19 sigma off. A false survey that only strained a doubtful step was 57 sigma off.

**Cause.** A precise claim may put up to ten sigmas on the paths, since real odometry has long tails. Steps that were in by that allowance were covered. Priors were not, nor were the anchors that strained a step.

**Fix.** They are a conflict too.

**Tests.** `test_a_false_prior_that_passes_for_a_long_tail_is_covered` and `test_error_bars_cover_a_false_anchor_that_only_strains_a_doubtful_step`.
