# One twin tag folded a path by 41 m, and all said "settled"

**Found by** the tester of plain use, a model, with tags 6 m apart that are seen within 5 m, and a log that was posted as a backlog.

**How it showed.** A path was bent into a loop, so that both twins lay on one spot. Tags were up to 1,400 sigmas off, and nothing was disputed.
At real speed the same measurements gave the right map.

**Cause.** A custodian refused the later terms, so they were flooded. Neighbouring pieces shared one tag, and only their joints held them
together, so each belief added the whole chain into one table, which has one place for each id. Every term had been tested against the sums
and against other robots' terms, but no term is rigid over both twins, so each passed. The sum of a table has no misfit to show a fold.

**Fix.** Before a term's tables are added, the groups that it would join are tested against each other, and it against any chain that it goes on
from (`sums/claims.py`). If they clash, it is left out, and its owner issues it again, raw. The judge then sees two tracks, and disputes the tag.

**Cost.** Those tests, in each solve that has such terms. The tester's fleets settle in 7 to 8 s, against 3 with the fold.

**What is left.** If the owner is dead, that term stays out: a joint is one step, but a whole term is up to 15 s of path. Pieces that share only one tag are no longer summed, so we could show it only by summing them as 0.3 did.

**Wrong guesses.** We read the judge first, as the tester did, but it had never been shown two tracks. Virtual time did not repeat the tester's
timing; a dump of the claims from the real robots showed one table where we expected three. Losing the terms' letters gives the same flood.

**Tests.** `tests/engines/clustered/fleet/test_twins_along_a_chain.py`, and an expected failure in `test_parted_terms.py` beside it.

**Closed since:** the joint [borrows half of each piece](../twin-in-a-chain.md), and is used.
