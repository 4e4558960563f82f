# Power losses on real machines

**The question.** Does every acknowledged measurement survive when a machine really drops its unsynced writes, and
are the answers still right afterwards? A killed process leaves the page cache behind, and the disks of virtual time
drop only what our own model of them drops. So one machine can't tell whether the log, its mark, the archive and the notes
are synced in an order that a real file system keeps. Four machines of robots and one for their clients are the fewest that
also allow a split into halves, with packets of 1,500 bytes.

**The answer.** In 24 power losses no acknowledged measurement was lost or changed, and no judged answer was wrong. The check found a
bug in the history checker, a step that stays out of the evidence long after a power loss, and queries that wait longer than the manual says.

## The runs

All were at ea0a3e6f, once each, on virtual machines of 4 cores with 8 robots each, ext4, and a round trip of 2 ms or more. Their traffic
went through tunnels on the same cores, and such machines differ in speed by up to a factor of 2, so the times are rough. The robots' machines were
about half busy. Each robot took about 70 measurements a second in two posts, and was asked for `/v1/pose` twice a second, for `nearby` and then `relative` or `joint`
every 2 s, and under `check` for a snapshot every 4 s. The scenario is `underfold`'s, resized.

| run | robots, shift, seed | command | faults |
| --- | --- | --- | --- |
| A | 32, 560 s, 33041 | `check --fleet URL --outside-faults --fault-every 0` against `up --hosts` | 12 power losses under load, a split, a machine that is silent beyond its patience, and a slow disk; at the end all 4 lose power at rest |
| B | 32, 180 s, 33042 | `run --hosts` | 2 power losses, and the first machine destroyed in mid-shift |
| C | 24, 100 s, 33043 | as A | all 3 machines lose power at once, twice |

A file that was written beside the robots and never synced showed that the losses were real. It was looked at after 18 of them: it lost everything 17 times, and its last 18 s once.

A feed posts again whatever a robot lacks, so a read-back after a restart can hide a loss. In A and C each disk was therefore copied before its machine started again,
and `benchmarks/outside_faults.py` set each whole log beside the input and the acknowledgements. In a rehearsal it caught logs whose lengths we had falsified.

| | A | B | C |
| --- | --- | --- | --- |
| copied logs; those short or changed | 128; 0 | none | 48; 0 |
| copies that lack a `seq` which a snapshot had used | 0 | | 0 |
| promises 1 to 5, by the command's own judges | held | 2 to 5 held; 1 for the 24 logs that were left | held |
| exit code | 1, for the checker's bug | 3, as it should be | 1, for the checker's bug |
| settled in; worst from the batch | 20.1 s; 1.66 mm | 3.2 s; 0.77 mm | 4.1 s; 0.44 mm |
| smallest sigma ratio | 1.049 | 1.049 | 1.049 |
| truth in the 95% ellipse: `/v1/pose` | 98.6% of 1,766 | 94.8% of 500 | 98.5% of 202 |
| the same for `nearby`'s tags | 96.3% of 3,125 | 95.7% of 767 | 98.3% of 351 |
| those two answered from a pose older than the newest acknowledged | 0 | not known | 0 |

During A's split, none of 6,064 answers gave a robot on the other side an age under the time since the cut.

## Times

Each cell has p99 and the worst, in ms, over the whole fleet's calls that were answered, from the fault until about 20 s after the machine's command was given again.

| fault | acknowledgement | `/v1/pose` | `nearby`, `relative`, `joint` |
| --- | --- | --- | --- |
| none, early | 29, 172 | 14, 22 | 156, 243 |
| none, late | 25, 46 | 14, 27 | 279, 539 |
| one machine loses power (the worst of four) | 56, 155 | 18, 8,541 | 3,139, 7,695 |
| one does twice in 11 s | 44, 208 | 19, 6,804 | 318, 6,075 |
| three of four do | 73, 187 | 4,962, 8,514 | 5,360, 8,158 |
| all do, twice (C) | 121, 444 | 969, 8,337 | 4,722, 7,584 |
| halves for 70 s, with a power loss in one | 37, 153 | 16, 5,968 | 256, 8,057 |
| the 30 s after that, mostly with the mine's own radio split | 39, 195 | 22, 49 | 867, 1,610 |
| a machine is silent for 80 s | 30, 212 | 17, 38 | 247, 22,365 |
| it returns | 65, 178 | 22, 7,053 | 1,782, 22,365 |
| one disk does 100 operations a second | 575, 900 | 15, 49 | 307, 703 |
| it then loses power | 27, 703 | 21, 2,818 | 574, 2,988 |
| the 70 s after a machine is destroyed (B) | 21, 124 in the whole run | 19, 35 | 204, 280 |

The 22 s are one query, which was sent to the silent machine and answered after its return. The table leaves out calls that got no answer or a 503: in A, 96 of 31,256 posts
with new measurements and 2,482 of about 48,500 planners' queries. Each of those queries was to a machine that was down or starting. From its command, a machine's last robot took 4.4 to 8.9 s to
acknowledge and 9.4 to 15.4 s to answer. Twice it seemed to take 25 s, which fits a call that was open at the cut and ran into the client's limit of 30 s.

## What it found

**The checker failed a sound fleet (mended).** If the machine that `--fleet` names had started again, it refused every later fault with "that fleet has stopped; another one now has its port",
since the checker kept the id of its first start. So "a whole run" was broken, and that machine's 8 robots got no final replay or restart. A SIGKILL on loopback repeats it. The checker now asks the machine for its id, and takes it if the name in it is the same.
Showing it another machine's name, from the fleet's description, was tried first and failed the test, `tests/fleet/test_checked_machines.py`. The real machines were not run again.

**One step can stay out of peers' evidence until the shift ends (mended).** In A, robot 28's `seq` 34684 and robot 3's 35991 were steps of odometry, each taken under 2 s before its machine lost power.
Peers' snapshots had a hole of exactly that `seq`: 639 of them from 499 s on, and 365 from 539 s on. All else had arrived 4 s after the shift, and the map was within 1.7 mm, but these two came between 16 and 20 s after it.
That is about 100 s and 60 s after they were acknowledged, though a robot is said to share its path about every 15 s. It cost 16 s of promise 4's 30. The delay fits `FLOOD_S`
in `sums/delivery.py`, whose 18 s count from when the owner rests.

We traced it later. About 50 random power losses in virtual time showed no hole, with slow, staggered and lonely starts. The clue was the 2 s: a piece ends about that long before it is cut, so both robots had lost power just after a cut.
At the start the next piece and its joint are cut at once, and wait for their closures. In that same step the old term is parted and flooded, since its custodian has restarted too, and its parts go to the end of the list.
A joint was flooded only if a flooded need came *before* it in that list, so this one waited for a custodian that could never take it. The order no longer counts (`test_power_loss_at_a_cut.py`, which had a hole of one step).
Wrong guesses were the raw step after a backlog, a clash that only the custodian sees, and a timer that each loss of sync resets. The real machines were not run again.

**After a machine starts, queries wait about 8 s (open).** The manual says a second or two, and 8 s at most. After most restarts of 8 robots at once, the slowest query took 6 to 8.5 s, its solve included.

One guess was wrong. For 30 s after the split had healed, every robot still had peers that were over 40 s old, which looked like slow catching up. The scenario's own links had
parted the fleet into 20 and 12 at about that moment, and the old peers were all in the other group.

## What the record doesn't cover

| promise | covered | not covered |
| --- | --- | --- |
| 1, saved | every log after 22 of the 24 losses; repeats, gaps and altered posts | torn blocks, a disk that ignores a sync, full, old or wiped disks, very large posts. The destroyed machine's logs are gone, as raw measurements have one copy: of the six looked at, peers lacked 350 to 950 measurements each |
| 2, any order | evidence counted once, agreement, a replay and restarts | the replay on 8 robots in A and in C, which the checker still counted as cases |
| 3, error bars | final snapshots, and 8 of A's and 24 of C's from mid-shift, against the batch; `/v1/pose` and `nearby` against the truth at every 20th pose | planners' answers during faults against the batch; what `relative`, `joint` and `protection_m` said then; 3D, local frames, calibration, and false measurements other than closures |
| 4, 1 cm in 30 s | the end of each run | the 30 s after each single fault, since the feed went on; "settled" in mid-shift |
| 5, cut off | own newest measurements, 503s, and ages across the split | `--outside-faults` excuses all silence in the shift, and `check`'s "ages when cut off" met no case |

Nothing here asked `/v1/robots`, `/v1/poses?robot=R`, `/metrics` or a `bbox`, or tried exports, further shifts, upgrades, the pages or the refusal of callers.
