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
