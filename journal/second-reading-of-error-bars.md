# A second reading of the error bars' rows, and of the changed audit

A model that did not write the changes read them. It took every row that was closed as not there, undecidable, wrongly judged or only cautious, and every changed test, judge and promise of error bars and verdicts.
It read the differences from 5695e51d, and not only the authors' lists. Where it was cheap, it spoiled an answer on purpose or drew fresh seeds.

It found one place where the audit had been eased, one where the fault search had been, and one regression. All three are put right. Several rows stay open in part.

## The audit

| change | what was read or run | verdict |
| --- | --- | --- |
| A second start from the robot's own path (*roll*) | The second solve is of the raw logs, and is kept only if its cost is lower. So a path can't excuse an answer in a worse minimum, and a test shows that. The roll test now also demands a comparison and the batch's sigmas | Agreed. At 100 rad the audit still can't check an answer |
| A local frame passes where partial surveys allow two placings | We moved a perfect answer into a local frame, in maps that are firmly placed. It **passed** with three sharp surveys and one far height, with two sharp ones and a rough one, and with five of 0.6 m. The old rule faults all three, and robots answer in the mine's frame there. Any one rough survey had switched the allowance on | **Agreed after a change.** It now holds only if whole surveys don't place the map, and a survey that is rough all round counts as whole (`test_nor_where_whole_surveys_place_the_map`). Its 0.167 m is still the robot's own figure, and not derived anew |
| A cover passes if an exchange of two surveys ties | The audit solves the exchange itself. Seed 101 passes at twice its width, and fails at five times | Agreed. Seed 104 passes at five times its width in a local frame, but also without this allowance, so that is an older gap |
| The joint test goes by the answer's frames (*map*) | It has the same tags in one χ², and a test shows that it catches 0.5 m in either frame | Agreed |
| Mounts of the camera and the odometry are unknowns | We widened perfect answers in steps until the audit failed them, with and without those unknowns. In 91 sound fleets and 30 with long wheels, it failed them at the same step. Of 30 with a biased gyro, two failed sooner, and none later | Agreed. Nine of the 91 sound fleets pass at 1.25 times, with or without the mounts, so the older unknowns often fit noise |
| The odometry's mount has a sigma of 0.01 for 0.03, chosen after "inflated" verdicts | In 16 askew drives, it allows less width in 14, and at most 8% more. The truth is within 2.3 sigma of what it allows | Agreed |
| Two hinges and tilts are rigid | A local frame is now a fault there, as the interface says. Three tests asserted the old rule, and the case without tilts is kept | Agreed: stricter |
| Staleness counts only owners that measure, and no settling is timed across a stop | The first drops only draws of zero. The second turns "held" into "not checked", and never "broken" | Agreed: stricter |
| Shared code | The audit imports geometry, the data model and system helpers, and nothing of the engines, the Gaussians or the judge. The residual of a position fix is new, and is shared as that of a pose always was | Agreed |

## Undecidable

| row | what was read or run | verdict |
| --- | --- | --- |
| *bias* | 24 fresh drives beside the oracle. The 16 that it shows by under 4.42 sigma are within the status's bound. Of the other eight, seven are covered. **Seed 7105, which it shows by 5.7 sigma, was 10.5 sigma off,** and the status bounded nothing. At 5695e51d it was 1.6 sigma off | Agreed for what the oracle misses. The mount's unknowns had cost that drive its fit, which is now mended and tested. Then 64 drives, 60 of them new, had 22 over the oracle's gate, and two of those are missed, as at 5695e51d: 7204 (4.44, and 7 sigma off) and 7218 (4.52, and 10 off, with no bound in the status). So **a sliver stays open,** with a marked test |
| *three* | Without the one prior, all the claims pass. The protection levels that we printed are finite, 0.4 to 1.5 m, so the test asserts something | Agreed |
| *axis* | Two surveys conflict and the robot covers those. The tag that is 1,500 sigma off has a second false survey, which nothing checks | Agreed for that miss. But three tags have their bare surveys as means, up to 20 m from the batch along an axis with a sigma of 105 m. The audit fails that, as it did before, and the new test doesn't look. That part is **a known issue, and no limit** |
| *drawings* | We read the limits' two rows, and did not run their tests | Agreed on that reading |
| a camera's roll on a straight drive | The test builds two mines whose logs are equal to 10⁻⁹ | Agreed. A roll that only surveys show is 11 sigma off, which is no limit and stays open |
| a lag that a narrow view hides | The oracle misses three of five, by its author's figures. The test holds the status's bound and the poses | Agreed for those three. The row is open for the other two, which have a marked test |
| *real*: coverage under 95% | Four logs are within a point of the oracle, or above it. On `kth_r3_00` wifi the robots hold 67% and the oracle 83 to 88%, for no known reason. The test's floor of 60% was set after seeing that | Agreed for four. **Not agreed** for that log, since the oracle doesn't miss it too. Each log is now held to about the oracle's share, and that one is marked as open |

## Only cautious, and not there

| row | what was read or run | verdict |
| --- | --- | --- |
| a free roll, a tag size in space, scales that differ, an inclinometer, a noisy robot, a replay's rate | We ran `test_only_cautious.py`. It holds every robot to 1 cm, 1 mrad and the batch's sigmas, and to the truth in every frame. The marked tests keep their mines | Agreed. The noisy robot's last pose is still lost to its peers, which is an omission |
| partial surveys and a wrong tag size | It joined that test after a fix, and we did not run it | Agreed on reading |
| *clockwise*: its disputes | The new test spared the faulty vehicle from the batch, held no rotation or sigma to it, and dropped the marked test of the disputes. All three robots are within 0.1 mm | **Agreed after a change:** each is now held to the batch, and the marked test is back |
| unsurveyed beacons | It is at the batch solution and no tighter, but the recording has no truth, and nobody knows whether the robot or the audit is wrong by 23 times | **Not agreed,** since covering the truth is not shown. Nothing shows a wrong answer either |
| one real log that is "inflated" 1.93 times | It is at the batch solution, and holds 79% of the truth where the oracle holds 75%. It keeps its mark | Agreed on reading |
| lasting noise costs steps; the 52 mm of a late camera | The journal has 148 drives for the first, and the author reports 24 fleets for the second. We did not repeat them | Agreed. Both searches found other misses, which are open |

## Fixed, but by a threshold or in part

| row | what was read or run | verdict |
| --- | --- | --- |
| *size* | Its thresholds of 4.5% and 2% could have left a gap just below them, so we tried that, on fresh seeds. In the plane at +4.3, −4.3, −3 and −6%, 12 fleets were within 7.5 mm and 0.76 mrad. In space at −1.9 and −6%, four were within 1.1 mm | Agreed that it is more than a threshold: the path stays raw, which removes the cause. But **the row is open** at 10% in space (13 mm, 1.8 mrad), and a scale that both sensors share is still summed |
| *survey*, *tie*, *nudge* | Their author reports a move that leaves a tag 50 sigma off, and a drive that is 1,523 sigma off | Fixed in part, and **open** for those |
| an askew camera | Its author reports fleets in space that settle 26 mm from the batch, and 6 sigma for a mount that goes unseen | Fixed in part, and **open** for those |

## Other changed tests

- **A lone g2o edge** is now untrusted by default, so five cases expect the other value. The old rule is still tested under its setting. Agreed.
- **The bound on rivals** is gone with its marked test, and the new test puts 39 futile rivals first. Agreed.
- **Marks that were removed** left their tests' bodies as they were. The new settings of the test mines and of scenarios are off by default, and the scenario's mount has a generator of its own, so no old draw changes. Agreed.
  One real log lost its mark without being seen to pass on real processes.
- **The promises** add limits for two false surveys of one axis, for real logs, and for a bias under 4.4 sigma. Each follows a row above. None takes back a distance, a time or a sigma.

## The budget's line for joined sums

It failed for growing from 205 to 345 bytes a minute, and its author then let it grow, and raised it from 450 to 600. But it grows because each sum lists every visit, which the same table marks as an open bug four times.
A flooded rate that follows the hours is what that test is for.

We did not agree, and asked for an open mark. But its late figure is 100 to 370 by chance, so a strict mark would fail at random. The line is back at 450, and says that its leave to grow ends with the open mark of the ranges.
Agreed after that change. The growth is part of that open bug.

## The fault search, just after a log has come back

Once a moving robot reported an earlier pose, schedule 6379 failed, and the search was changed to owe a peer's newest pose only 6 s after that peer had got its log back. The exception was narrow, and the asked robot could not know of the refill.
But the interface promises the newest pose whenever a robot is settled, and the old release gave it. So the old judge was not wrong, and the new one was not as strict. **Not agreed,** and its author took the exception out again.
