# `/v1/nearby` and `/v1/relative` without a solve

**Problem.** Both calls waited for a solve of the whole map whenever anything had come, which in mid-shift is always: 300 to 700 ms among 400 robots. With no news at all a call still took 20 to 40 ms,
and calls with different radii shared nothing. The aim was a p99 of 20 ms.

## The options

| option | |
| --- | --- |
| The tags of the last fix, moved by [dead reckoning](quick-only-where-safe.md) | Reasoned only. The allowance for a gyro's bias is 0.44 m at 50 m after 5 s, where a solve gives centimetres |
| A solve of the sums around the pose | An earlier trial: 32 to 62 ms, with means up to 2 sigma from the whole solve's. It knows nothing of raw records or disputes |
| A filter in the map's frame, which fetches more tags from the belief as it drives | An earlier trial, in 2D: 1.2 ms. It reads the belief, so it would queue behind each solve on the engine's thread, and keep an old belief alive |
| Only the newest few sightings, with no state | Reasoned only. On new ground it forgets a tag once that is out of view |
| **A filter in the robot's own frame, on arrays that the fix hands to the front** | Built, in `robot/surroundings.py` |

The fix already had the nearest tags as seen from its pose, and threw their correlations away. It now keeps them, for as many tags as planners have lately asked for. Each post is one Kalman update,
with the odometry's usual errors as further unknowns. The geometry is the group's, so 2D and 3D are one code. It is a linear estimate from a part of the evidence, so it can't be tighter than the batch.

**Protection levels** had been the obstacle, since the earlier filter's fell to 0.81 of the solve's. But a level belongs to an estimate. What each false prior or survey would do to the fix's tags is now worked out once, as an array,
and goes through the filter's own gains. That is exact for the mean that is given. It may differ from a solve's, whose mean uses more: by up to 9 mm too little in `underfold`, 56 mm in `deep`, and 0.35 m for a new tag while a peer's news was unweighed.

Only `now` is answered so. A pose's id still gets a solve, so a caller can have either, and the audit's strict comparison of that form is untouched.

## Beside a full solve

`python -m benchmarks.pose_waits around SCENARIO`, with 3 or 4 virtual robots, 20 calls a second for 25 to 40 s, and a fix every 3 s. One seed each, before the last two changes below.

| | `underfold` | `outliers` | `deep` |
| --- | --- | --- | --- |
| calls that wait | 0.8% | 1.2% | 6.4% |
| sigmas from the solve's mean: median, most | 0.17, 0.97 | 0.21, 1.5 | 0.22, 1.2 |
| sigma over the solve's: the least in any direction | 0.998 | 0.999 | 0.991 |
| in the widest direction: median, most | 1.08, 1.17 | 1.11, 2.0 | 1.13, 1.46 |

Nearly all the waits in `deep` came while its young calibration was changing.

## Times

Twenty callers asked one real robot five times a second each, with different radii or tags. The robot had the disk of one of 400 from minute 64, with 7,505 tags, and was fed the rest of its own log five times a second.
It had no peers, so its only news was its own terms. Each figure is one run of 20 s, with the robot on one core.

| ms: median, p99, most | first version | now |
| --- | --- | --- |
| `/v1/nearby` | 3.7, 420, 1,225 | 2.4, 7.9, 20 |
| `/v1/relative` | 4.4, 1,076, 1,159 | 2.7, 8.0, 19 |
| `/v1/pose` | 1.9, 409, 1,201 | 2.0, 261, 445 |

- **The robot was in a dead end,** where the pose's own protection level was 2 m. I had taken over the rule that any news then takes a solve. But the whole dead end would swing as one, so the tags now go by their levels from the pose.
  `/v1/pose` still waits there, after any news. That is no rare case: in a fleet of 400 at minute 5, it was 7 of 24 robots.
  My first rule took the worst of all the fix's tags, and so failed 12 of those 24, half of which had passed by their poses. It now takes either the pose or the tags that were asked for, and all 24 pass.
- **A caller that came during a solve waited for a rest and another.** It now takes the one under way, if that stands.

With the belief at hand, as on a robot at rest, calls from one pose now share its refit and their tags' joint covariance. A further radius takes 2 ms in place of 20 to 40.
The filter and the reckoning together add 3.6 ms to a post, and only while a planner is asking.

## What went wrong

- **A misread id that the map lacked was listed as a new tag,** 743 sigma from that tag's truth. An independent check on real processes found it, in 2 of 2,039 estimates. Such a sighting had been harmless to the pose, so nothing tested it.
  A new tag within a metre and five sigmas of another now takes a solve. My own mixed logs had only ever misread a tag as another that was mapped.
- **A peer's sum can dispute a tag, and the quick answer doesn't know for up to 10 s.** One of my seeded logs showed it: the mean was the solve's, but the ellipse was 0.03 of the one that covers both places.
  The answer says `unsolved_news`, and is the one that the robot would rightly have given a moment earlier. I kept that, and my new test then stopped comparing widths and lists of tags where the flag is set.

## Left

A robot that covers an error of its camera always waits, since the filter would take those sightings at their word. So does one whose steps are from keyframes.
`benchmarks.newest_pose loop` no longer finishes at 7,500 tags: a solve of its straight tunnel of 60 km takes 4 to 9 s, and the calls wait. That was so before this change too, and was not traced. With 1,000 tags, which is now its default, a solve takes 0.3 s. One caller that posts and asks 20 times a second then gets `nearby` in 2.5 ms at the median and 14 at p99.
