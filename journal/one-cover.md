# One cover for any sensor that disagrees with the others

## The problem

Five open bugs had one shape. One sensor of one robot was wrong for a stretch, the verdicts blamed another or too little of it, and the error bars believed the verdicts.

| fault | sigmas off, before | after |
| --- | --- | --- |
| a detector that hangs at a stop | 95 | 1.8 |
| a driver that repeats its last step | 21 | 3.6 |
| wheels that spin where only fixes show it | 22 | 2.0 |
| a spin among ranges (small fleet 310345) | 8.3 | under 4 |
| a late camera with rough sightings (301351) | 6.5 | 3.8 |
| bearings that go clockwise | 246 | 1.7 |
| bearings that are mirrored for six seconds | 595 | 1.9 |

A batch that had all the data and was told the kind of fault found the first five by 12 to 261 sigma. So the logs showed them.
Each earlier bug of this shape had been given a detector of its own, and each detector had later needed a fix for a case that it overlooked or overreached.

## The design

It is solution separation, as in the integrity monitoring of satellite receivers. The code is in `sensors/separation/`.

1. **Where.** The owner looks 800 poses each side of a verdict or conflict on its raw path. It also looks where its sightings mostly went to the judge one by one, since no fit has then tested its steps.
2. **Who.** In a fit of that window, steps, sightings and fixes each pull on the poses. If a sensor's pulls over any stretch pass 6.5 sigma, each sensor is loosened in turn until it is quiet.
   A blame stands if the others are then quiet too, and it is at most three times as long as the shortest. Rejected steps and runs of rejected readings are put back first, unless a run of steps stands out from its neighbours by its own values.
   The steady errors that the robot already knows of are unknowns of these fits.
3. **How far.** The window meets the rest of the evidence at up to 32 tags and its two end poses. The belief's information there, less the window's as judged, is what the rest says. Each blame's fit is put to that.
   So tags that peers hold stay tight, and tags that hang on the stretch move with it. The owner's poses cover the gap to each such fit, and its extra variance.
4. **Who else.** The owner publishes the largest moves of those tags in its camera's record. Every belief conditions on them, which carries a turn to the far end of the mine and to peers' poses.
   They join the moves of the conflicts' other sides, so every route treats them alike, and they outlive their owner.

No mean and no verdict changes. Step 2 uses nothing but the log and the verdicts, so its result is kept on the scratch shelf, and a restart finds the same.

## Options

| option | outcome |
| --- | --- |
| a detector for each fault | What there was. Three of them, of about 430 lines, go with this change |
| keep path raw whenever wheels and camera differ by 3% | It also stopped the summing of long wheels |
| cover tags on the owner alone | Robots gave different maps |
| a first draft: compare each blame with the verdicts' fit, both started from the belief, and publish a power of two for each tag | It mended 12 of 13 misses in 170 fleets, but broke 11 tests. A joint query gave a tag 0.002 of the snapshot's sigma, poses after an explained slip were three times too wide, tags beyond the window had nothing, and each solve paid 0.1 to 1.6 s a window |
| publish forces on the tags, as hindsights do | On paper: a slip's forces are 2,500 a metre and must balance. A thousandth left over moves the far map by a quarter of a metre |
| publish a variance for every tag that follows | On paper: each new tag is news, so the whole record is flooded at every solve |
| **the design above** | the table below |

## Fresh seeds

Each fleet was played once in virtual time, and scored with the cover and with none. A fleet misses if any pose, tag or nearby tag is over six sigma off.
Faults that the logs can't show are left out, and so are fleets that took over 20 s of a busy machine.

| fleets | judged | missed: with no cover, and with it | median sigma over 1.5 times wider |
| --- | --- | --- | --- |
| eight passing faults: a hang, a repeat, a slide, a gyro's glitch, a knock, dust, fading wheels, a mirror | 74 | 19, 0 | 1 |
| `small_fleets` of every kind, while the judge's test of a shift was deleted | 33 | 2, 1 | 2 |
| its spins, stuck wheels, late cameras, false measurements and sound fleets, with that test back | 50 | 1, 0 | 0 |

Two in five of the last were too slow to be judged. All three rows are from before the blame between two verdicts was added.

## What each part gains

| without | what happened |
| --- | --- |
| looking where path is untested | 301351 stayed at 6.5 sigma, and two rough cameras' slips at 6.1 and 7.5. None had a verdict |
| the known errors as unknowns | A late camera, which was already covered, was blamed for the whole drive: 9 to 21 times too wide |
| leaving out a run that stands out | Not measured by itself. The first draft lacked it, and the six tests whose slips it left too wide now pass |
| hearing rejected last looks, and going on at a changed pace after them | Three tests of slips beyond the last tag were 8 to 61 sigma off |
| blaming the camera between rejected steps that undo each other | A camera that falls behind pulls only at the two ends, and the search blamed it to the end of the drive, which nothing checks. Five of 14 drives were 8 to 27 sigma off |
| starting the verdicts' fit from the tags on both sides of a rejected run | A step that was repeated through a turn left a false minimum, and 600 times the sigma. The steps' blame also starts from the rejected runs since then |
| dropping from the map a rival that the rest refutes by 100 sigma | A mirrored world fits one robot's log. It made a sound peer 53 times wider, where it is now 2 to 7 |

## Wrong guesses

- **That every search could be linear.** It is quick and has no false minima, and it suits the steps. But the verdicts' fit has followed a mirrored camera, so the camera's blame must start from dead reckoning. Two of ten mirrors missed by 62 and 90 sigma.
- **That the window's information could be taken at the rival's fit.** Where the belief is bent by a radian, the difference then looked like evidence from peers, which held the tags in the wrong place: 595 sigma. It is taken at the verdicts' fit.
- **That nothing is ever more than 10 m from where it is believed.** As a prior on 32 tags it held a map that was 240 m off, at 17 sigma. Only a tag that the rival never sees has it now.
- **That the rest's own pull was needed.** With it the exchange is exact to first order. It mended none of 87 fleets and made two of them three times wider, so it went.
- **That the judge's proposals among lone sightings could go.** Only one test had needed them. But without the refuted stands, small fleet 1044 lost three true surveys and put three tags 12 m off, though covered.
  Without the test of a shift, 9200043 was 15 sigma off: a window has one drive of one robot, and that leap shows only against the whole map. Both stay.
- The samples of the noise at first left out the priors of the unknown errors, so a known gyro bias seemed to pull by 8.8 sigma.
- A doubt in a robot's last word had always been round, so nobody had noticed that it was read in the pose's tangent, or that it never shrank.
- The cover held a method of the answers that hold it. That cycle doubled a robot's memory until the next full collection.

## What the whole suite then found

- A spin beside one tag can pass for that tag's move, with all else quiet: 4.7 and 5.3 sigma. A change of pace did not tell the two apart, since a vehicle may stand while its wheels keep theirs. So if the steps' blame is under 10 m long, its own poses cover it, and no tag does.
- Where a verdict had cut the map in two at a hinge, the rival was joined to both sides at a wrong angle, and tags before the fault were 9 times too wide. Such a hinge is left out of the separator.
  The part that was cut off was still twice too wide. I blamed the doubt of its origin's heading, and publishing only its bends did not help. The rival's fit was still swinging about the hinge after its last iteration, and so was 1.5 m out of shape. Such a fit now ends with damped steps.
  On the way I found that a window's fixes held a rival in place even in a local frame, and took that out.
- The rival of the known errors covered an askew camera a second time, at over four times the sigma. Only a lag gets it now, since nothing else covers what that does to the map.

## Cost

A sound log that can be summed is never searched. In `underfold` with 12 robots for two minutes, none of 174 solves had a window, and looking for one took 0.09 ms a solve.
A search takes 0.1 to 1.5 s for 300 to 1,200 poses in the plane, and took 5.6 s for 1,600 in space, on a busy machine. It is repeated at each solve only while the window's end is the newest pose.
A finding takes about 0.4 kB of scratch file for each pose and rival among ten tags, and at most 3 kB. There is at most one window in 1,600 poses.

A published doubt has at most 32 tags, at 8 numbers each in the plane and 20 in space. A robot keeps its 16 largest. Each costs every belief three or six solves with its factor.

## Left

- A robot with more than 16 faults that each bend the map leaves the smallest uncovered.
- A window has no closures and no tilts, and a fault that is summed with no verdict is never looked for.
- The cover of a pose is independent from pose to pose, so `/v1/relative` within a bent window is as wide as the bend.
- The status does not say that the cover has widened anything.
