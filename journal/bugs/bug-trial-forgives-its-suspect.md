# A rival's trial let its suspect back in

**Found by** the fixer, a model, in a seeded mine.

**How it showed.** A false survey beat a true one, and its tag was 44 sigma off, though the contest had tried without it.

**Cause.** A trial kept its suspect out by counting it as having failed twice. When the gate widens, all failures are forgiven, and so the suspect came back before its rival was tested.

**Fix.** A suspect's count is one that is never forgiven.

**Tests.** Seed 50422 of `test_error_bars_cover_the_truth_where_a_true_claim_is_rejected`.
