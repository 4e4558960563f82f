# Two frames with four tags in common were not joined

**Found by** the fault search, with seed 9103969. A custodian died, a robot's own prior left its evidence, and a peer's did too.

**Cause.** Whether shared tags hold a rotation was asked only of the widest pair. Here one of that pair was seen from raw path that hung from a conditional across both frames, so
its place was loose. The frames stayed apart, the conditionals that spanned them were barred, and the priors lost their poses. Two of the same four tags joined the frames in the next pass, too late.

**Fix.** While the widest points are not firm, the loosest is left out, and the rest are tried. More shared tags can then never join less.

**Test.** Case 9103969 of `tests/virtual/found_cases.json`.
