# The audit failed the cover of a slight run of false fixes, and of swapped labels

**Found by** the model that added those covers.

**How it showed.** The last 38 of 98 fixes were 10 cm off. The robot listed a conflict and covered it, and the audit said that it inflated its error bars 3.3 times.

**Cause.** The audit looked for a conflict only where as many anchors were set aside as used. The judge was wrong, and not the robot: promise 3 requires both covers, and the batch's own error bars miss the truth there by over 6 sigma.

**Fix.** `audit/checks/shared_mistakes.py` tests every run of a robot's priors for one shift, at the usual gate. It also tests whether a rejected anchor has the right distances from the only two surveys, once their labels are swapped.
Both go by the measurements alone. As for any conflict, a sigma may be at most twice the move.

A checker refused the first version. True fixes among wheels that were 2% long passed for a run, which excused up to 2.3 times the width that the audit had allowed. A run must now explain more than the sensors' errors do.

**Tests.** `test_the_audit_allows_the_cover_of_a_slight_run_of_fixes` and `test_two_surveys_whose_labels_are_swapped_tie_with_a_prior`, in which ten times the width still fails. `test_but_sound_fixes_excuse_no_width` and `test_a_prior_that_no_swap_would_mend_excuses_no_width` are the controls.
