# The newest pose, every peer's last pose, and a route's clearance

## The problem

Tried as a robot's developer would, a fresh pose cost a solve: 26 ms in the median for one robot, 114 ms at p99 in a fleet of 24, and 1.4 to 2 s after seven
minutes in a spiral. A loop at 20 Hz made 74% of its turns. A control room had to ask each vehicle by radio, which took 11 s for 23, and one that was out of
reach gave 504. Poses had no times. The aims were 5 ms at p99 on 7,500 tags, and every peer's pose for at most 10% more bytes.

## The newest pose

| option | why it was or wasn't taken |
| --- | --- |
| a filter against the tags' marginals, with their correlations bounded | Reasoned only. Tags that are each 0.5 m uncertain and 8 m apart bound the heading by 60 mrad, where the truth is 1 |
| a Schmidt filter on the last belief's joint covariance | Reasoned only. It is right, but is a second place that gates sightings, finds slips and widens, and it needs the belief, which the other thread is rebuilding |
| **the last solve, carried on by odometry** | Built. It is an estimate from a part of the data with its own covariance, so it can't be tighter than the batch. All judging stays in the solve |

Carrying works only when somebody asks, so a fleet that nobody asks pays for one pose after each solve. An ask also starts a solve in the background, in a
tenth of the time. Odometry's own noise does not cover a biased wheel or gyro over seconds, so both are carried as unknowns of 1% and 0.1°/s. After 5 to 10 s that
made the widest axis 5 to 10 times the full answer's, and the narrowest 1.06 to 1.23 times. I had meant to leave a slip since the last solve uncovered, and
only to say how long that has been. The fault search found such a pose within 260 schedules, at 0.65 of the batch's sigma. So each new sighting is now compared with the
first of its tag in the stretch, by odometry, and a gross gap widens the pose. A misread tag does that too, until the next solve.

| `python -m benchmarks.newest_pose loop`, on three cores of a busy machine | median, ms | p99 | most | on odometry alone, s: median, most |
| --- | --- | --- | --- | --- |
| 7,502 tags | 2.5 | 7.3 | 21 | 13, 23 |
| 402 tags | 2.7 | 19 | 42 | 1.0, 3.4 |

So the 5 ms are missed. The tail is probably the wait for the interpreter, which the solving thread takes whenever a NumPy call lets go of it; the smaller map solves
more often. One kernel for the whole carry would let go only once. The large map there is one robot's 60 km tunnel, whose solve takes many seconds, unlike a fleet's.

### What contradicts the last solve

That check set new sightings only beside each other. A prior 3 m off, with three surveys in the same log, gave a pose 117 sigma off until the first solve. Solving at once
would only shorten that, since the call may not wait. So a fix now carries its solve's map, which cost 1.4% of a solve with 20 robots of `underfold`. Each new survey and prior, and
each tag's mean new sighting, is gated against that map, or against the first word of that tag since. A failure widens the pose by the gap, and decides nothing.

A true step could make the pose too tight (0.62 to 0.98 of the batch's sigma). At a sudden stop the screening doubts the last steps, and now and then rejects a true one, as any test must.
The batch then lacks all of that step, while the pose had been widened only along the way. A step that the screening would doubt now counts for no more than the nearest sightings on its two sides.
In sound drives of `demo`, `levels` and `underfold`, asked four times a second, the two changes left the median, p90 and p99 of the sigma the same to the millimetre.
My first version raised an error where a sigma of 10⁷ made the gate's matrix singular. A test with sigmas drawn at random found that.

Schedule 9302211 was of another kind. Its solve believed a moved tag, and the peer's sum that showed the move had arrived 0.24 s before the call. Only a solve can read a sum, the call may rest on the last one,
though [its ages need not show that](check-of-changed-judges.md#still-open-after-this-check). The judge had compared it with the batch over other evidence. It now holds such a pose to the batch over that solve's evidence and the robot's own log since, and skips none.
In 85 fresh schedules, most with false measurements, 2,393 looks at both calls found no failure, and none needed that second batch.

### Peers' news

That judge was too lenient, and its second batch is gone again. A peer's surveys that refuted a prior left the pose 3 m off, with 0.14 of the batch's sigma.

| option | why it was or wasn't taken |
| --- | --- |
| wait for a solve whenever there is news | Reasoned only. The call may not wait, and a solve of 7,387 tags takes 0.3 s |
| widen by all that unread news could do | Reasoned only. That has no bound for 86% of places in `shift`, and a working fleet always has unread news |
| solve at each piece of news | Reasoned only. It takes a core for each robot, asked or not |
| **read peers' surveys when the pose is asked for, and say that there is other news** | Built. A robot that nobody asks only keeps references to those records |

The surveys are gated as the robot's own are. Ten loose ones may each pass and together reject a prior, so one rigid motion is fitted to their gaps and tested too. One that supersedes widens the pose even if it agrees,
since it may replace a sharper one. A step's solve could also replace that of a later query, if the step had waited for the disk. Hand-overs are now numbered.

**What is left.** A peer's prior reaches this robot only through sums, by a chain that may cross the mine, and to follow that is to solve. So until the next solve, such news can leave the pose too tight.
The answer then has `unsolved_news`. That is a limit of time and not of information, so it is no proof of the kind in [limits](limits.md), and the judge doesn't excuse it.

The check had made each unasked solve dearer. On a disk from minute 15 of `underfold`, a solve takes 305 ms, the widened map 6.5 ms more, and the evidence 2.8 ms. The check now takes the plain marginals,
which the solve has already, and gathering them takes 0.8 ms. So it had cost 3% of a solve, and can't explain a much dearer fleet.

The audit now sets settled robots' newest poses beside the truth too, by the test that final snapshots get. Unsettled ones are held to the batch, and only a pooled test holds `/v1/pose` to the truth in mid-shift.

### The 5 ms

I took the tail for waits on the interpreter, and that was mostly wrong. All of this is from three cores of a busy machine.

| tried or measured | result |
| --- | --- |
| a switch interval of 0.05 ms in place of 1 ms, while the pose is asked for; 402 tags, by turns | p99 of 11.0, 7.4 and 7.7 ms, against 6.3, 8.2 and 5.7. Not kept |
| how often the carry loses the interpreter to a thread that always wants it | about once a call, and three times at most |
| the longest that a step or solve holds it, with 402 tags | 3.2 ms of CPU; holds of over 1 ms are 3% of its time |
| `/v1/pulse` in the same place in the loop, with 7,502 tags | 0.74 ms in the median and 4.9 at p99, where `/v1/pose` has 3.0 and 9.0 |

The carry is about a thousand small Python and NumPy calls, which take 0.7 ms in a tight loop and over 2 ms once in 50 ms. One compiled kernel for it has not been tried.

If the pose has been asked for since the last post, the next post now does the carry before it replies. With 7,502 tags the call went from 3.2 ms in the median and 9.0 at p99 to 1.2 and 3.9, in one run each, and the machine was busier in the first.
The work has only moved: such a post takes 6.3 ms in the median and 20 at p99, of which the carry is about 2. A planner that is apart from the feed gains, and one loop that does both gains nothing.

## Peers' poses

The first idea was to flood each robot's own answer. It fails three ways. A robot solves only every minute or two, and what it sends must not depend on who asked
it. An answer goes stale when a far loop closes, which a dead owner can't mend. And at the stop it could leave only after the last solve, so "settled" would either
lie or wait for one more flood. Pinning the last pose reuses the conditionals, but adds 400 variables to every solve.

So a robot says where it is in the frame that two tags span (three in space), or in that of its last pin, and each holder places that on its own map. It rides in the
state that goes out with each piece anyway. Gains make it follow the shape of the nearby tags. They come from a regression on the ways in which that shape may
yet move, and tags are added until what is left is 2 mm in sigma.

| six robots, 70 s, seed 3; against the owner's own answer | bytes | mm | mrad | sigma ratio |
| --- | --- | --- | --- | --- |
| no gains, diagonal noise; 2D | 22 | 3 to 16 | up to 3.1 | 1.12 to 2.05 |
| with gains and a full triangle; 2D | 23 to 28 | 0.5 to 1.4 | up to 0.10 | 1.05 to 1.22 |
| no gains; 3D | 28 | 3.5 to 11 | up to 2.1 | up to 2.47 |
| with gains; 3D | 53 | 0.5 to 1.2 | up to 0.14 | 1.11 to 1.18 |
| the pose is a variable already, as on raw path | 11 | 0 | 0 | 1 |

The rows without gains are from mid-shift, where the owner also has later sightings, so they overstate what the gains buy. I had guessed 50 bytes for gains in the
plane, and built two forms so as to pay that only at a stop. At 2 to 6 bytes more, one form was enough. Forty robots of `underfold` for 100 s send 4.7% more
(`python -m benchmarks.newest_pose bytes --seconds 100`).

Once the fault search judged both calls, 3 of its first 60 schedules failed. In one a tag had moved, and the word hung from its other place; the tags' ambiguity is now added.
In two the judge asked for the newest pose of a robot whose disk had lost it, which nobody can give. Two more kinds came later, and the judge now leaves
both out until the robot is settled: a word that has overtaken one of its own steps (0.54 of the batch's sigma), and a pose from a solve whose prior a later solve rejects
(0.33 to 0.96). The second is a wrong answer for as long as it lasts. Both are judged again now, as above.

Adding the tags' ambiguity gave a peer 4 to 610 times its own sigma beside any disputed tag, since the holder could not tell which place was meant. The word now has the `seq` of each tag's last sighting, in place of
the length of its window. The evidence's `anonymous` rows then name the place, as they do for the owner. Only a sighting that the belief doesn't have yet is covered for both.
In 3D the rounding of the noise could take a word past 1.5 with nothing false at all. These are 41 words of paths with tilts:

| step of a skew; sizes to the octave | bytes of a state | widened by: median, most |
| --- | --- | --- |
| 1/4; 4 (before) | 80.3 | 1.29, 1.37 |
| 1/8; 8 | 82.7 | 1.14, 1.21 |
| **1/16; 16** | 85.5 | 1.07, 1.11 |

### The bytes at 400 robots

The 4.7% was at 40 robots. At 400, each robot passes on 27 words a second, and 32 early in the shift. These are 120 words of 20 robots in `underfold`. The shares are worked out for 400 robots, from the main job's 7.38 kB a robot-second.

| coding | bytes of a word | more bytes than without words |
| --- | --- | --- |
| six columns, each with a header | 34.4 | 14% |
| fields of known count and order | about 25.5 | 10.5% |
| **and gains in steps of 1/16, and times from a nearer epoch** | 24.2 | 10.0%, and 13% early in the shift |

A coarse word for a moving robot would save about 6 bytes more, but a dead robot's last pose would then miss the centimetre.

Rounded gains had a fault of their own. With tags 1.5 m apart in 3D (seed 9900027), a word took 53 tags whose gains nearly all rounded to zero. It was 1.65 times too wide with steps of 1/32, and 2.45 times
and 10.6 mm off with 1/16. The step now halves with each tag beyond three, up to five times. That word takes 18 tags, and is 1.11 times as wide.

## Times of poses

Reading them from the log would decode 1.4 million measurements for a snapshot at hour 8. Rounding to a microsecond would turn 0.15000000000000002 into 0.15, and a client
may look its own times up. So the robot keeps pages of second differences of the times' bits, which is exact, and for a steady clock about a bit a pose.

## Clearance

The walls are known from a drawing, in the mine's frame, and a vehicle steers by tags. So its error against the walls is the map's own, and the marginal of the
nearest tag is the right figure, unlike for the distance to a tag. A rigid fit to several tags would be tighter by their few centimetres of scatter, and would need a
joint covariance for each point. A tag counts only on the route's level and with no rock between, since 11 of 20 tags in one `nearby` answer were over 12 m above or below.
Round ends on lines would have put half a width of room beyond every face.

The audit judges it on straight legs along each planner's path, each in a straight tunnel of its own. A recording has no walls, and there the right figure is one line of arithmetic, so the audit needs none of the
client's geometry. It fails a clearance above the batch's, or above the truth's while the tag is inside its ellipse. One run's errors go together, so the share that truly holds is only reported: with the batch's own map
it was 98.9% over 300 seeds, and 93.5% over the first 12.
