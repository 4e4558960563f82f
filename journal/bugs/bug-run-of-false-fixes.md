# A run of false position fixes was believed

**Found by** a tester, a model, on real processes.

**How it showed.** The last 7 of 40 priors were 0.3 m off. All were kept, and poses were 19 sigma off.

**Cause.** The path bent to the run, so that the worst single test was 28, against a gate of 31.

**Fix.** `gating/fixes.py` looks for jumps in a robot's priors' residuals, over windows of every width, and tests each run between two jumps for a common shift. A run whose priors would then fail singly is rejected. A slighter one is a covered conflict, since biased wheels or slowly wandering fixes look the same, and rejecting those would eat one run after another. A gate of one in 10⁹ missed a run of 10 cm that scored 40 and left 14 sigma, so it has the usual gate.

**Tests.** `test_a_run_of_false_fixes_is_rejected_or_covered`.
