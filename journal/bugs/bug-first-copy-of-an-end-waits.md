# A closure's term was in every map before its ends had copies

**Found by** the fault search, in seed 31052 of `used-ids`, though ids had no part in it. Four closures were agreed at 47.6 s, and their terms were out by 48.2 s. Their owner died at 48.4 s, and the peer was wiped at 50.3 s. It then stalled for good, without those forces.

**Cause.** Letters to [a keeper](../keepers-of-ends.md) went at most every 5 s, and one had gone at 47.1 s. My first guess was that a rename had confused the keepers, since 34 ends had never been copied. But 30 of those were of promoted closures, which need no copy.

**Fix.** An end's first copy goes as soon as no answer is awaited. Restatements still wait. Holding the term back until both copies are confirmed would close the window wholly, but would stall two robots that have no third.

**Cost.** Ends are made in batches, when a piece is cut, so few letters are added. Twelve robots of `underfold` sent 103 and 115 letters on closures in 100 s, and now 105 and 115, with 0.2% and 0% more bytes.

**Test.** `test_first_copies.py`.
