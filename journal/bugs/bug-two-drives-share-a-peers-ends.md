# Two drives under one id cost a peer its forces, or doubled them

**Found by** the fault search. In seed 9007 of `used-ids` a settled pose moved by 0.444 mm at a restart, and in 7701 of `new-drives` a robot stalled for want of four forces.

**Cause.** The robot whose pose a closure names keeps an end, by the owner's id and seq. When a life is cast out, its ends must go. The robot knew only each life's lowest and highest seq, and dropped all in between, the first drive's among them.

**A fix that was not enough.** It listed the seqs that lay in another life's range, and compared digests with the id after dropping any end. Both schedules passed.
I then wrote the story out as a test: two vehicles with three closures each to one peer, which meet at three moments, from either side. At release 0.6.0 four of twelve such fleets were 1.2 to 1.6 mm off, and with that fix **the same four were, by the same amounts.**

**The root.** A letter names its sender's id and not its life, so the peer took each ask for one by whichever life held the id's record. Two running vehicles take that record from each other.
The second's asks went down as the first's, and then pulled twice after the rename. Or the first's went down as the second's, and were dropped while the peer said "settled".

**Fix.** Each step was tried on the twelve fleets of the final test, half of which give both drives' closures the very same seqs.

| change | fleets that were off |
| --- | --- |
| A letter with an ask or an owner's restatement ends with 16 bits of its life. An outcast's word on a closure that it added is ignored, and digests are compared even if no end is left | 3, by up to 3.8 mm. All had equal seqs: an ask got the other closure's answer |
| and the later ask displaces the end under its seq | 2. The digest that should have brought the first's ends back went to the second vehicle, it seems |
| **and instead the later ask is ignored,** until one of the lives falls | 0 |

Asks that still wait for their pose are forgotten at the verdict too, and a range may no longer grow around another life's.
Signing every letter was simpler, but made a lone answer longer than the 40 B that a test allows it.

**Cost.** 2 B in a letter that asks. Twelve robots of `underfold` sent about 110 letters for 260 closures, so that is under 1 B a closure, or 1.5 kB a robot-hour in the main job. Nothing is flooded.
The notes have 16 B for each life of each peer, and 8 B for each seq that two lives have both spoken of. That is at most one for each end and life.

**What is left.** If both drives ask under one seq about poses that are not yet summed, and both are answered before the verdict, the peer may keep both ends. That was read, and not seen.

**Tests.** `test_closures_of_two_drives.py`, and the two schedules.
