# A camera's mount is an unknown of the calibration

**The problem.** A camera that was mounted 1° askew put tags 7 m and 9 sigma off, and at 3° up to 27 sigma. The robots agreed with the batch solution, so the audit had nothing to fault.
The log does show the error: each tag slides aside as the vehicle drives at it. The solve bends the path to fit that, so the error grows with the square of the distance.
Means must stay the batch's, so the mount is covered as [the wheels' scale is](calibration.md), and not solved for.

## The error has two parts

Seen from the camera, every step *slides* aside, which bends the path. And every pose that tags place is the camera's, so it is *turned* from the robot's. A prior then turns the whole map.

| option | why not |
| --- | --- |
| fit one rotation in `convert` | live robots don't pass through it |
| one unknown on the sightings, in every term, piece and conditional | the conditional of a run's first pose is made before the mount is known, and it is the one that the prior pulls on. Every piece would need a slope, so sound robots would pay |
| unknowns in the belief alone | a sum doesn't say whose it is, so no belief can find its bend |
| **the slide is the owner's, and the turn is published** | chosen |

The first three were reasoned, and not built.

- **The slide** is one more error of the steps, in the owner's fits. Terms state its η in the numbers that they already have. No kernel changed.
- **The turn** is in the camera's one record, for each drive, with a sigma for each axis. Every belief takes it as a claim with no rows, so that it reaches the verdicts too. It needs no slopes: it turns all that a factor measures.
- **Doubts.** A roll shows only in turns. And askew odometry gives the same slide with no turn. Both are unknowns of the belief, which priors, surveys and closures settle. The judge loosens each factor along them.
- **Path that no owner can fit,** such as keyframes or a pose graph, gets the belief's own unknowns for both mounts, and for the gyro's roll and pitch. Fleets among tags have none of those.
- **The audit** has an unknown turn of each camera and of each odometry, from its own Jacobians.

## Figures

Fifty drawn fleets of one to three robots, with every camera out by up to 3° on each axis (`test_ellipses_hold_the_truth_over_fifty_drawn_fleets`). The seeds were not tuned on.
Each cell is the share inside its 95% ellipse. The last two rows are from before the rule for [a roll alone](#a-roll-alone).

| | tags | own positions | own rotations | tags from a pose, as a planner has them |
| --- | --- | --- | --- | --- |
| 2D, before | 78.2% | 77.8% | 76.9% | 45.6% |
| 2D | 99.2% | 98.6% | 95.9% | 98.1% |
| 3D | 97.8% | 99.3% | 97.8% | 97.7% |

With sound sensors, 12 robots of `underfold` have 1.0505 times the batch's sigma, before and after. Their fits, terms and beliefs' calibration took 11.0 and 11.2% of the CPU, for 10.8 and 10.3%, in two alternate runs on a busy machine.
A sound robot's pieces, terms and conditionals have the columns that they had.

**What it floods.** A mount is 6 bytes in the camera's record, or 11 in 3D, and that record is replaced. That happens when a sigma has shrunk by a fifth, which ends after the first 160 s among tags, or when the fits contradict it by 4.5 sigma.
The record keeps eight mounts at most, which are 63 bytes. An askew robot's raw pieces have one or three more slopes, and those of its last 3,200 poses are issued once more when it finds the mount.

## What each step gained

| step | case | before | after |
| --- | --- | --- | --- |
| own poses cover the turn, as one error with their tags' move | a planner's tags in 24 fleets in 3D | 52% | 93% |
| sums with tilts get a lean among the doubts | a lone robot with a roll of 2° and an inclinometer | 6.0 sigma | 2.7 |
| the search for moved tags knows the mount | three fleets | a false dispute each | none |
| raw pieces are issued again with their slopes | two robots with narrow cameras that look seldom | a conflict of true priors, at 20 times the batch's sigma | none, at 2.9 |
| the turn is first order wherever the model is linear | a lone robot at 2.5° | a move 47% too large | 35% |
| a pool may have changed at more than one break | three drives at 2.5°, 0 and −2° | −0.9° for the third | −1.9° |

## A roll alone

On a straight drive, a rolled camera gives the log of a true one among other tags. That is a [limit](limits.md). But peers' priors and surveys can show it, and then a true prior was rejected and a planner's tags were 15 sigma off.
So if a rejected prior would pass with a roll, each robot whose fits don't bound its roll publishes a mount of no turn, with its sigmas. Two such fleets then kept all their priors, within 3 sigma.
At first only the robots that saw the rejection did so. The first to speak brought the prior back, and the others stayed 15 sigma off.

## A roll that only surveys show

That rule needed a rejected prior, on a pose in the mine's frame. We drove straight with rolls of 0.7 to 3° and one to three surveys, beside an oracle that frees the prior's roll. It saw 7 of 16, and the robot found one of those.

| what the roll did | a planner's tags, before | the rule now | after |
| --- | --- | --- | --- |
| strained the prior, and all passed (3 drives) | 6 to 17 sigma | the oracle's own test, from the belief: one solve with its factor | 2.2 to 3.6 |
| cost the prior, and two surveys in line placed nothing | 17 sigma | in a conflict of priors or surveys, a belief with the roll in doubt is tried | 1.5 |
| cost a survey (2 drives) | covered, at 400 times the batch's sigma | the same | 2.3, at 1.5 to 1.8 times |

Only a robot in 3D whose own fits leave its roll open does either. The nine that the oracle misses are 4 to 10 sigma off, and so is drawn fleet 1046, whose roll of 3° shows by 1.8 sigma.

## A slight mount

With a narrow camera that looks seldom, we took half a degree for a mount that went unseen. Mostly the oracle misses that too. But at 0.9 to 1° it saw 49 of 81, and the robot took 40 of those for a gyro's bias.
The map was covered, since the two bend it alike, but headings were up to 5.8 sigma off. The estimate always has the wheels' scale and the gyro's bias, and a mount had to pay its whole price on top of those.
It is now taken if it is likelier than not, with or without them. The worst that we played is then 4.6 sigma, and 52 of the 81 find their mount, for 10.

A first span among sparse tags then gave one robot of a test a mount of 1.8 sigma, which stayed, and made error bars 1.5 times their need. So a mount is now withdrawn once the fits are 220 times likelier without it.
Of 300 robots with drawn errors of wheels and gyro, 100 of them from `deep`, none ever shows a mount. Taking it from a chance of a quarter gained little: 64 found for 56, before the gate was raised, and a worst of under 4.

## Means that were 26 mm off

We had blamed the sums, which have no higher orders. But the error was one rigid turn of 0.4 mrad, and it went away with either robot's prior.
Two priors that differ by the mounts pull their pins 8 and 14 sigma from the tags, and a conditional is linear in where the pin *sees* its tags. Those swing on arcs, and its gains take the second order for a change of shape.

| two robots, 25 s | mm from the batch | what it costs |
| --- | --- | --- |
| as it was | 10.6 | |
| all path raw | 0.1 | a sound peer has summed before it knows |
| the owner linearises again where the belief has the pin | 0.2 | a record and a second solve after the stop, and nothing for a dead owner |
| the same, half way there | 4.1 | we had expected this to be the best, as a secant |
| each holder gives the conditional a cubic, from its geometry alone | 0.8 | 9 kB or more for each pin, strained or not |
| **each holder takes one step for that second order, if a conditional is strained** | 1.2 | one comparison in an ordinary solve |

Three other ways to take out the pin's motion gave 1.3 to 2.1 mm as a cubic. The whole shift went from 26 mm to 2.8.

## Wrong guesses

- **That a sum with tilts needs nothing.** With a roll, its tags lean against the inclinometer's up. Without that lean the model expected strain, saw none, and was sure that there was no roll.
- **That a finite turn is the better column.** Its second order is a stretch of 0.1%, which stiff factors took for evidence.
- **That pieces from before the mount was found hardly matter.** A narrow camera's mount first looks like a gyro's bias. The later estimate took that bias back from pieces that could not take the mount.
- **That one more unknown costs a sound camera nothing.** A fit is dropped if a moved tag explains more than the errors do, and the mount's freedom was charged to those. A gyro's bias of 5.7 sigma then went uncovered, 10.5 sigma off. The mount is now charged only where it pays.
- **Publishing again only when a sigma has halved.** The status stayed at 0.9° for 1.5°.

## Real logs

The steps of COSMO-Bench slide sideways by six sigma. In a central fit, askew odometry explains that as well as a constant offset on every axis does: a χ² of 98 for 95 on one log, and 79 for 79 on another.
It needs no slopes from the owner, so the belief has that, and finds a yaw of 0.0063 rad where the central fit finds 0.0061. It hardly changes the coverage, since the wheels' scale was most of the steady error.

One log kept a closure that was 45 m off, and poses were 39 sigma off. The plain judge had rejected it. A rival that took the steps' jitter for noise brought it back at a χ² of 95, under the allowance for long tails, and so won.
Now a calibration brings back only the closures that then pass the plain gate. We did not list every closure beyond the gate as a conflict, since true ones reach 93 in `kitti_05` and 86 here.

| log | before: covered, worst sigma | after | the oracle |
| --- | --- | --- | --- |
| `kth_r3_00` proradio | 98%, 3.1 | 98%, 3.1 | 99 to 100% |
| `kth_r3_00` wifi | 89%, 39 | 67%, 4.1 | 83 to 88% |
| `kth_r3_01` wifi | 98%, 2.9, with a false closure | 95%, 3.7 | 91 to 94% |
| `ntu_r3_02` proradio | 79%, 4.5 | 79%, 4.5 | 75 to 76% |
| `ntu_r3_02` wifi | 93%, 3.5 | 93%, 3.5 | 87 to 89% |

The oracle has all the data and the labels of the false closures, and covers its posterior of each of ten sets of steady errors. So on four logs the rest is a limit. The second row fell because the false rival had also doubled every sigma.
It seemed to be under the oracle, and [is not](#the-log-that-seemed-under-the-oracle). Freeing every axis once one is off gave 71%, and nothing elsewhere, so it was left out. A sandwich of residuals gave the oracle only 52 to 93%.

### The log that seemed under the oracle

The oracle had two advantages that no robot can have. It was told the labels, and it dropped the correlations that the log states, so its means were not the batch's. The robots hold 67%.

| the oracle, with an offset on every axis | with the labels | with the robots' verdicts |
| --- | --- | --- |
| each axis by itself, as at first | 80% | 66% |
| the noise as it is stated | 43% | 40% |

The robots keep one false closure and reject one true one. That false one has a χ² of 18 to 22 against all the rest, or 2.8 to 3.2 sigma, and at least eight true closures fit worse. So no test finds it.
We had suspected the model of the steps' errors. But a scale and a mount give the oracle within four points of what constant offsets do, on the robots' verdicts.

## Still open

- Between robots with different mounts, true closures can fail their gate, and true tilts can disagree with the sums. They are rejected: tilts in 11 of the 50 fleets in 3D, and closures in 4 of all 100. Those fleets are within 2 mm of their evidence's batch, and cover the truth.
- The audit called the error bars inflated in 4 of 50 fleets in 2D. Three are short drives of a lone robot, at 1.7 to 1.9 times its need. It takes a tag's turn from the nearest pose, which the mount has turned back, and that may be why.
- A mount or a roll that an oracle shows by under 4.4 sigma is not covered, which is [a limit](limits.md). A planner's tags were then up to 10 sigma off.
- A robot has one mount, and its place on the vehicle is taken as stated.
