# An independent check of the planners' calls under faults

`driftmap check` judges posts and snapshots, but never asks `/v1/pose`, `/v1/robots` or a planner's query. So
`benchmarks/planner_faults.py` runs it with a planner on every robot and station, records every answer, and judges those too.
It uses the audit's batch solver and protection levels. Its other rules were written from the manual.

**Two small runs at 0e901b64 broke no promise that was checked.** Each was run once, on a fresh seed, with real processes on loopback, both at once on six shared cores.
Three rehearsals at c7f62b01 (seeds 77001 to 77003) passed `check`. There the new judge crashed, since a recording has the truth of every 20th pose only.

## The record

| | 2D, seed 88102 | 3D, seed 88103 |
| --- | --- | --- |
| input, for 60 s | `outliers`, 8 robots, `control.survey_spacing_m=100`, `stations.spacing_m=500` | `deep`, 5 vehicles, with tilts and biases |
| stations; measurements | 2; 33,337 | 4; 18,133 |
| calls by `check`; by planners | 2,451; 6,241 | 2,195; 4,841 |

Three of the measurements are surveys of one tag, each superseding the last. A fault began every 2 s on average.
Each run had 16 kills, 28 restarts, 3 pauses, 8 isolations, 4 wipes and 4 old disks. They had 14 and 12 replays.

## The promises, and the verdicts

| promise | cases, 2D; 3D | verdict |
| --- | --- | --- |
| What is acknowledged stays so; repeats change nothing; gaps and altered posts are refused | 1,212; 1,083 | held |
| Measurements read back unchanged | 58; 36 | held |
| No evidence counts twice | 307; 284 | held |
| Replays and restarts change no belief | 20; 18 | held |
| A group agrees, its stations included | 9; 8 | held |
| No snapshot is tighter than its batch | 20; 26 | held; the least final sigma ratios were 1.049 and 1.054 |
| 95% ellipses hold the truth | 1,218; 1,025 | 98.5% and 99.9% |
| Means are within 1 cm and 1 mrad in 30 s, with tilts in 3D | 10; 9 | held: 0.13 mm in 6.0 s, and 1.27 mm in 6.1 s |
| "Settled" is true, and all that was posted is then in the evidence, on stations too | 35; 35 | held |
| False measurements are rejected, and good ones are not | 75 false; none | held: all 75, and no good one |
| A snapshot has the robot's own measurements and a true age | 307; 284 | held, and in 29 and 21 cases while cut off |
| A running robot answers | every call | held |
| `/v1/pose` is the newest pose | 449; 223 | held; a healthy robot's median time was 2 ms, and its worst 1.9 s |
| It is the solved pose once the robot is settled | 174; 102 | held, and `unsolved_news` was then always false |
| `unsolved_news` is true if the robot holds newer news than the pose rests on | 42; 4 | held |
| `/v1/pose` is no tighter than the final batch, and within 6 sigma of the truth | 453; 232 | held; 98.9% and 97.8% were in their ellipses |
| So is `/v1/robots`, and its `age_s` is true to 1.5 s | 3,663; 1,762 poses | held; 100.0% were in their ellipses |
| It forgets no robot between restarts | 557; 445 | held |
| `/v1/relative` is within 6 sigma of the truth | 449; 224 | held; 99.1% and 97.8% were in their ellipses |
| Planners' answers match the batch over their own evidence, in the shift and settled | 84; 58 | held |
| `protection_m` is 1 to 1.5 times the audit's | 36; 18 | held |
| Exactly the superseded surveys are rejected | 397; 350 | held |

In 2D, one `/v1/pose` in a hundred had about 1,000 times the final batch's sigma or more, and the widest had 1,802 times. The median was 1.06, and the widest in 3D was 2.3.
The manual allows this where a new sighting contradicts the map, and that input misreads tags, but the cause was not traced. A planner would probably stop for such an answer.

## Planted faults

`judge OUT planted` falsifies the recorded answers: halved covariances, means 1 m off, stale ids, wrong flags, ages and protection levels, dropped robots, rejections
and evidence, and a 500. Of the 17 new checks, 16 then failed in 3D and 15 in 2D. That of `protection_m` failed only once, in 3D, since few of its cases can draw that lie.
The lie about evidence is never told of a station, so only the vehicles' form of that check failed. Nothing was planted in the engine, or for the rules of `check` itself.

## Not checked

- Scale and length: 400 robots, 8 hours, retiring, 10,000 closures a minute, five minutes apart, and many machines.
- Power loss, full or damaged disks, a robot that stays dead or is not fed again, a new drive on an old disk, and upgrades.
  Every lost measurement was posted again, which can hide a loss by peers.
- False priors, surveys and tilts, moved tags and local frames. So no false anchor tried `protection_m`, and no news overturned one.
- Whether most answers in mid-shift are as wide as the batch over their own evidence. The final batch is only a lower bound on that.
- Coverage pooled over seeds, `poses?robot=`, `clearance`, a 503 to a planner (none came), bad input and who may call.
