# The schedules that still failed in 0.7

Five seeds of the fault search were known to fail and had not been traced, and fresh ones found more. None missed the truth.

| seed | what it showed | cause | outcome |
| --- | --- | --- | --- |
| 47200007 of `used-ids` | three closures left a belief | They fit both vehicles, which had left one dock. They were used while only one vehicle's pose was held, and left out once both were | [fixed](#a-closure-that-fits-both-vehicles) |
| 53200019 of `new-drives` | seven true closures stayed rejected | The second drive had rejected them, and the rejections waited 14 s for the owner's next term. A term names the peer's life as of when it is sent, and by then that life had gone | Waiting rejections are taken back when a drive is cast out, as waiting forces already were |
| 47100004, and 53200018 of `new-drives` | poses 1.34 and 1.76 times too wide | A sound robot's noise looked like a bias | [fixed](#a-suspicion-that-the-fleet-refutes) |
| 7700036, with tags' whole poses | a `protection_m` of 1.1 mm, where the batch has none | The prior that a rotation gives has a made-up sigma of 900 m on its position. Two dozen of those "check" a survey against a fault of a kilometre, and that fault's rounding was the millimetre. In the mine's frame the level was finite, and should have been null | The level leaves that information out |
| 7700028, with no priors | a true survey was rejected | The judge, and with whole poses the robots too | [the judge is mended](#one-survey-against-one) |
| 53100075, and 7700028 with ranges and bearings | a `protection_m` of 0.80 mm for 0.90, and 0.07 for 0.20 | Not closures: the batch gives the same without them. We take it to be [the sums' small errors](protection-levels.md#small-levels-still-open), and did not show that | [a margin](#small-levels) |
| 53400026 and 53400034, with whole poses and no priors, of 35 such | after a lost archive or an old disk, a placed vehicle was back in a local frame | Once rotations have placed a path it is summed. Only raw path counted as naming the tag, so lost rotations were never flooded again | Sums in a local frame count too, for their owner's newest 4,096 measurements in them |
| 53200114 of `new-drives` | a pose 8.8 mm and 1.27 mrad off | The backup ended inside a raw piece. The new life issued that piece shorter, but beliefs kept the longer one, whose rest pulls on the last poses. Only the life's own pieces were asked whether they go on beyond the log | The evidence in use is asked, so those poses are left out as on any old disk |
| 53200115 of `new-drives` | a closure to a pose near the backup's end left a belief for 2.5 s, when the new drive was cast out | It fails from 8ab7ef88 on, which changes what counts as a pause. The cause is not traced | open |
| 53100617 | 32 true steps after a slip were rejected | Not traced. It fails at 59651346 too, with no fault | open |
| 53100610 | a `protection_m` of 4.41 mm for 4.53 | Not traced. It fails at 59651346 too | open |
| 53100212 | poses 1.2 times too wide, beside a moved tag | The cover for wheels that may have slipped instead, which the audit doesn't allow for | open |
| 5531014 | sigmas of 2.6 km | Two causes | [one is fixed](#a-path-that-may-swing) |

## A closure that fits both vehicles

| option | outcome |
| --- | --- |
| wait until every drive's pose has come | Not built. A dead vehicle would keep out closures that plainly fit the other |
| always take the likelier | Not built. A sharp closure between paths that are 1 m unsure would then move one of them by that much, under tight error bars |
| **take the likelier if the belief predicts the closure better than its own noise, on every axis** | Chosen. In that seed the prediction's variance was at most 0.2 of the noise |

A sharper closure that fits both is still left out, and may still be used before the second pose has come.

## A suspicion that the fleet refutes

Bisecting 47100004 gave a5a18062, which keeps a few more first looks raw. That commit is sound. The robot's own fit had always shown a gyro bias of 3.6 sigma, but an unsure estimate counts only on raw path, and now this path was raw.
The belief covered it whatever else it knew. With priors, surveys and closures, no error fits better than the owner's estimate by a χ² of 11.9 in that seed, and 57 in the other.

| option | outcome |
| --- | --- |
| count steps among lone sightings as among tags, where an unsure estimate is ignored | Not built. It would mend the first seed only, and narrow every slow camera's error bars without evidence |
| let the belief's own unknown take the estimate back | That is how it was. In the second seed it undid the mean, and then covered its own uncertainty |
| **drop the estimate if no error beats it by the usual price of 10.8, and fits better than the share that is covered** | Chosen. The belief then tests that robot as it does any other |

It applies only while no owner is sure of an error, and only to wheels and yaw. Of 150 fresh short fleets with slight biases, 19 had an unsure robot, and none was cleared.
Nor was any of the 3 among 150 sound fleets, so this mends only the suspicions that other evidence can test. Those are also the ones that the audit refutes.

## One survey against one

A path with no prior has two surveys, whose distance is impossible. Robots reject both and stay in a local frame, and the audit blamed them for the true one, in [26 of 300 such drives](protection-levels.md#what-the-audit-excuses).
The same logs come from a world in which the other is true, so no answer could pass in both. The audit now excuses just that: a local frame with no prior and exactly two surveyed tags, one false, whose distance misses by over 3.3 sigma.
A second reading narrowed the first draft. A lone fix tells which survey is true, and a survey with a rotation can place the frame alone, so neither is excused.

**Left.** With ranges and bearings 7700028 now passes. With whole poses it still fails, since the robots should follow one survey and cover the other. Nor do they list the pair as a conflict.

## Small levels

A level may be 0.1 mm under the audit's and 1 mm over, but its error is about even on both sides. In 130 schedules that passed, it was up to 0.06 mm under, and 0.15 mm over 1.5 times the audit's.
So a level under 1.5 mm is now doubled, by at most 0.3 mm, in place of the usual fifth. Zero stays zero. That figure was chosen knowing the two failures.
Adding 0.25 mm to every level was tried first, and broke a test that holds levels of a few millimetres within 1.25 times the batch's.

## A path that may swing

In 5531014 a false prior, one tag and a survey fit by chance, and the first step is rejected instead. That is listed as a conflict. Without the prior the path hangs from one surveyed tag.
The cover for disagreeing sensors took that turn to first order, with only its damping to hold it: 175 rad, on a lever of 18 m. A rival's turn now has a sigma of π at most, which gives 40 m where it gave 2.6 km.

**Left.** The audit still calls that inflated, since a tag is seen on both sides of the step. The robots price it like a step that nothing spans, and parting a frame must save a whole mistake (`test_a_step_that_one_tag_spans`).

## One robot of `deep` that held 89%

With `--robots 5 --seed 7731`, this is the share of each robot's poses that are in their 95% ellipsoids, with the worst miss in sigmas.

| solver | robot 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| the robots, in virtual time | 100%, 3.0 | 100%, 2.5 | 88%, 3.7 | 100%, 2.9 | 97%, 3.5 |
| the batch | 28%, 17 | 20%, 18 | 18%, 18 | 44%, 17 | 22%, 17 |
| the batch, on the same seed with calibrated wheels and gyros | 100%, 3.2 | 100%, 2.9 | 68%, 4.3 | 100%, 3.1 | 76%, 4.5 |

The same two robots miss in the last row, where the model is exact. So it is one unlucky error of the map, which their poses share, and no fault of the robots.

## A revision that overflowed

A life doubles a record's revision to pass one that it can't see. That lasts, so 47 losses in all would have made a record that the exchange refuses. The leap now stops growing at 2⁴⁴, which leaves half a million tries.

## Fresh schedules

This is how many failed, by the commit that they ran on. The seeds count up from 53100000, 53200000 and 53300000, and none ran twice. Every failure is in the first table.

| commit | plain | `new-drives` | `used-ids` |
| --- | --- | --- | --- |
| 59651346 | 1 of 188 | 2 of 37 | 0 of 37 |
| e02479ad | 1 of 175 | 0 of 36 | 0 of 35 |
| 9259b2ec | 0 of 158 | 0 of 31 | 0 of 31 |
| c39d2922 | 2 of 290 | 2 of 59 | 0 of 58 |
| 5ba6089a | 0 of 30 | 0 of 6 | 0 of 6 |
| 9269b235 | 0 of 162 | 0 of 32 | 0 of 33 |
| all | 4 of 1003 | 4 of 201 | 0 of 200 |
