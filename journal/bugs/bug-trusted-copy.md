# A closure that both robots report counted twice, if only one trusted it

**Found by** a fixer, a model, reading the rule for copies.

**How it showed.** One copy was flooded as measured and the other became a term, so the closure pulled twice. No variance shrank, as a term has no Λ.

**Cause.** The robot with the lower id rejects whichever report it meets second. A trusted closure is promoted before anyone is asked, so that
rejection came too late, in three of six orders.

**Fix.** A robot turns away the copy of any closure of its own that is trusted or flooded, whatever the ids. A trusted report that comes after the
peer's term is in the evidence is listed as rejected, like any exact repeat, since a term can't be taken back.

**A second try.** A trusted report that came in the seconds between the peer's answer and its term still counted beside it. We had left that, since rejecting
it then seemed to lose both if the peer died. But a closure to a dead peer's summed path can't be used in any case, as only that peer can pin the pose. It is now rejected
from the answer on, unless the peer's copy is already flooded or rejected.

**Cost.** One look at the ends around each trusted closure. It was not timed.

**Test.** `test_it_does_so_too_if_one_of_them_trusts_it`, in `tests/engines/clustered/closures/test_closures.py`.

The second try has `test_a_trusted_copy_that_comes_just_before_the_peers_term_counts_once`, which was an expected failure.
