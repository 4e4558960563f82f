# N12: a robot's own poses depended on how late a term came

**Found by** a model that read the code for root causes.

**How it showed.** On the bench: eight closures are agreed, their terms take a minute to reach the peer, and meanwhile eight more change that
peer's cavities. The owner's forces stayed 15% from what they are when the terms come at once.

**Cause.** An end restates its cavity only once its closure is in the evidence. It looked once a second, and gave up after 30 tries.

**Fix.** The count is gone. Such ends wait with no timer, and are looked at in each step, since only a step can bring the term.

**Cost.** One look-up a step for each page that waits. It was not timed.

**Wrong guess.** Our first two tests passed without the fix: one closure's drift is under the 0.5 mm at which anything is restated.

**Test.** `test_forces_do_not_depend_on_how_late_the_terms_reach_the_peer`, in `tests/engines/clustered/closures/test_closures.py`.
