# A check of the judges, tests and limits that changed after f84919f

I am a language model, and wrote none of the changes that I checked. I read their diffs, planted wrong answers, and tightened what let them through. Nobody has checked my own tightenings.
Each has a planted answer that passed before it, except where a row says "by reading".

## The judges

| change | verdict | before my check | now |
| --- | --- | --- | --- |
| the slack on `protection_m` | **eased; taken back** | a quarter of a sigma or 1 mm, either way | 1 mm either way, as it first was |
| wide error bars for a near tie between anchors | rightly allowed, but **had no fitting bound** | a tie of 30 cm passed 100 times the sigma, which f84919f caught | twice the move that the swap makes. 100 times fails, 3 times passes, and 0 of 300 drives raise a false alarm |
| wide error bars for mirror images and arcs | rightly allowed, but **had no bound** | 30 times the robot's own cover passed, for ties up to a χ² of 100 | twice the way to the other place, up to a χ² of 50 (robots use about 30). 0 of 100 drives raise a false alarm |
| a true anchor that loses to a false one | as ruled, but **too wide** | one that fitted the map to 14 mm could be rejected, which f84919f caught | it must misfit too |
| true anchors that lose to false steps | **eased; mostly taken back** | any false step, of any robot, excused any two, which f84919f caught | one, which misfits and lies within those steps' level |
| wide error bars for a strained loop | rightly allowed, but **too wide** | 40 times the sigma passed where all noise was 3 times the stated, which f84919f caught | the strain must stand out from the rest. 15 times fails, and 69 rides gain no such alarm |
| wide error bars for a rejected step that no tag spans | accepted; **still coarse** | it excuses every robot of the group, up to twice that step's error | the same, but the tags are held to that bound too |
| a feed stops at a 409 | **eased; taken back** | a robot that wrongly refused its own log passed, unless it said `stalled` | a violation, but for the robot that was given a new drive |
| `is_revival` | the old judge was wrong, since such a datagram is news; but **too wide** (by reading) | one robot's news excused every robot's change at that replay | only that robot's |
| a miss with a false anchor in use | accepted, as ruled | one place in a hundred | each place by the level, which may be unbounded. Means are still held to the batch |
| a local frame under a compass, or a prior of 10 km | accepted: the old judge was wrong | | |
| the audit's starts for ranges and twisted paths | accepted: it keeps the lowest minimum that it finds | | |
| one map for a group, stale paths, clocks put right, the label on an upper bound | stricter, or only words | | |
| the search for new drives | new, so it eases nothing. It doesn't judge the swapped robot's own answers until the shift ends, and has no closures to the new drive | | |

### Why `protection_m` was over 1.5 times

The rounding of sums had been blamed. It was none of the three causes.

| seed | robot, audit | cause | outcome |
| --- | --- | --- | --- |
| 9100856, 9101010 | 1.2 and 1.6 mm, 0 | a raw piece's root had 8 bits, and covariances go by the root alone. With 16 the excess was under 0.02 mm | **fixed** with 12 bits. A small sparse mine's records grew by 1.4% in 2D and 3.7% in 3D |
| 9102761 | 14.1 mm, 6.1 mm | a sum is linearised a little off: sigmas by 0.5%, and a barely seen tag by 3.6 mm. A fault of 37 cm levers that. Eight more bits in the sums changed nothing | **open**, an expected failure |
| 9102842 | 33.7 mm, 19.9 mm | an owner with an old disk hangs its last poses from its short log, so they have 1.23 times the batch's sigma, and follow an anchor otherwise | **open**, an expected failure |

Both open ones are too high, which is the safe side. A floor of some 0.6 sigma in both figures would hide them, but that is the same slack under another name, and was not built.

**My own wrong guess** was that 0.1 mm would do below the audit's figure, since some 10,000 levels were never 0.01 mm under. A longer search then failed three healthy fleets: 0.96 mm for 1.6 (seed 9105264),
0.06 for 0.89 (9105392), and 0.11 for 0.24. I did not trace them. The error goes both ways, so adding a millimetre to the robots' figure would only move the slack to the upper side. It is 1 mm again on both, and
a level can be that much too low. The worst seen is 0.83 mm, so the margin is thin.

## Tests that changed

| test | verdict |
| --- | --- |
| about 25 marks of expected failure removed; exit codes; `test_late_pins`, `test_further_work`, `test_coming_back` | stricter |
| `test_restless_tags`, `test_association`, one in `test_small_moves`, `test_open_verdicts` (trust ends at 100 sigma) | they amend a promise, as ruled. Both sides of the limit are tested |
| `test_second_post`, `test_short_runs`, two false surveys, schedule 5335 | each asked for what no robot can know. The new ones hold what can be held |
| `test_forces_are_found_again_...` | an easier case, with a third robot in reach, as ruled. The old one is a limit, with its own test |
| `test_small_moves`, at 4 cm | looser than the expected failure that it replaces, since it asks for no dispute. It keeps the 5 mm on other tags, and adds the poses |
| `test_settled`, `test_path` | new inputs with the same assertions. Each old input is now a test of the better outcome |
| `test_other_log` | it posts before the first sync, which was a race. The other order is tested in `test_new_disks` |
| two tests in `test_custody`, one in `test_even_sides`, one assertion in `test_codecs` | gone with the code or the wrong verdict that they tested. Whole robots are held to those promises |
| `test_same_command`, `test_later_days` | a mine that has grown is now accepted, and every tag is asserted to stay. Another mine is still refused |
| `test_compiling`, `test_planted`, `test_old_forces`, `test_conventions` | as strict. The cache has no index files any more |

No existing fault test's limit, timing or seed was changed to make it pass. I found nothing to restore.

## The new limits

| row | two worlds? | does the answer say so, and does a test hold it? | verdict |
| --- | --- | --- | --- |
| an unchecked false survey or prior; two false surveys | yes | `protection_m` is null; yes | undecidable |
| a run of closures against one survey | yes | a conflict, covered; yes | undecidable |
| ranges from a straight or level path | yes | covered; yes | undecidable. Two such robots are an open bug, and listed so |
| the age of what a lost disk never shared | yes | nothing says so; a test bounds the age | undecidable |
| both logs of one id are dead | yes | I found no word of it in an answer | undecidable |
| a lift with nothing known beyond it | yes | no, and no test. It was 186 sigma and 30 m off, with a `protection_m` of 2 m | undecidable, but **silent** |
| unseen wheels against one prior or survey, or four closures | yes | not always. One true survey was rejected with no conflict, 134 sigma and 5 m off, with a `protection_m` of 0.9 m | the means are undecidable. **The silence is unsolved**, since a stand in the same place is covered |
| another robot's closure to a new drive | only if both drives have that pose | no, and no test | **unsolved** where only the new drive has it, as after a backup (by reading) |
| a sharp closure near the end of a shorter telling | not shown: the worlds must differ by more than the promises allow, and [the measured error](rough-pins.md) is 1 mm at most | `left_out`; yes | **unsolved**: a careful choice that loses evidence |

## What the audit rightly still fails

- Two true surveys that agree can lose to wheels that slip unseen (4 of 10 rides). The conflict is listed and covered.
- Three true closures can lose to odometry that understates its noise (7 of 9 laps), and their cover is then 12 to 60 times the batch's sigma.

Both are expected failures in `tests/audit/test_false_steps.py`. Of 232 schedules that I drew with the tightened judges, one failed: in `second-lives` 726 a restart moves a pose by 0.106 mm, with roots of 8 bits or 12.

## The second check: all that changed after 717b443

I read the differences in the audit, the search, the scenarios and every existing test. No frozen case was changed or removed, and no old scenario's file changed.
To test a judge I scaled the sigmas of a right answer up, and bisected for the factor at which the audit fails it. The figures are the widest median sigma that passes, over the batch's.

### What I tightened

| judge | at 717b443 | as I found it | now |
| --- | --- | --- | --- |
| sound sensors, where 1.2 was asked for | 1.5 | 1.5 | 1.2, where the audit finds no bias, no bending and noise as stated |
| biased sensors with tags 25 m apart, where 1.5 times the need was asked for | the same rule, not measured | 52 to 126 on three seeds: the biases' strain passed for a false step's | 1.5 to 1.7. A strain counts only if it is half of the χ² that calibration explains |
| `evidence.redirected` | no such field | believed, so an engine could hide any closure by sending it to a robot that does not exist | a fault, unless the auditor was told of that very rename |
| an unsettled robot's `/v1/pose` | no such call | its mean was not judged | within 6 of its own sigmas of the batch's, as a peer's is |
| a settled robot's newest poses, within 1.5 times the full answer's sigma | no such calls | claimed in a docstring, and checked in one test | the search checks it, but for fleets with a conflict or a dispute |
| the excuse for lacking forces | none | also if the other end was in reach, and had ever lost a cache or its power | only if it is away, or has lost its log |
| the excuse for a jumped clock after a rename | none | for a jump at any time | only for one before the rename |
| the plain search's 3D mines | no tilts | half had tilts, which changed old seeds and makes a mine stiffer | no tilts. `--aim tilts` has them |

My first rule for 1.2 was wrong twice. It failed an honest allowance for slight bending, and two public pose graphs whose sigmas are overstated (1.21 and 1.498 over the audit's bending, as in the last release). Both keep 1.5.

Two real failures came to light, and each is an expected failure now.

- With sound sensors, `straight` with 4 robots and seed 31 has 2.26 times the batch's sigma. The last release has 1.05. It was 1 of 27 sound runs here, and the audit failed it before I changed anything.
- Beside a conflict or a disputed tag, a settled robot's `/v1/robots` gives a peer 3.6 to 610 times the sigma that the peer gives itself. Five frozen cases showed it.
  The search skips that one check there, so that those cases still hold all their others.

### What is still looser

| judge or test | before | now | verdict |
| --- | --- | --- | --- |
| biased sensors (1.5% and 3 mrad/s) | 1.5, times any drift | 2.4 to 2.7, which is 1.5 times the audit's need | asked for |
| odometry that states a tenth of its noise | about 1.5 | 9.9, where the robot has 6.2 | needed, but too generous: it widens that robot's sightings too, which its author puts at up to 2.5 times the exact need |
| a rejected survey that is 3 m off along unchecked wheels | 1.5 | 26, where the robot has 7.9. Across them it is still 1.5 | needed, since a slip has the same data |
| ranges alone, where a path and its tags fit mirrored together | 1.5 | those tags may cover both sides | needed (by reading) |
| a superseded survey | a suspect, and its tag owed a dispute | neither | the interface says so, and three new faults hold it |
| evidence that lets poses face any way | an unfinished solve could still fail a far answer | not compared | it is never reported as held |
| the search's three new excuses | none | lacking forces, a renamed log's clock, a lone `start` | each has a limit behind it. The first does not ask whether a keeper is in reach |
| `test_two_neighbouring_surveys_with_one_error_...` | both false surveys are rejected | a conflict, and both worlds within 2.4 sigma | right: the same kind of data must go the other way in `test_two_true_surveys_that_agree_win_...` |

`newest.py` still leaves an unsettled robot's own pose unjudged if any prior or survey is rejected, and a peer's if its steps have a gap. That was 4 of 590 poses in 26 schedules.
An earlier solve may rightly be tighter there, but the rule also hides a false prior that is believed until the next solve, so that row stays open.
These skips, and the one beside a conflict, have [since been removed](where-is-everyone.md#what-contradicts-the-last-solve), and 9102842 is [mended](protection-levels.md#the-three-causes).

Every other changed test is as strict or stricter. Four have a new input or outcome (`test_settled`, `test_promoted_closures`, the promotion in `test_closures`, and "slow" in `test_false_steps`), and each old input is now held to the better outcome.
The new expected failures in `test_second_lives.py` are not strict, so nothing will say when they pass.
One test that had no mark has one now, with its assertions unchanged: in `test_a_conditional_is_not_used_beside_path_that_it_knows_nothing_of` a tag is 216 mm off. That is an open wrong answer.

### The new limits

| row | verdict |
| --- | --- |
| a lone `start` | undecidable |
| a closure to a pose that both drives may have | undecidable, and `evidence.redirected` says what was chosen |
| lost forces, with the peer and the keeper away | undecidable, and the robot says `stalled`. **Open:** a separator's count is a lower bound, and old sums have none, so a robot can still say "settled" |
| a few measurements on a running copy, with no break | undecidable at this link's rate, and `unconfirmed` says so. **Open:** a long drive whose robot dies |
| a sharp closure near the end of a short log | undecidable for the proof's closure, of 1 mm and 0.2 mrad with rough sensors. The test compares maps and not bytes, but the count of unknowns closes that gap. **Open:** milder closures that the guard leaves out (9303494) |
| a slide to the side against surveys; untagged path that stays raw; a short drive that understates its noise | not proved, so **open** |

## The third check: all that changed after 7ad71ab

I ran the audit of 7ad71ab beside today's on the same answers. A figure such as "1.13×" is the most by which a robot's sigmas can be multiplied and still pass.
No scenario, frozen schedule or history checker changed. My four tightenings were [checked later](#older-changes-that-nobody-had-checked). Each has a test that fails without it.

### Eased without need, and strict again

| judge | planted or real fault | at 7ad71ab | as I found it | now |
| --- | --- | --- | --- | --- |
| a slide excuses a cover (bcf59cf) | a false survey in another district, and three times the sigma: `test_conflicts_elsewhere_excuse_...` | caught | it passed, and that test failed. Six robots' first steps were added up to one blind path | caught. Only the robots whose steps could move that anchor count |
| poses beyond a leap leave the median (bcf59cf) | a sound robot stops after its last sighting, and inflates the poses from there on | 1.13× | 14.5×, since any stop from over 25 cm a step was a leap | 1.13×, since a leap must differ from the median of its neighbours. 9300815 still passes |
| jitter shows unstated noise (0a01127) | sound wheels on a rough floor, with 15 priors that bear them out, and twice the batch's sigma | 0 of 20 pass | 16 of 20 pass | 0 of 20, since the robot's priors may rule the jitter out |
| `/v1/pose` is judged by its last solve (4c5fe6d) | a peer's surveys refute the prior, and the pose has 0.14 of the sigma of the batch over all that is held | tightness was judged by that batch, though skipped in this case | it passed, as did any pose that peers' news had made too tight | it fails. Only the mean may go by the last solve |

The last two now fail the product, so both are expected failures.

### Accepted

| change | was the old judge wrong? | old | new |
| --- | --- | --- | --- |
| a slide excuses a cover (bcf59cf): a survey 3 m to the side | yes, since a slide and that survey have the same data | failed a right answer | 3.0× |
| the same: one 3 m along the path | | 3.3× | 3.3× |
| the same: one 50 m along, or before the stretch | yes, it was too lenient | 648× and 149× | 1.13× |
| poses before the first sighting may cover a rejected prior; those after a leap of 1 m may cover that | yes, since one false step has the same data | failed a right answer | 2.9× to 3.4× |
| only steps widen for unstated noise, and `drift.py` no longer counts it twice | too lenient | 1.48× and 1.55× | 1.39× and 1.21× |
| jitter, on four short drives that truly understate their noise | yes | failed a right answer | 1.30× to 1.41× |
| an inclinometer's offset of 0.02 rad | yes | failed a right answer | 1.19× |
| sound sensors in 2D and 3D, and with tilts; biased ones | | 1.13×; 1.28× | the same |
| the mean of an unsettled `/v1/pose` may go by the last solve | yes, since the call may rest on it. A mean moved by 0.5 m still fails | | |
| the skips beside a rejected anchor, a gap or a conflict are gone; routes' clearance is judged | stricter | | |
| `Asker.last_look` (by reading) | yes: a run with a short `--settle` failed a refusal that is allowed. It waits for that refusal alone, and not beyond promise 4's 30 s | | |
| the streamed audit's nearer bounds and deadline (81d8add) | a rough bound was labelled exact. What is left unproved is still never called held | it caught all sigmas at 0.998, and each of three single poses at 0.99 | the same |

The audit still imports only `geometry`, `model` and `system`, and none of `geometry/vertical.py`. But its rules for jitter and for steep tilts were written with the robots', and have the same constants.
So they check the robots' arithmetic, and not the idea. That is how the rough floor got past both.

### Tests that changed

| test | verdict |
| --- | --- |
| `test_so_is_one_at_a_steady_speed`, deleted | **eased; restored** as `test_a_late_camera_is_covered_at_a_steady_speed`. See the limits below |
| `test_a_steep_drive_with_tilts_...` lost its mark | **the batch was changed with the robots** (c3b7302). That is needed at the vertical, where roll means nothing. But the cone is 11.5°, and the old audit solves well up to 3.5° from it. By the wrapped differences of roll and pitch, robots are now 11, 21 and 29 mm off at pitches of 1.40, 1.45 and 1.50 rad. I tried a cone of 4°, and at 1.45 rad 10 of 12 drives then failed, with as little as 0.94 of the batch's sigma. The manual states the new model, so the audit keeps it, and an expected failure holds the old one |
| `test_the_newest_pose_covers_a_biased_gyro_...`: 40 s of tags for 10 | an easier input. 10 s and 25 s still fail, and are now held only to the status's bound, as a limit |
| `test_a_tag_that_only_summed_misreadings_place_...` | it asks for less, as a limit |
| `test_what_a_robot_holds_of_known_ground_...` has a mark again (8380a9a) | right, and no regression. At 7ad71ab the robot held 2,656 and then 4,216 bytes, while its links counted 3,256. Now it holds 2,690 and 4,224 |
| `test_one_survey_may_lose_to_a_stretch_...` | as strict. It tests the judge, and now has to plant the miss |
| `test_unnamed_tag_sizes.py` became `test_tag_sizes.py` | stricter: the same logs, and every robot's poses and tags. One case now rightly waits until the robots have met |
| the mark on 9300511 | removed with its test, since that seed passes in `test_second_lives.py` |
| `test_warming_up_...`, `test_coarsening`, `test_lone_wrong_ids`, the packed cubic terms and the stubs | as strict (by reading) |
| all other marks that were removed | the same input, and the same assertion or more |

### The new limits

| row | verdict |
| --- | --- |
| a late camera at a steady speed | **not proved.** The proof has one robot, no closures and a constant step. On the deleted test's input the audit's own calibration finds a lag of 0.69 poses on that robot alone, for a χ² of 26, and nothing in the sound twin. The robot is 10 sigma off. The limit has since been narrowed to a robot with only its prior |
| a mild closure just beyond an old disk's guard | **not proved.** Each world is 4.75 sigma out along one direction, which is one draw in a million. At 3 sigma they need poses 1.4 mrad apart, so one answer serves both. At 7 sigma the same argument bars the closure that is used. It is a careful choice that loses evidence |
| a long new drive, once every neighbour that knew the milestone has restarted | **not proved:** they had the input, and did not store it. Before a milestone it is undecidable |
| notes that were lost before the upgrade | two worlds, but the robot says nothing, and there is no test. **Open** |
| a bias that too few tags have shown; a lone robot's tag size; an inclinometer's offset on a straight drive | undecidable. The status says so, though the pose's own answer does not |
| a prior whose one witness is a tag or a far sighting; two false surveys | undecidable, and `protection_m` says so. The row also names a step, for which I found no test |
| a false *survey* that beats a short run of closures | **not proved.** Tests hold it only to `protection_m`, but that row names no survey, and the same tie is covered where the run wins. Tags are 28 to 501 sigma off with no conflict, which is an expected failure now |
| a lone wrong id among tails as long | undecidable, with a note and a test |
| a misread id that 0.3.0 summed | undecidable, and `lookalikes` says so. The same log, posted today, gets the other verdict |
| a closure to a new drive with a wrong clock; raw path tied near an old disk's end | accepted by reading. Their tests hold the answer, but build one world only |

### Still open after this check

- A sound robot whose true steps are jolted by 1.5 or 3 sigma takes that for noise. Among tags, 17 of 40 drives have 1.2 to 2.2 times the batch's sigma, and the audit fails 9. Among priors all 20 have 1.9 to 2.6 times.
  None of the 60 was widened at 7ad71ab. The audit still passes the other 8, since their tags can't rule the noise out, and it doesn't ask surveys or closures.
- `/v1/pose` ignores a peer's news until the next solve. In 9302211, at 4c5fe6d, it was 4.5 m and 56 sigma off. Its `reckoned_s` was 0, and its `peer_age_s` that of the newer snapshot, so nothing told the caller.
  That schedule no longer meets the moment, so `test_stated_batch.py` has a case that does. The judge takes the robot's word for which solve was its last, and doesn't bound its age until the robot settles.

## The fourth check: all that changed after 093c4879

I wrote none of these changes. No scenario changed, and no frozen schedule was changed or removed. I changed no judge.

### The audit's calibration

Three rules changed: (a) the wheels win a tie with a camera's scale (085e60d1); (b) one robot alone may be to blame; and (c) gaps between a tag's two places count (both a6418298).
I turned them on one by one, and bisected for the most by which the robots' sigmas can be multiplied and still pass, to 3%. Under 1, the answer fails as it is.

| fleet, in 2D | robots' sigma over the batch's | before | a | a, b | a, b, c |
| --- | --- | --- | --- | --- | --- |
| sound: three robots, or one | 1.05 | 1.11 | 1.11 | 1.11 | 1.11 |
| sound, and four disputed tags have truly moved 0.5 m alike | 1.05 | 1.11 | 1.11 | 1.11 | 1.11 |
| the same with three tags in mid-drive | 1.26 | 1.68 | 1.68 | 1.63 | 1.63 |
| one camera of three is 2% off; one set of wheels is | 2.50; 1.23 | 2.16; 1.43 | 2.16; 1.43 | 2.09; 1.43 | 2.09; 1.43 |
| `demo`: sound; five moved tags; drawn biases; a shared bias | | 1.11; 1.15; 1.30; 1.43 | | | the same |
| a lone robot's wheels are 2% short | 2.88 | 0.95 | **1.97** | 1.97 | 1.97 |
| a lone robot's camera is 2% long | 2.88 | 0.95 | **2.03** | 2.03 | 2.03 |
| one robot of three is 2% long in both | 2.45 | 0.84 | 0.84 | **2.03** | 2.03 |
| it is 1.5% short, and was summed before they met | 2.31 | 1.30 | 1.30 | **1.73** | 1.73 |
| it is 2% or 6% long, and nine tags are disputed | 5.28; 9.58 | 0.18; 0.11 | 0.18; 0.11 | 0.18; 0.11 | **1.43** |

**All three allow more width, and I accept them: the old judge was wrong.** The test of that is the truth, which the estimate never sees.
In the three cases the batch solution is truly 1.75, 0.217 and 1.79 m off at one pose, and the audit now allows for 1.63, 0.221 and 1.80 m. No fleet with sound sensors gained any room.
The price of (a) is that a lone robot whose camera is at fault may be as wide as if its wheels were, but their logs are alike.
The rules had no test with a planted inflation. `tests/audit/test_calibrated_width.py` now holds the estimate within a tenth of the true error, and sees 2.5 times the sigma fail, or 1.3 times beside moved tags.

I failed to make (c) excuse truly moved tags. But in ten of my tries, where two groups shared only three tags that had moved together, no tag was disputed, so the rule was not reached. The streamed audit lacks (c), so it is stricter there than the plain one.

### Other judges and tests

| change | what I planted or tried | verdict |
| --- | --- | --- |
| `/v1/pose` no longer goes by its last solve (bb56d73f) | by reading: an excuse is gone, with its test | stricter |
| settled newest poses must hold the truth (16cd3038) | the truth moved by 0.1 to 5 m, at a sigma of 9 mm, in `demo` and `outliers`. All eight fail | stricter. Its excuses apply only to this new check |
| the tilts' cone shrinks to four sigmas (ce53af8a) | 1.6 times the sigma, 0.9 times, and poses moved by 12 mm, at pitches of 1.45, 1.52 and 1.565. All nine fail | stricter. Inside the cone the audit and the robots still share one model |
| `test_holders_know_one_step_...` deletes a witness's notes | by reading: a reboot used to forget them | as strict |
| `test_stands.py` lost its bound of 330 bytes on a piece (46528c75) | the median is 238 | **eased without need; restored** |
| marks removed, cases added, one file renamed, one stub | by reading: the old inputs and assertions stand | as strict or stricter |

### Older changes that nobody had checked

| change | what I planted or tried | verdict |
| --- | --- | --- |
| a slide is excused only by robots that could have slid | its planted test passes; otherwise by reading | stricter |
| priors may rule jitter out | twice the sigma fails on 10 of 10 fresh seeds | stricter |
| a stop is no leap | after a stop of 6, 20 or 100 steps, 1.3 times fails. After one of 3 or 5 steps, twice passes and 4 times fails | stricter, but **a stop of five steps or fewer still counts as a leap** |
| an own pose is no tighter than the newer batch | | replaced by the stricter rule above |
| the history checker asks a machine for its present id (6eaacc0e) | by reading. It changes only how a fault is delivered, and takes an id only if it begins with the same machine's name | no easing. That commit has no test |
| minority 217 lost its mark | the same schedule and assertion pass today | stricter. The commit names no cause |

### Limits

| row | verdict |
| --- | --- |
| notes that were lost before the upgrade | undecidable, since an old sum names no peer. The robot now says `stalled` and counts `unmet_old_peers`, and a test holds that. **Open:** if the old release had already rebuilt the notes, it may say nothing |
| a tilt within four sigmas of the vertical counts as a direction | accepted by reading: the stated cost can fall all the way to the pole, where roll is undefined. That shows that some cone is needed, and four sigmas is a choice |

I did not check the bolder guard on rough pins (b74a4570), which is a change to the robots and not to a judge.

### Other inputs for three fixes

| fix | what held | what is left |
| --- | --- | --- |
| `/v1/pose` after a peer's news, asked ten times a second, with a prior that is 3 m off | surveys of tags in the map are covered as they arrive. A local frame that tags or closures tie stays right in its own frame | it is 87 to 110 sigma off for 1 to 1.5 s after a peer's priors, 1.9 s after *surveys* of tags that come with the peer's path, and 6 s after closures. `unsolved_news` is true all that time, but so it is in 71% and 86% of calls in healthy fleets of 3 and 8 |
| a rough floor | 42 of 42 drives, with jolts of 1.5 to 15 sigmas, a slow pace or no tags | where tags are seen only within 4 m, 3 of 6 are widened 1.3 to 1.4 times and fail. It was 2 before 91e8770a, which asks more of tags. In return, the worst two of 18 drives that understate their noise went from 5.0 and 5.4 sigma off to 3.8 and 3.4 |
| a false survey | in 800 fresh worlds, every miss of over 6 sigma was within `protection_m` | in one of those a true claim was rejected, and a tag is 259 sigma off |

I also found that three tags which have moved by 56, 64 and 72 cm, as a scale would move them, leave a tag 13 mm from the batch solution. I did not trace it, or find out whether it is new.
All four are expected failures, in `test_peers_news.py` and `test_lookalike_faults.py`.
