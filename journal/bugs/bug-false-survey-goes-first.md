# A false survey beat a true one, with no conflict listed

**Found by** a tester, a model, in small random worlds with no prior.

**How it showed.** Of three surveys, one was 0.78 m off, and by chance kept its distance from a second. The true third was rejected, and a tag was 149 sigma off.

**Cause.** Either pair fits, and the first that was tried stayed. Votes compare the two sides of a cut, and here all three are on one: two hold it and one is opposed. The search for rivals
leaves whatever holds a cut to that vote. So once any survey failed, no survey had a rival. The same happened at the end of a long tunnel, where drift explains either of two neighbours.

**Fix.** `outliers/hypotheses/contests.py` tries each prior or survey without which a failed one might pass, by a solve. More votes win, and then the lower cost. A close tie is a conflict, and error bars cover both.
In space, where the surveys are too few or too nearly in line to hold a frame, both rivals are rejected, and their tags stay in the local frame.

Of 600 small graphs with one false survey, half of them made to keep one distance, 29 rejected a true measurement and missed by over 5 sigma. Now 1 does. In 58 there is a new conflict.
Another 92 miss because nothing contradicts the false one.

**What failed.** The linear test needs room for the swing's second order. With that room sized by the error alone, a prior that was 200 m off was a rival of everything, and cost a cold selection.

**Cost.** Up to 8 more growths while a prior or survey is out and has such a rival, and each belief is then found from nothing.

**Left.** Only one is swapped at a time, and none if over 32 fail. Among surveys that are nearly in line in space, a false one is still believed in 1 of 30 draws of one such graph, against 8. That was not traced.

**Tests.** `tests/outliers/test_contests.py`, with an expected failure.

**Since then.** [One cost](../one-cost.md) now decides, and none of 400 draws misses.
