# W11 and K3: after a brief contact, "settled" and 15 cm off

**Found by** the tester of faults and load, a model, and earlier by the fault search.

**Causes.** A stream of records has holes where one was replaced, so a part of it is no state that its owner was ever in. There were four ways to be torn.

| held | missing | effect |
| --- | --- | --- |
| the raw step after a backlog | the conditional of the pin before it | the step was listed, and joined nothing: the 15 cm |
| one life's sum, and another's raw path that goes on from it | a conditional where they meet | the same: 154 mm, in the search's seed 920145 |
| the same, where the other life's raw path before it never came here | the same | 12 mm, in the search's seed 1234 |
| a new pin's conditional | the next pin's, which is to be given it | the two counted as independent |
| a sum with more path | new conditionals near the old end | 25 mm, with tags 12 m apart |

**Fix.** Each record says what it rests on, and waits without it (`choosing.py`). A raw piece names its pins on summed path, or a piece that is skipped for a sum shows them, or another pin's conditional that was made from that pose. A pin waits while the next one's conditional reaches back past it. A
conditional whose hold had not faded at the end of the summed path names the step that outdates it. Its successor now leaves before the term, not after: receivers keep the old one as a relic, and change over when the sum comes.

**Wrong guesses.** I took the many closures for the cause, but a fleet fed in real time showed nothing in 841 cuts. It needed the tester's feed at three times the speed, which makes a backlog. Telling
a piece's pins from neighbouring `seq`s would have needed no new bytes, but a wrong guess there would leave evidence out for good.

**Cost.** About 9 bytes for each end of raw path on summed path, and 2 for a conditional at the tip. Records of 0.3.0 lack these, and are used as before.

**Open.** In a catch-up the sum can still come before the new conditional. A closure on that pin then leaves the evidence until it comes: 1 measurement in the case above. Cutting a contact after every record and sum showed it in 7 of 135 mines, with 1 to 7 measurements. The choice is between that and the 25 mm.
Fetching records before sums would give both, but a robot that returns after hours would have no map for minutes. The pin that opens a stretch is exempt, since its sum would have no frame.

**Tests.** `tests/engines/clustered/fleet/test_partial_catch_up.py`, with the open case as an expected failure.
