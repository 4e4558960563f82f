# A peer's poses follow those that a pin drags

**The problem.** The two ends of a closure agree its force given the tags alone. Two robots with rough sensors and 400 loose closures were right to 0.1 mrad.
Then one got sharp priors, which dragged its poses by 4 mrad. Its peer should have followed by a third of that, and ended 1.34 mrad off and "settled".

I first read it as a matter of *late* pins. But the rule that promotes a closure weighs only a run's first pose and the ends of summed path, so a prior in mid-path does the same whenever it comes.

| option | why not, or result |
| --- | --- |
| take the terms near a new pin out of their sums, and promote them | Here that is 400 records and 800 pins for good, and each new pin would promote its own neighbours |
| the peer reads the drag off the pins in its own belief | It lacks the other path, so it can't tell how far a pose between two pins has moved |
| tell the peer, but leave one's own force alone | The peer's answer then pulls the dragged poses further, where it should resist |
| **add the drag to the end's cavity, and restate it** | It is one more message of the same belief propagation, and needs no new letter |

**What was built.** After a solve at rest, `closures/drags.py` compares each pin with where the tags and the closures alone would put it, and spreads the difference to the ends near it.
It keeps a new drag only if a peer would move by 2.5 mm or 0.25 mrad, because every robot must then solve again. The pins of promoted closures that have ends are passed over,
since their pull is in the cavities already. So the main job looks at little more than each robot's first pose. A robot now [also looks during the shift](bugs/bug-the-main-job-settles-late.md).

| late evidence | worst heading before, mrad | after | rounds, of both robots |
| --- | --- | --- | --- |
| priors at the owner | 1.34 | 0.07 | 2 |
| priors at the peer | 0.80 | 0.16 | 2 |
| loops at the owner | 0.72 | 0.14 | 5 |
| priors at one, and loops at the other | 0.66 | 0.09 | 4 |

Those fleets settle 4 to 6 s later than before.

**Among hundreds of robots** the drags that nobody has looked at yet add up. In two traced stops of 400, one robot's prior dragged its first poses in one. It restated them at second 31, and all 400 solved again, which cost 8 s.
An earlier note had found no other drag within a third of the limit, so I took it for a freak. But in two virtual shifts of 50 robots, 103 looks at rest had 3.8, 3.8, 3.7, 2.7 and 2.7 of the 5 tolerances, and one look on the way had 5.2.
So about one robot in two hundred passes it. With over 100 robots the limit at rest was made 8, or 4 mm and 0.4 mrad, which by that tail should be some thirty times rarer. Looks on the way keep the 5, so a drag that is near it can't tip over at the end.
The price is that a pose beside such a closure may be 4 mm off in place of 2.5. Solving before `Done` would cost no accuracy, but a quarter of the fleet has new closures beside a pin, and would solve twice.

**What failed.** At first each window of the path wrote the drag of every end in it. Two windows overlapped, disagreed near their edges, and overwrote each other for ever.
Now an end goes by the window of its nearest pin, and the rounds are limited as those of an ask are.

The drag was at first the pins' moves, less the path's response to all the ends' forces. That fed back through promoted closures, whose real force comes from the solve. Where the path had been issued again in
other pieces since the ends were made, it grew to 45 mrad, and left a pose 3 mrad off (aimed seed 2254; 0.3 with no drags at all). Holding those forces still gave 0.76.
Now the pins give each end's believed pose, and the drag is solved for, so that the ends' own chain has the pose there. That gives 0.3, and takes crowds with promoted closures among them from 0.81, 0.67 and 0.47 mrad to 0.05, 0.11 and 0.10.

That solve also takes up any difference between the window and the ends' chain. In a crowd of three robots that needed no drag, it found one at the edge of the first pose's window,
and once an end has a drag every pin is looked at. The rounds then swung until their limit, and 474 conditionals were made again 3,753 times. Leaving out the forces beyond the window, or the ends
near its edges, still started them. Now the first drag of a run needs a felt move of the pins that no closure's force explains, which is the earlier rule. The three crowds above were not measured again.

Since [closures retire](retiring-closures.md), no pin is passed over, and a term's force is taken as it is in that solve, which otherwise overshot.

**Limits.** Among hundreds of promoted closures, rounds that have started may swing until their limit. Both robots must be in reach when the drag is found, or meet afterwards. Between two rounds a robot may say "settled" for a moment; it was then within 0.2 mrad.

**Tests.** `tests/engines/clustered/fleet/test_late_pins.py`.

## A closure that was agreed, and is not used

A cavity had every closure that its end had heard of. So if a robot went out of range just after its tight closures were answered, a third robot's poses felt them, though no belief used them: 1.2 to 1.3 mrad, and "settled".
The closure may not have come, or lack the absent robot's pin, or have been rejected by the judge.

Going by what is held would not do: a closure that waits for a pin is held, and one that is still being agreed is not, though its crowd must feel it. So the solve at rest decides. An end whose closure it does without is *idle*,
and its neighbours' cavities are restated. Any ask or answer from that peer wakes its ends at once, since a term would freeze a force made without them. Both cases are now under 0.3 mrad (`test_unused_closures.py`).

A third robot that was cut off from *both* ends still kept the last cavity that it had been told: 1.3 mrad, and "settled". So a restatement now leaves out the pull of any closure with another robot that no belief can use yet.
A closure can be used once it has a term, or a record and both pins, or once a solve at rest has used it. The page is then restated again, and a note keeps that duty over a restart.
Asks and answers still have every pull, so a crowd feels the closures that are being agreed.

| option, not built | why not |
| --- | --- |
| restate nothing on such a page | a peer that has left would hold back the pulls of closures that are in use, until the shift ends |
| the restatement names its closures, and its reader waits for them | it needs two cavities for each end, and a list in each letter |

A contact can still end in the moment between a closure's records and the restatement that follows them. We did not test that.

**The wider limit was undone** the same day. A schedule showed that the limit of 5 already leaves a pose 10.1 mm off under a lever of 40 m, so 8 would have widened a wrong mean for the sake of speed.
The limit [now goes by the lever](bugs/bug-drag-under-a-lever.md).
