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

**The sum could still come before the new conditional** (K3). A closure on that pin then left the evidence, in 7 of 135 mines whose contact was cut after every record and sum. Fetching records before sums would have left a returning robot with no map for minutes.
So the owner no longer makes that change at all: where a conditional depends on the end of the summed path, the next step stays raw, and the next piece opens a new stretch (`Issued.ends_at`). That costs a record and up to two pins for each such piece, and closures near the cut are promoted more often: 8 against 2 in a schedule with 60 closures a minute. Two shifts of `demo`, with 8 robots for 120 s, sent the same bytes with and without it.

The same cuts then showed one more way, in 1 of 156 mines. A raw step was used while its pin's conditional was here without the pin before, and left when the sum came. It now waits for the whole chain.

**Tests.** `tests/engines/clustered/fleet/test_partial_catch_up.py`.
