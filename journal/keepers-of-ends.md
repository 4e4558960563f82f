# A keeper for each closure's end

**The problem.** A closure's force on a robot's own poses was in two places: its notes, and the peer's. A robot that lost its notes or its disk, while the peer was dead or merely out of range,
was up to 16 mm and 5.5 mrad off with rough sensors, and said "settled". Being out of range is no fault, so one fault was enough.

| option | why not, or cost |
| --- | --- |
| a second copy on the robot's own disk | A wipe takes both |
| flood every force | About 10 B for each of 10,000 closures a minute, which is a third more on every link |
| flood only the strong ones | An estimated 3 records a second at 400 robots, which every robot would keep for the rest of the shift |
| copy whole pages of ends | A page changes two or three times, and a restart can't tell an older copy from one with ends that it lacks |
| **a neighbour keeps each restatement** | It travels one hop, and comes back by the code that already restores an end from its peer |

**What was built.** `recovery/keepers.py`. An end that has heard something new is sent, as its peer would restate it, to the nearest robot that is not that peer. An end's first copy [goes at once](bugs/bug-first-copy-of-an-end-waits.md), and later ones every 5 s. Copies wait behind asks, and nobody's "done" waits for them.
Each life numbers its copies, and notes the last number. So a keeper that hears of a new life returns just what those notes lack: nothing after a plain restart, the last seconds after a power loss, and all after a wipe.
The ends in folders of earlier releases are copied at the first start.

An end that has come back has forgotten which version it had told. The two robots' digests then differed until one of them next started, and the restatements moved a pose by 0.15 mm at that restart (seed 9103080).
So a robot compares digests again as soon as its ends are back. At first it did so after any restatement that it had no end for, which never ended where an end could not be made again.

**Cost,** for 24 robots of `underfold` and 150 s: 31 B of letters for each closure, which is 10 B a robot-second and 1.2% of all bytes on the radio. CPU is within the noise between two runs.

**Limits.** If the peer and the keeper are both absent, no work can find the force (see `limits.md`). The robot then counts such closures in `closures_without_force`: see the end.
The closures stay in its evidence, because the map does use them.
After a wipe, each later restart fetches the copies of the lives before the wipe again.

**Tests.** `tests/engines/clustered/fleet/test_kept_ends.py`, and `test_forces_are_found_again_after_lost_notes_though_the_peer_is_dead`, which now has a third robot.

**Forces that came back, under conditionals that could not take them up.** In seed 270 of `lost_disks.json` a robot on an old disk, with a log to pose 140, was 1.02 mrad off at pose 70.
The first guess was that it lacked its ends, but they were whole and agreed with the peer's. Its lost life had made the pins' conditionals under no forces, from path up to pose 151, and such a conditional
was never renewed, though the client may never post the rest again. Now a pin whose forces have changed is made again from the log that there is, if its correlation with the log's end is under 0.05. That gives 0.04 mrad.
A pin nearer to the end still keeps its old conditional, since the lost path may move it more than the forces do.
It is now [made again once the forces outweigh that](short-logs.md).

## Knowing that a force is missing

With the peer and the keeper away, a robot was 16 mm off and said "settled". Its log tells it of its own closures, but nothing told it of its peers'.

| option | why not |
| --- | --- |
| stall after any loss, until it has met every robot that shares a sum with it | One dead robot would stall it for good, though the keeper had given back everything |
| stall only if forces could matter | One ordinary closure turns a pose by 0.4 mrad a sigma, so they always could |
| its own state counts its ends | That is sent with each term, so it misses the last 15 s, which are the likeliest to have no copy |
| sums keep the pose that each closure names | An estimated 10 MB in a shift of 400 robots |
| **each sum counts, by robot, the closures that pull at it** | Chosen: 81 to 85 B of sums a robot-second, at 16 robots of `underfold` |

The count is in the same increment as the term, so no belief has one without the other. It is a range from 0 in the inner side's list of needs, which was
always empty, so no format changes. At rest a robot that has lived before compares each sum's count with the ends that it has for that sum's seqs. If any lack, it says
`stalled`, and how many. In the tests that is exact, for nearly 400 missing and for one. Two closures on one pose go in separate terms, since a term's needs are a set.

Flooded terms keep their needs, so they are counted from those. Separator sums were too, but two closures on one pose counted once, and a robot that lacked one said "settled".
Now a sum's one count is of both its sides, and an increment may state it for an inner side that gains no range. Sums of earlier releases have no counts, so at the upgrade each robot publishes one record with its own, by peer (`upgrade/uncounted.py`).
 The search excuses this stall only for a robot that has lost notes, and has a closure whose other end is away or has lost notes too.

Holders at first dropped the gains of a side with no new range, and so the count of such an increment, until their next start. The custodian then counted on from too low
a number: a robot of the upgraded 0.3 folders reported 17 of 19. It showed once more closures went to separator sums, in several increments.
