# Limits that no design could lift

The manual had grown a list of exceptions to its promises, one for each failure (K68). A model that read it against the brief found that. Each is now fixed, or an open bug among the
known issues, or one of these. The test for being here is that two worlds give a robot the same inputs and need different answers, or that the bytes don't fit.

| limit | why it stays |
| --- | --- |
| a disk must honour a sync | the brief acknowledges by the owner alone, which may be cut off. It has nothing else to write to |
| raw measurements have one copy | for the same reason no second copy can be waited for. A later one is possible, but promise 1 asks only for crashes and restarts |
| a refused post may turn up after a power loss | a sync that fails doesn't say what reached the platter, and the same disk would have to record the refusal |
| a shortened log with no mark passes | it is, byte for byte, the folder of a robot that was told less |
| an old disk leaves out its last poses, and other measurements under used `seq`s stall a robot | peers' evidence names measurements that no log has, so no batch solution over it exists |
| what a lost disk had never shared is as old as its second post | a cut-off robot takes measurements in and is wiped, or else its client held them back. Every later input is equal, and the first post's time differs |
| if both logs of one id are dead, clocks say which stands | two drives among strangers to each other, in either order, leave the same records but for their times |
| a few measurements on a copy of a running disk, whose `t` runs on with no [break](writers-and-breaks.md), pass for the old ones | a term and a mark have far fewer bits than their measurements. So two first drives leave the fleet the same bytes, and these measurements are of one and not the other. A byte for each would be 13 kB/s at 400 robots, which is more than a link. The status counts them as `unconfirmed`. If the robot dies, the same goes for its holders until a milestone, which is at most 1,024 measurements on; or for good, if every neighbour that stored the milestone has died or lost its notes. They count `unconfirmed_lives` (`test_before_that_each_says_that_it_cannot`) |
| a closure to a new drive keeps the old id, if that drive's clock was ahead, or its clock and `t` were both behind | a vehicle that is out of range began its drive just before the closure was made, or just after it with its clock wrong by a little more. Every log is the same. `evidence.redirected` lacks it (`test_one_that_was_made_before_the_new_drive_...`) |
| a closure to a pose that two drives of one id may both have | it has only an id and a pose number, and a client that means either posts the same bytes. It goes to the drive that the vehicle was on by then, and is judged there. `evidence.redirected` says so |
| a closure that nothing can test stays with the id that it names, though it meant a newcomer that never heard of it | swap the two vehicles' starting places. With no tags or priors, every log, record and letter is the same, and the closure means the first drive (`test_untestable_closures_to_either_of_two_vehicles_...`). The answer is right for the closures as they were posted, and in a local frame |
| a closure that was read against a second drive leaves the map with it, if the first drive has no pin for it | two first drives end within 1 mm of each other, and the named pose is over 25 mm apart (`test_a_pose_inside_a_lost_drives_piece_...`). The disk that had the difference is gone. Before the verdict, the robot heard just what it would from a sound id, and had to use the closure. Nothing else leaves, which the search checks |
| a short new drive on a copy of a running disk passes for the old log, if its robot dies and no old neighbour is left | two first drives take the same steps in another order, and leave the same records and letters. The second life's measurements are the one's, and 13 mm from the other's (`test_a_short_new_drive_on_a_running_backup_...`). Holders count it in `unconfirmed_lives`, and kept the first drive's map in the test |
| two runs over different radios agree to 1 cm, not 0.1 mm | their messages differ, since they are summed otherwise, and so do variances, by tenths of a percent. Promise 2 is about the same messages |
| an error that all measurements share | with every length 1% long, the data are exactly those of a mine that is 1% larger |
| a bias of wheels or gyro that too few tags have shown | with no tags, a straight drive on a biased gyro is, byte for byte, an arc on a sound one, where error bars over 1.2 times the batch's are inflated. After 10 s of tags a bias of 0.1°/s is about one sigma of its estimate. The two kinds of log then differ by 0.17 in total variation, so a rule that widens half of the biased drives widens a third of the sound ones. The status's `calibration` bounds what is left, or says null (`test_calibration_limits.py`, as for the next three) |
| among tags, a bias that the whole log shows by under 4.3 sigma | [a central test misses it too](#a-bias-that-is-likely-but-not-sure). The status's `calibration` bounds it (`test_one_that_it_shows_by_less`) |
| a camera that is late, on a vehicle that has never changed its speed or its turn, and has only its prior to go by | steps and sightings are exactly those of a vehicle one step behind. There the prior is one step off, or all the tags are. `camera_lag_poses` has no bound |
| a wrong tag size on a robot that shares no ground, and has one anchor | seeing every tag 5% too far gives the log of wheels that are 5% short, in a mine that is 5% larger. Covering both would inflate the commoner case. `wheel_scale` says which was chosen |
| a camera's roll, on a straight drive, if its other axes are true and no prior fails by it | the log is that of a true camera among tags that are turned about the tunnel. `camera_roll_rad` has no bound (`test_a_roll_alone_on_a_straight_drive`) |
| a camera's mount that the whole log shows by under 4.4 sigma | [an oracle that is told to look for it](camera-mounts.md#a-roll-that-only-surveys-show) misses it too. The status bounds each axis, or says null |
| what a real log's steps have besides steady errors | an oracle with all the data, the false closures' labels and an offset on every axis holds only 76 to 100% of the truth on COSMO-Bench ([camera mounts](camera-mounts.md#real-logs)). What is left leaves no residual. Robots match that on four logs of five. The fifth has a false closure that fits better than eight true ones, and with the stated correlations the oracle holds 43% of it where robots hold 67% (`test_a_real_log_is_covered_as_far_as`) |
| an inclinometer's offset, on a straight drive that nothing else levels | the log is that of a ramp of that slope. `tilt_pitch_rad` has no bound |
| a false measurement that nothing contradicts | the data are those of a mine in which it is true |
| a run of closures that alone places a path, against one survey on that path | either the run is 30 m off, or the robot is 30 m further on and the survey is off. The claims are the same, with one mistake in each. The means follow the run, which alone makes a frame, and the conflict is listed and covered (`tests/outliers/test_short_runs.py`) |
| a false survey of a tag that nobody has sighted, or a false prior that nothing checks | hang the tag where the survey says, or move the robot and all that it alone saw. Every log is the same to the byte, and there the anchor is true and wide error bars are inflated. The answer says so: [`protection_m`](protection-levels.md) is null |
| two false surveys that agree, against one true prior | move the path and its tags to the surveys. The data are the same, the surveys are true and the prior is false, which is one mistake for two. `protection_m` is null for every place |
| two false surveys that agree with a true third by chance | the same. All but the prior pass their tests, as in a mine where that prior is the one mistake. A tag was 87 sigma off, and every tag is within its `protection_m` (`test_if_they_agree_with_a_third`) |
| two false surveys among four that each give one axis | three such surveys place a flat map exactly, so any three fit, and one mistake explains them as well as two. A tag was 1,500 sigma off. The path stays in a local frame, and `protection_m` is null for every tag in the mine's (`test_where_one_mistake_explains_them`) |
| a prior or step whose one witness is a tag, a run of up to four closures, or a lone sighting over 10 m from its tag | move the robot, and all that it alone saw, until that witness fits. The claims are the same, and the prior is false where before the tag had moved, the run was false or the id was junk. Those happen daily, and a cover for each would blur a sound map by up to the mine's length. The tag is `disputed` or the others are rejected, and `protection_m` is null (`tests/outliers/test_silent_losses.py`) |
| two false surveys, of which nothing else checks one | without the witness that they drive out, the data are those of a mine in which that one is true, and which has no more mistakes. Every tag is within its `protection_m` (the same file) |
| a lone wrong id in a file whose tracks have tails as long | it is, to the byte, the file in which that sighting is one more of those, and whose user wants its optimum. A note names the line and `sightings=judged` (`tests/formats/test_lone_wrong_ids.py`) |
| a misread id that release 0.3.0 has summed, while nobody surveys or passes the real tag | hang a small mark with that id at its host's spot, and let the camera read it in those three looks. Every log and sum is the same to the byte, and there the tag is real. Today's screening bets on the misreading unless one look has both ids, but a sum has no looks, so the same bet on sums would delete real marks from stored maps. The status names it under `lookalikes` (`tests/engines/clustered/release_0_3/test_misread_ids.py`) |
| ranges alone from a straight or level path | the mirror image of the mine gives the same ranges. [The better fit is given](mirror-images.md), and error bars cover both |
| a lift with nothing known beyond it | the data are those of a robot that parked out of sight of any tag, in a mine of one level ([false odometry](false-odometry.md)) |
| a sharp closure near the end of a dead robot's shorter telling, or the rest of the longer one, stays out; so does one near the end of an old disk | a term or a long piece has a few numbers for each tag, and its lost measurements hundreds. `test_two_worlds_leave_survivors_the_same_map_...` builds two logs, with sensors three times as rough as usual, whose noise differs from one draw's by under two sigmas in all. They put every tag within 0.1 mm, and need the peer's pose over 2 mrad apart. [Where no answer would feel that](short-logs.md), nothing is lost. The status lists the rest as `left_out`, and says `stalled` if it had used it. Letting path go before closures only moved the loss to the other robot (`test_among_rough_sensors_one_gives_way...`, and schedule 9920025 in `test_lost_for_good.py`) |
| a milder one is used, and so is raw path that is tied there, but a robot that could feel the error can't say "settled" | `test_a_closure_stays_out_only_where_two_worlds_...` builds such logs for an old disk, and `test_a_milder_one_is_used_...` for two lives. They need the peer over 2 mrad apart. For a tie, `test_there_two_worlds_give_the_tags_one_shape_...` needs the map 3 cm apart. Each is under six sigmas from one draw in all, over hundreds of numbers. A robot that took its log's part out of a kept term would know half to three quarters of the move, and could be bolder by that much, but never sure. The status has [`unsure_ties`](bugs/bug-bolder-guard-passes-a-milliradian.md) |
| a wiped robot lacks a closure's force while the peer and the keeper are away | both paths hang from the same tags, so the two forces of a closure cancel in its term. `test_a_wiped_robot_is_given_the_same_map_...` turns five closures by 0.8 sigma either way. The maps agree to 0.1 mm, and the pose must differ by over 3 mrad. For any neighbour to serve, every robot would need every force: five minutes apart are 50,000 closures or about 500 kB, and a link carries 300 in time. The robot says `stalled`, and [counts them](keepers-of-ends.md) (`test_absent_keepers.py`, and schedule 8500049). [Lost notes alone](bugs/bug-forces-lost-with-notes.md) cost none |
| a gone robot's own closures that release 0.2 agreed leave once new path passes their tags | that release kept only their forces. Give the gone robot's closures a tenth of their sigmas, or 1.4 times, with residuals that make the same forces. Every pose and tag of the old map is then the same to 0.1 mm, and after 45 m more the maps must differ by over 2 cm (`test_two_worlds_leave_the_same_pulls_...`). Without them the map is within 1 cm of its evidence's batch |
| a robot that lost its notes *before* its upgrade can't know of an absent peer's closure in an old sum | such a sum names no peer. Let the closure name this robot, or a third one with the same path: every sum and this robot's log are the same. It says `stalled`, and counts `unmet_old_peers`, until it has met every robot that made terms in the earlier release; for good, if one is dead. The force comes back when the peer does (`test_one_that_had_lost_them_before_...`) |
| a robot that holds nothing but a `start` gives no pose | that measurement is the same in the plane and in space, where a pose has three numbers or seven. The status has no `dimension` |
| a squeezed tunnel buckles either way | the batch problem has two optima |
| 300 kB a link in 30 s | the link's rate. This excuses only what *must* cross it: a design that sends more than the map needs has a bug |
| two mines with no surveys, no grid and the same spacing of tags | a day in one has the data of a day in the other, so `--from` takes it |
| a drawing in degrees whose first vertex has moved, read with no fleet and no `origin` | two mines share that drawing and that map: one was measured from today's portal, and one from 3 m within. The answer says `is_origin_assumed` (`test_with_no_grid_a_moved_portal`) |
| three edits of a drawing renumber its tags, unless it runs with `--from` | the grown drawing has two pasts, whose tags no one numbering suits (`test_a_drawing_that_has_two_pasts`) |
| one or two old measurements in a new day | equal values that few are what two honest drives can give |
| a lone closure between two frames counts as rejected | a false one gives the same data, and would put a whole frame in the wrong place |
| a dead robot's part of an unsound sum stays out | a sum can't be taken apart, and the measurements died with their owner |
| 503 on a locked log, and 429 under load | nothing may be acknowledged that is not on disk, and no queue is endless |
| the audit passes 0.9995 of a sigma | that is the 0.1% of variance within which the interface counts two beliefs as one |
| ages need clocks in step | a relayed age can't tell a clock's offset from a delay on the way, once its origin is gone |

**Not limits,** though the manual had called them so: a fleet that is short of cores, raw path that grows with the shift, a link that works one way, and a ring of hinges. Another design could do better at each. Nor is `--from` on one machine only: that is a feature that was never built.

**Argued as limits, but not proved.** [The check of the changed judges](check-of-changed-judges.md) found that each of these is at least partly just unsolved, so they are among the known issues.

| case | the argument |
| --- | --- |
| wheels that spin unseen, against up to four closures from one spot | the data are those of sound wheels and one false run, which is far more common. A stand is covered even then, and so is [any slip against a prior or survey](ties-that-no-contest-saw.md) |
| closures that the wrong drive of an id has rejected stay rejected if their owner is dead | true closures to the other drive, and false ones, leave the same floods and the same notes on every survivor (`test_true_and_false_closures_that_the_wrong_drive_rejected_...`), and the map is right without them. But their judge did hear different asks, so a second reader did not accept that. To use one later takes its owner's pin too, and keeping every rejected closure with a pin costs [4 to 6% more bytes](closures-by-evidence.md#what-is-left) and 144,000 records a shift |
| a tag that has moved, and has had one look at its new place | the same log is that of an unmoved tag and one false sighting, which is far more common. The look is rejected, the tag is not `disputed`, and it has been 25 to 80 sigma from its new place (`test_one_look_of_a_move`) |

A second reader [did not accept](check-of-changed-judges.md#the-new-limits) the proofs for a mild closure beyond an old disk's guard, for a long new drive whose neighbours have all restarted, or for notes lost before the upgrade. The first is now used, and its owner says that it is unsure. Neighbours now store their marks, and the robot without notes now says what it may lack.

## A bias that is likely, but not sure

A gyro's bias of 0.1°/s, over 150 m among tags, left poses 9 sigma off. This was the borderline case, so the robot was set beside an oracle: a likelihood-ratio test that has every raw measurement, is told the kind of fault, and shares no code with it.
At one false alarm in 100,000, which is about one in a shift of 400 robots, the oracle's gate is 4.42 sigma.

| of 82 drives, at 0.1 and 0.15°/s, the oracle shows | drives | the robot's worst miss | the true bias is within the status's bound |
| --- | --- | --- | --- |
| 4.40 to 8.7 sigma | 59 | 1.0 to 2.9 sigma | in all |
| 1.8 to 4.16 sigma | 23 | 7 to 16 sigma | in all |

So in those drives the robot covers every bias that the oracle can see, and its own gate is a little lower. The drive of the old test shows 3.92.
On fresh seeds, [a second reader](second-reading-of-error-bars.md) found two misses among 22 that the oracle sees, at 4.44 and 4.52 sigma. Those were no limit, and [are mended](as-sharp-as-the-oracle.md).

This is a choice of odds, and less firm than two worlds with the same bytes. At one false alarm in 1,000 the oracle would see 15 of those 23, but a sound drive has shown 3.1 sigma, and a sum that one of 400 sound robots has widened stays wide.
Always carrying the bias as an unknown would widen every sound robot's last pose 1.5 times, which the audit fails as inflated.
