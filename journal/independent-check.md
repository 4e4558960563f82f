# The independent check

The promises were checked by a model that wrote none of the robots' code. It listed them from the public interface
and the manual (the table is in `docs/checking.md` at ad41e66), and then tested them in two ways: a history checker on real
processes, and small hand-made inputs judged by GTSAM. All times are from 8 cores of a 32-core machine that other
work kept at a load of 60 to 230, so they say little about speed.

## The history checker's design

**The checker is the only client.** The easy way was to watch a fleet that feeds itself. Then nobody outside knows
what had been sent or acknowledged at a given moment, which most checks need. So the fleet plays a recording of the
input's links alone, and the checker posts. The same arrangement works on many machines with no change to `up`.

**Record first, judge afterwards.** A batch solve of two million measurements takes tens of seconds, and would stall
the feed. A saved record can also be spoiled on purpose, which is how the checker is tested: one real run, then one
planted lie for each test, most of which must break exactly one check.

**Outlines of all snapshots, bodies of a few.** Counting twice, evidence from the future, own newest measurements and
ages need only the evidence and `peer_age_s`, so every snapshot is checked for them. The ten-minute run below left
34 MB of history and 221 MB of whole answers, with 752 of its 6,809 snapshots kept whole.

**Spans favour the robot.** A call and a fault each take time, so a fault excuses any call that it overlaps, and binds
only calls wholly inside it. Neither long run raised a false alarm.

What was wrong at first:

- A restart could fall between two posts, so the feed never noticed it and read nothing back. The feed is now told.
- With faults from outside, a 503 was excused only after a call had gone unanswered. A test showed that a quick
  restart need not show any silence, so 503s are excused for the whole shift in that mode.
- An episode held up by a slow robot began 26 s after the input's end. Such episodes are now dropped.

## Ten minutes of chaos

`driftmap check chaos`: 48 robots at 70 measurements a second, half without a prior, flapping links, a two-minute
split into three, and a fault every 4 s. The second run adds
`--seed 2 --set outliers.closures=0.03 --set outliers.misread_tags=0.003 --solves 4`.

| | first run, 902fa4b | second run, 6e64ef2 |
| --- | --- | --- |
| Calls recorded | 76,515 | 74,420 |
| Restarts; wipes; old disks; pauses; isolations; replays | 118; 19; 19; 19; 38; 67 | 114; 18; 18; 19; 37; 66 |
| Snapshots whose evidence and age were checked | 6,809 | 6,691 |
| Answers from the shift set beside the batch | 8 | 4 |
| Worst from the batch at the end | 0.88 mm | 2.37 mm |
| Smallest sigma ratio at the end | 1.047 | 1.047 |
| Every robot seen settled after (floor) | 27.4 s (1.1 s) | 26.8 s (1.2 s) |
| Rejected | none | all 4,678 false, and 2 of 1,483,734 good |
| Violations | none | 6 ages, 3.5 s too old (finding 5) |

Both runs passed the 30 s with little to spare. In the first, the two answers in before 2.4 s were already within
3.1 mm; what the fleet waited for was about 60 closures of the robot restarted last (finding 3). In the second, the
load was at its highest, and one snapshot took 14 s.

The checker's own queries are a heavy load, since each forces a solve. In the first run the median snapshot took
0.08 s in the first 100 s and 2.5 s in the last 100 s. A restart at minute ten took 15 to 19 s under that load, and
2.4 to 2.8 s once the queries had stopped. In the second run one took 36 s.

The mode for many machines was tried with three `up` processes on 127.0.0.x addresses, one of which was killed in
the shift and started again. It found no violation.

## Hand-made inputs

Throwaway scripts, which imported nothing from `driftmap`, posted to `driftmap up` with `urllib`. For each answer
they built a GTSAM 4.3 graph from the evidence that it named, started it from the measurements alone, and compared
means, headings and covariances in every direction, frame by frame.

There were 52 cases, 30 random fleets with faults between posts, and 8 recordings through `driftmap run`:

| Kind | Cases |
| --- | --- |
| Frames | one measurement at a time; no priors; one shared tag; two shared tags in 3D; one and two surveys; lone closures; rings of closures and of hinges |
| Numbers | ids with gaps, up to 10¹⁷; coordinates of 7,000 km; full information matrices in 2D and 3D; sigmas from 10⁻⁸ to 1,000; data with no noise, and with three times the stated noise |
| Shapes | one survey posted 16 times; late sightings, priors and odometry on old poses; 216 tight closures; loops of 1.5 km with no tags; standing still; spinning; a tag passed at 15 cm |
| Faults | closures to a dead robot or to a pose not yet made; posts to a cut-off robot; ages across restarts, replays and wipes; 40% loss; 10 kbps; a split that never heals |
| Bad input | 49 bodies; 19 queries; each database file flipped, cut or deleted; a file size limit standing in for a full disk |

Over the first pass's 163 comparisons outside the recordings, the worst mean was 5.8 mm off (an answer given straight after a
post), the worst heading 0.23 mrad, and the smallest sigma ratio 1.039. The recordings were within 2.8 mm. One random
fleet could not be judged, because GTSAM called its marginals indeterminate. No robot crashed, lost an acknowledged
measurement or gave a covariance tighter than GTSAM's. What went wrong was nearly all in which measurements count.

## Findings

The state is that of 962c379, except for 3 (064bf5b) and 8 (e058803).

| | Finding | Cause | State |
| --- | --- | --- | --- |
| 1 | A lone closure between two frames was neither included nor rejected, for ever, which breaks promise 4 | it was left waiting for a second one | now listed as rejected. So a robot with no prior and one true closure stays in its own frame |
| 2 | A tag glimpsed twice, and by nobody else, appeared in the map and then vanished for good | a short track is held if its tag is mapped, and that very track had mapped it | fixed |
| 3 | After a wipe or an old disk, a robot's closures came in at steps of about 10 s: 11.8 s for two closures on perfect links | one period of retry each | now 4.4 s |
| 4 | `peer_age_s` fell from 17 s to 3 s when a peer's only new measurement was rejected | a piece was dated by all that it covered | fixed |
| 5 | `peer_age_s` was 3.5 s too old while the newest measurement in use was a pulled closure | a pull carried no time | fixed: 6.20 s for a true 6.19 s, in a case made for it |
| 6 | Where tags are usually seen many times, one good sighting that would turn a hinge into a rigid tie is rejected | a short track waits for the map to confirm it, which it can't across two frames | open |
| 7 | With poor odometry (0.1 m and 0.03 rad a step, for 200 m) the median sigma ratio was 1.69 | the allowance for curvature | open |
| 8 | On many machines, `fault replay` delivered only what the robot's own machine had sent | the other machines' relays were not asked | fixed |
| 9 | A rigid ring of three hinges stays in local frames | frames are joined two at a time | open |
| 10 | A late sighting from an old pose got three good sightings rejected, for under a second | as in 6 | now only the late one |
| 11 | A client that posts every 3 to 5 s waits up to 8 s for the fleet to settle | a pause is taken to be 1.4 times the usual gap | not tried again |
| 12 | A 2D and a 3D robot in one fleet ignore each other, and neither says so. A body with a byte order mark gets a message about NaN | | the mark's message is unchanged; the mixed fleet was not tried again |
| 13 | On a second pass, the input of finding 7 settled 11.8 mm from GTSAM, where it had been 1.4 mm | pieces' roots had been rounded to 7 bits; the same code gives 2.9 mm with 8, and 2.7 mm with 10 | fixed: 0.9 mm |
| 14 | On an old disk that is not fed again, a robot leaves out poses that the disk still holds, and says that it has settled | it waits for the rest of a piece that its peers hold, and gives up only for a closure | open, and listed in the manual |
| 15 | With outliers, 8 pulled closures left the evidence for good, neither included nor rejected, which breaks promise 4 | their pull names a landmark that no piece holds, so it waits for ever | such closures are now promoted; tested, but this run was not repeated in full |

Findings 1 and 2 came from inputs of under a hundred measurements, or could be cut down to that. Neither long run
showed them. Finding 13 appeared only because the cases were run again after the fixes.

## A second check

Another model, which also wrote none of the code, reviewed two tests that had been changed after they failed, and
repeated the check at 962c379.

### The fault search's excuses for a lost disk

A robot whose lost disk is never fed again is excused from giving its poses, and its fleet from saying settled. Both
old expectations were wrong: the poses went with the disk, and closures to them can never be answered. But both
excuses are wider than their reasons. So the 98 schedules with such a disk among seeds 0 to 399 were run with
narrower ones. All 98 pass the search as it is.

| Excuse | What the promises need | Schedules that miss it |
| --- | --- | --- |
| Any number of poses may be missing while the evidence goes beyond the disk | every 20th of the poses that are still on the disk | 7: seeds 82, 158, 198, 199, 208, 210 and 373 |
| No robot need say settled, whatever its reason | settled, or `stalled` on closures that get no answer | none; 24 end with such a stall |

**The first excuse hides a fault**, finding 14. In seed 82, robot 1 has 191 poses on its disk and in its evidence,
and answers with none. No number is wrong, but promise 5 asks for all that a robot holds. The second excuse hides
nothing today, though it would let a fleet catch up for ever. The search still has both wide excuses.

The manual also said that closures to lost poses stay out of the evidence. In seed 770, 14 of 17 stayed in, within
1 cm of the batch. The manual was corrected.

### The bound on repeated bytes

`test_robots_that_are_measuring_get_each_record_about_once` allows 1.05 / (1 - loss) times the records' bytes, which is
1.5 at 30% loss. It was loosened before its first commit (949f949), so the history doesn't show the old bound. Its
network was run with seeds 0 to 19, before and after robots began to follow streams:

| At 30% loss | before, aef357f | after, dcdb2d3 |
| --- | --- | --- |
| Bytes received over bytes needed by the test's robot: least, median, most | 1.08, 1.14, 1.22 | 1.16, 1.24, 1.43 |
| The same under the test's own seed | 1.15 | 1.43 |
| All bytes sent, mean | 541 kB | 429 kB |
| Runs in which every robot got every record | 20 | 20 |

No promise limits copies, and the old code would not have met the lossless bound of 1.05 either. The test still
requires delivery, and 1.05 without loss (measured: 1.001). So no broken promise is hidden. The looser bound does
accept a real rise in copies, which the fall in all bytes outweighs. Its formula is a fit and no law: at 5% loss, one
seed in 20 exceeds it.

### The hand-made inputs again

All 52 cases were run again, which gave 105 comparisons with GTSAM. The worst settled mean was 4.0 mm off, the worst
straight after a post 8.6 mm, and the worst heading 0.23 mrad. The smallest sigma ratio was 1.039. Eight comparisons
missed what their case expects, all in known ways: four lone closures (finding 1), findings 6, 7 and 10, and error
bars three times as wide for data three times as noisy as stated.

### Chaos again, and on real machines

The first column is `driftmap check chaos --seed 3 --set outliers.closures=0.03 --set outliers.misread_tags=0.003`,
run once, at a load of up to 128 on 32 cores. An earlier start was stopped after 15 s, unjudged, to take in a newer
commit. The second column was run by the code's author, and is given as reported. Its 48 robots were on four 8-core
machines and the checker on a fifth.

| | one machine, 962c379 | five machines, about d4fee8b |
| --- | --- | --- |
| Calls recorded | 48,375 | 78,440 |
| Faults | 113 restarts, 18 wipes, 18 old disks, 18 pauses, 37 isolations, 67 replays | the checker's own, 4 real power losses, and 3 real partitions (one of them one-way) |
| Worst from the batch at the end | 2.84 mm | 1.15 mm |
| Smallest sigma ratio at the end | 1.043 | 1.046 |
| Every robot seen settled after | never | 16.4 s |
| Rejected | all 4,914 false, and 19 of 1,479,796 good | |
| Violations | **promise 4** (finding 15); the other 12 checks held | none |

All 48 final answers lacked the same 8 closures from robot 8 to robot 28, between `seq` 8032 and 9330. The first was
in robot 8's evidence at 122 s and gone at 153 s, and it never came back, even across restarts. Neither robot had a
fault between 26 and 294 s, so neither the load nor a lost disk explains it. The answers were right about the
evidence that they named. Robot 8's archive shows why: the record of that run pulls on landmark 380, which no live
piece holds, and it is the only claim that waits. One of the 8 closures is in no record at all.

## A third check, with summaries

A third model, which wrote none of the code, checked 142e78b and 4433782. The second differs only in dropping a letter's
repeat while the first is still queued. Other work kept the 32 cores at a load of up to 120, so times are rough.

**Chaos**, once, at 142e78b: `driftmap check chaos --seed 4 --solves 4`, with the outliers above. All 13 checks held over
65,892 calls, 118 restarts, 19 wipes, 19 old disks, 19 pauses, 37 isolations and 67 replays. It settled in 4.2 s, 0.81 mm
from the batch, with a smallest sigma ratio of 1.047, and rejected all 4,710 false measurements and 4 good ones.

**The fault search**, seeds 0 to 1999 at 4433782: 12,173 faults and 68,371 answers. Two seeds break promise 4, both after a
lasting split: 189 ([known](closures.md); 1.04 mrad) and 1333 (finding 18). Seed 937 now passes.

### Summaries under faults

A throwaway script used HTTP alone. Three groups were joined by single 20 kbps links, and cut apart while 10 to 16 minutes
of measurements were posted in 24 s, at 4 poses a second and 1 or 2 closures a minute. For over a minute after the heal,
a robot was killed, restarted, wiped, paused, isolated or sent old datagrams about every 3 s, with likely mergers and
robots that used summaries picked more often. Measurements resumed once in the middle. Earlier trials, with more closures
and 10 kbps, made few summaries and gave finding 16.

| Run, of 24 robots unless stated | Commit | Settled after the last repair | Worst at the end | Worst with summaries | Smallest sigma ratio |
| --- | --- | --- | --- | --- | --- |
| no priors, misread tags | 142e78b | not in 150 s; 11 s later | 3.3 mm | 13 mm | 1.033 |
| tight closures | 142e78b | not in 210 s | 14 mm, incomplete | 135 mm | 1.035 |
| 3D | 142e78b | not in 210 s | 19 mm, incomplete | 37 mm | 1.022 |
| 20 kbps within groups, 10 between | 4433782 | 133 s | 1.6 mm | 10 mm | 1.036 |
| 36 robots, misread tags | 4433782 | 15 s | 1.5 mm | 3.5 mm | 1.042 |
| survey at the portal only, a tenth untagged | 4433782 | 150 s | 7.8 mm | 154 mm | 1.044 |

The last three were watched for longer, to see them end. Only they had settled before the final replay and restarts,
which changed nothing. Every log read back whole.

None of 9,113 snapshots, 7,736 of them with summaries in use, named a measurement twice or too early, lacked its robot's
own, or said settled while summarised. Of these, 2,014 (1,557 with summaries) were set beside the audit's batch solution
over their own evidence, and none was tighter. GTSAM agreed on the answer with the most summarised owners in the 36-robot
run (29 of them): 2.8 mm, and a ratio of 1.045. As a control, one owner's measurements were struck from an answer's
stated evidence, and the ratio fell to between 0.92 and 0.98 in four tries of four.

| | Finding | Cause | State |
| --- | --- | --- | --- |
| 16 | With no fault but a partition, 24 robots with 8 closures a minute were not settled 200 s after it healed over 10 kbps links. About a quarter of the bytes that crossed were records. With 60 a minute, the same at 100 kbps | closures' letters are repeated every 1.7 s with no back-off, and go before records and summaries | partly fixed in 4433782: at 10 kbps all evidence is in by 200 s, but 16 robots still don't say settled. 100 kbps was not tried again |
| 17 | Unsettled answers can be 15 cm from the batch over their own evidence, for a minute or more, where the map is floppy. The 135 mm was at a dead end with a sigma of 1.1 m | not traced. Answers without summaries were up to 166 mm off, so probably pieces that are not yet revised | open; the status says `catching_up` |
| 18 | Search seed 1333 ends with a pose 10.5 mm and 1.44 mrad off | it shrinks to one lasting split. Perhaps a closure's force that never arrives; not traced | open |

## A check of the core with sums

A model that wrote none of the code checked 09d1831, on 12 cores of a 32-core machine.

### Changes to the judges

Every change since 9bd673d to the audit, the fault search, the benchmarks and the tests' assertions was read. Where a seed,
an input or a limit had changed, the old one was run again. No looser judge was found to hide a broken promise.

| Commit | What became looser | State |
| --- | --- | --- |
| 2e8875f, ff65740 | a changed belief was not fetched while any robot was awaited, and a wait for a core could hide an early "settled" | mended in 402b910, except while every core is busy. Both commits lighten the load under which settling is timed |
| 7213a84 | a contested district's tags leave the check for inflated error bars, for every robot | kept: they must be wide, and a test covers both sides |
| 9591754 | a table's nominals could be 1 off, and a layout 4 cm where it had been 2 | 41805d7 makes nominals exact where Λ > 0, and allows 3.5 cm. One layout is 2.1 cm off |
| 86257d0 | CPU is divided by the progress of the furthest of four robots, which flatters an overloaded fleet | open |
| 63072b1 | the 8-hour case wipes its robot 20 minutes sooner, because recovery takes minutes | open |
| c51da57 | the test of shared boundaries now treats no link as a bridge | answers over a bridge have no test of their own |

### Under load

A throwaway script used HTTP and `driftmap fault` alone, and recorded every call. Another judged the record with GTSAM.
In each run, 24 robots drove a ring for 270 s. Links lost 8% of datagrams, some flapped 30 times a minute, and about 5% of closures
were false. The judge caught planted errors in means and covariances. It does not compare answers in local frames.

| | seed 11 | seed 12 | seed 13 |
| --- | --- | --- | --- |
| Mine | far origin; a split that heals at 262 s | 70 measurements a second; a split | far origin; half without priors; a split in three |
| Calls | 24,036 | 24,598 | 23,804 |
| Restarts; wipes; old disks; pauses; isolations; replays | 71; 11; 22; 10; 22; 14 | 73; 14; 18; 9; 19; 10 | 62; 10; 22; 15; 21; 12 |
| 1: logs read back, all unchanged | 94 | 96 | 85 |
| 2: most that a replay and a restart of all moved a mean | 0 | 0 | 0.001 mm |
| 3: smallest sigma ratio; truth in the final 95% ellipses | 1.042; 99.4% | 1.043; 98.9% | 1.044; 98.8% |
| 4: all said settled after; worst at the end | 11.9 s; 1.14 mm | 10.9 s; 0.24 mm | 19.4 s; 0.95 mm |
| 4: false closures rejected, and no good one | 200 of 200 | 195 of 195 | 209 of 209 |
| 5: worst `peer_age_s`, in about 1,850 snapshots each | 0.06 s | 0.06 s | 0.06 s |

No snapshot named a measurement twice or too early, kept a false closure, or lacked its robot's own measurements, closures apart.
An earlier check saw own poses move 3 mm after a restart. That did not recur here, or in four more runs of its script.

The manual's `driftmap check demo` held. **`driftmap check chaos --seed 7 --set outliers.closures=0.03 --solves 4` broke
promise 4**, in its only run, on 8 cores. Its checks of promises 1, 2, 3 and 5 held over 72,624 calls.

| | Finding | Cause | State |
| --- | --- | --- | --- |
| 19 | In that run, 30 s after the last fault, all robots lacked 9 or more of robot 16's closures, and robot 29 lacked 23,508 of the 2.06 million measurements. Both were whole at 43 s | robot 29 was wiped at 404 s, and was still catching up 230 s later. Robot 16 was cut off from 492 to 545 s, and the closure that the report names is to robot 29. Why 29 was so slow was not traced | open |
| 20 | Of about 215 answers from mid-shift, three were 11, 34 and 45 mm from the batch over their own evidence, at tags with sigmas of 0.19 m or more. Two were just over 1 mrad off | each robot had lost its disk or got an old one in the last 16 s, and said `catching_up`; not traced | open |
| 21 | A robot on an old disk answers before it has caught up. In 47 of 62 cases its first answer had under 90% of the peers' evidence that it had held, and it took up to 11 s to regain it all | only an empty disk gives a 503. The answers said `catching_up`, and their ages were true | open |
| 22 | A wiped robot that is cut off while it fetches the map answers 503 for 5 s more | probably the time that it takes to find its neighbours gone | open |

## The last round's changes to tests and judges

A model that wrote none of them read every change since ceafee6 to the judges, and to an existing test's assertions, limits, seeds or workload.

| What changed | Verdict |
| --- | --- |
| `audit/checks/drift.py` allows widening by the drift between surveys | Looser, and kept. The allowance is at most the `noise_scale` that the answer states, and at most what the audit's own solve finds, each anchor against the rest. Honest noise gives 1. Without it, no answer under a gyro's bias could both cover the truth and pass. A kept false survey earns the allowance too, but with a truth it fails the run by itself |
| `sigma_ratios` scales its axes first | The same ratios, with less rounding |
| A lost machine leaves promise 1 unchecked | Stricter: such a run exited 0 |
| A machine lost during the audit gives exit 3, not 1 | Right by the interface. No promise is called held, and its robots' own failures, which had been dropped, now stand |
| A retired robot's destroyed log left promises 3 and 4 unchecked, and dropped every false "settled" | **Too loose, and put right.** It hid missing evidence, silent robots and a `seq` counted twice, on every robot. Now only an evidence that needs the log goes unsolved |
| The noisy robot's test asks for the map without that robot, and for its claims to be rejected | Another design, as strict: 0.1 mm where it allowed 5 cm. It no longer asks that peers use that robot's data. That robot's map then differs from its peers', which promise 2 does not allow for, and the search draws no such robot |
| K60: the recall's test has another seed and victim, and the backlog guard off | Needed. With the guard on, neither schedule needs a recall, so a planted bug can't show. With it off, the old seed needs none either. Both schedules now run with every guard on too. No test shows a recall that is needed despite the guard |
| K60: the unsynced term is planted with the guard off, and its control had it on | The control proved too little. One with only the guard off is added, and passes |
| K60: no test had a sum cross a bridge | Added. Two robots that caught up over bridges at different moments exchange the whole sum, 6,984 bytes, where others need 80 |
| K67: the 8-hour case wiped its robot sooner, and divided CPU by the furthest robot's progress | Both undone. The case was not run |
| 3D closures must be promoted, not agreed; a strong closure is promoted after a letter | They follow the design. The accuracy that they ask for is the same |
| A wiped robot that is fed other data stalls, and does not withdraw its records | What the manual promises. The test also asks that peers' maps stay as they were |
| The copy of a survey is flooded with relics off; two tests of the path have a peer's closure and a smaller slip | Each keeps its subject, which a new feature would have bypassed. The larger slip has a test of its own, with a stricter result |
| A full disk must say `stalled`; notes ahead of the log are dropped; one more upgrade case; a path between surveys in a line | Stricter |
| iSAM's information is turned by the edge's rotation | A change of convention. It was not checked against iSAM itself |
| The floor has no packet's crossing in it | A figure, and no judge. It had been above the settling time |

The last tester, a model, read the changes to tests and judges from 69c0a69 on, and found no fault test's timing, workload or seed eased. It found the
audit's allowance for bending wider, for the verdict "inflated" alone: by up to 1.9 times at a redundancy of 600, and 21 times at 42. It judged the reason
sound, but the old factor of 2 now sits on top of it. The test of `levels` went from 0.2 mm to 2 mm when 3D path was summed again.

### After 0.4.0

A model that wrote none of these read each change, and its history since ceafee6.

| What changed | Verdict |
| --- | --- |
| `test_hard_mines.py`, in three commits | Not eased. Its limits (3 mm, no sigma under the batch's, 5 sigma from the truth), seeds and mines are as first written. One commit put an early answer into every case, which took away the cold solve; the last runs both |
| `test_space.py`: `levels` went from 0.2 mm and 0.02 mrad to 3 mm and 0.3 mrad, and then to 2 mm | **Eased,** when 3D path was summed again: the engine became less exact, and the test followed. It now ends 1.3 mm and 0.065 mrad off, so the heading's limit has nearly five times the room that it needs. Both are well inside the promise. The long case that the raw path had cured was an expected failure, with its seed and limit unchanged, until ee568a8 fixed it |
| the allowance for bending was a product of two margins | Too loose, and put right: it is the larger of them. This one and the audit's bound on a conflict were made by that model, and only make the audit stricter |
| the reply to a large post no longer has a timer | The old test asked for a reply while the engine is held for good, which was the bug. The new one has a shorter time-out (12 s for 30) and bounds what a query waits for. A client with a limit on a call's whole time is no longer tested, and can time out |
| a triangle of hinges need not be one frame | Right. The new test builds the mirror image, which fits exactly, and asks for the batch solution |
| two shared tags in 3D change the map | The old test asserted the bug. The new one gives the expected distance, to 0.02 mm |
| a test of relics turns off the cut at a pin; one of the path expects that cut; relics stay in the archive | Each keeps its assertions or adds one. The first keeps its scenario, which older robots can still make |
| two tests of closures get a map that goes on beyond the path | A change of input, since closures at a stop where the map ends are now promoted. Their assertions are the same, and that case has tests of its own |
| K26's expected failure became a test of a fleet | Stricter in its result (the batch solution, in 2D and 3D), and narrower: the fix needs a map that holds both kinds, and the bench had none. The manual states that as a limit |
| the test that a term needn't wait for its peer's path is gone | It asserted the shortcut that was the bug |
| a misread trusted sighting | Split. That the robot says `stalled` passes, and that it reaches the batch is still an expected failure |
| the long dead end no longer asks for a median sigma under 1.1 times the batch's | Looser in that one thing, and needed: at 2 km the allowance for curvature is far more than that. The means, the evidence and the least sigma are held as before. Nothing in that test now bounds the error bars from above |
| the test of a twin fold sets the joints' length to that of 0.3 | It keeps the trigger of an open bug, which needs pieces as that release summed them |
