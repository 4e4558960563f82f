# Tag sizes, late cameras, askew inclinometers and jitter

[The first calibration](calibration.md) covered what a robot's last minutes among tags show. Five kinds of error were left, by up to 100 sigma.
For each, the question was which part the inputs decide. That part is now covered, with the exceptions at the end. The rest is in [limits](limits.md), and the status says how large each error may still be.

## One robot's tag size, in a sum

Its log shows only that camera and wheels disagree, and its terms blame the wheels. After adding, a sum has no residual left to say otherwise.

| option | why not |
| --- | --- |
| always cover both blames | wrong wheels are far commoner, and their error bars would be about three times too wide |
| two more columns in every row, for a test in the belief | it would subtract numbers of 400 that are rounded by 5%, and every fleet pays the bytes |
| every biased robot floods some of its gaps between tags | about 1 to 4 kbit/s in `deep`, by estimate, for a rare fault |
| name it and reject its sightings, as from 4% on raw path | its sums would have to be voided, and its path stay raw |
| **the owner compares its gaps with its belief, and publishes one number** | chosen: a fleet without the fault sends nothing |

A row already says how much of it is from robots that are sure of an error. If there is one such robot, that is its share. Otherwise the sum's account gives its share of the whole, and eight more columns cover how that may vary.
With three robots on one stretch, 2% went from 17 sigma to 1.2. Of 24 generated shifts with +2% or −3%, 15 named the robot, and were within 3.7 sigma, at 0.8 to 2.2 times the audit's need.
Eight, in the larger mine, named nobody and were 33 to 83 sigma off. The audit's own estimate asked for no more there, so they count as the lone robot's limit. One was 5.9 sigma off, and one also named a sound peer, by 0.6%.
Twelve crowded shifts with biased wheels named nobody.

- **Wrong guess: leave disputed tags out.** From 2% on they all are. One gap a fit then missed −8%, so short ones between disputed tags count too. Comparing with both places of such tags blamed a peer with wrong wheels in three shifts of six.
- **Revising the number both ways** uncovered the earlier path after a repair, by 21 sigma. It now only grows.
- **The old test of robots that meet late** settled at 36 s, and its links came up at 60 s. So it tested a lone robot. It now waits for the meeting.

**A sound camera was blamed** in `deep` (20 vehicles, 200 s, seed 83105), and two robots' poses had 1.54 times the need. The truth was 2 cm off where they covered 29, so the audit was right.
The three vehicles of that level repeat it in 45 s of CPU, where the whole shift takes 37 minutes. We suspected a term that lacked its bias. But one robot had published a stretch on the strength of one gap, which was 71 mm or 6 sigma too long.
That fit began in an untagged tunnel, so taking out the gyro's bias turned its tags about the first pose. The turn was made to first order, which lengthens every gap by θ² / 2. The false stretch then shrank the map, and a second robot blamed its camera too.
A gap now takes only the part of the move that is along it. The three robots' poses go from 1.46 to 1.54 times the batch's sigma, to 1.13 to 1.15. The whole shift was not run again.

## Odometry that understates its noise

Tags show that slowly: 8 of 18 drives of 70 m were 8 to 15 sigma off. We had taken that for a limit. But the steps themselves differ from each other by ten times their sigma, on every axis alike, and no vehicle shakes so.
That jitter now gives the variance, unless the tags rule it out. All 18 are within 2.3 sigma, and the estimate is good to about a tenth, where it went in steps of √3.
We were wrong that no vehicle shakes so: on a rough floor, 11 of 40 sound drives were widened. But shaking doesn't add up, so jitter must now show over seven steps too. Then none of the 40 is widened, and the 18 are within 2.7 sigma.
Tight manoeuvres at a low pose rate also passed for twice the variance (search seed 9511252). So every axis must now show it, and one must add up no faster than noise. In that seed a stretch with negative information also ran away, to 136 times the batch's sigma; such directions are now dropped.
Jitter is never an upper bound, since real odometry often states a sideways step of exactly nil.

The audit had allowed such a robot to widen its sightings too, and to count the same noise again as drift. It now allows only what the steps need. Against that need, for a tenth of the noise over 300 m:

| step | tags | poses | tags, for a thirtieth |
| --- | --- | --- | --- |
| a term states the steps' own part of each row's variance, with Λ's correlations | 1.48 | 1.15 | 3.25 |
| rows move by themselves, so that η has the correlations of Λ D⁻¹ Λ | 1.11 | 1.12 | 2.12 |
| raw pieces send a root of the steps' part, and poses take its exact slope | 0.97 | 0.92 | 1.20 |

A margin of a tenth was then added, for the samples' error. On four drives of 70 m the widest answer that the audit passes fell from 13.1 to 16.2 times the batch's sigma, to 9.7 to 12.1.
With a margin of 0.15, 45 fresh drives covered 96.7 to 99.8% in their four settings. Those without a conflict were at 1.06 to 1.73 times the need, so short ones can still miss 1.5.

## A rough floor

If every true step is jolted, sound odometry jitters as understated odometry does. The tags had to rule that noise out by a χ² of 10.8, and often seemed not to.
Such vehicles were widened 1.2 to 2.6 times. Printing each fit's gains showed that the evidence was there, and that we weren't reading it.

| change | what it gains by itself |
| --- | --- |
| the likelihood is worked out at the jitter's variance, where it had been extrapolated from the first fall | a jolt of 3 sigmas is ruled out by 25 to 63, against 4 to 34 |
| a robot's own priors may rule noise out, by the steps from each to the next | with 5 m of tags and 15 priors, by 5 to 40, against 0 to 4 |
| jitter of variance v counts as noise unless it is v² times less likely, or 220 times as before if that is fewer | jolts of 1.5 sigmas, which tags rule out by only 2 to 18, need only about 5 |
| a noisy robot's poses cover only the errors that it is sure of, as any other's do. The others were that same noise, counted again | the two worst short drives go from 1.61 times the need to 1.53 and 1.51 |
| 128 samples with no margin, in place of 48 with a tenth | those go to 1.44 and 1.43 |

**What failed:** the mean of both variances by their likelihood, which needs no threshold. At even odds three of ten understated drives had 0.6 of the need, and at three to one another was 6.8 sigma off.
We then took odds of v, which passed the drives that we had tuned on. On a fresh seed it left two of 20 understated drives 5.7 and 8.5 sigma off, which the old rule had covered.
Dropping the jitter rule was not tried again, since 8 of 18 drives had then been 8 to 15 sigma off.

**What is left of the width.** Stiff odometry hangs a pose from tags up to 40 m away. The same steps placed those tags, so the two errors largely cancel, but we add their variances.
Beside surveys one axis can have 3.4 times its need. The cross term is (v − 1) K̇ Σ Kᵀ, with K̇ the slope of the pose's gains for the steps' variance. It was not built: it doubles every
stored gain, and is subtracted from sampled figures, so it could leave an error bar too tight.

## The rest

**A late camera** was forgotten 3,200 steps after the stop that showed it, and earlier poses were not covered. The lag now goes into the same record, and counts for all that robot's poses until the log rules it out.

**An inclinometer's offset** is two more errors in the owner's fit, shown by turns or by the prior that opens a run. With one tilt a second that takes about 20 mrad, and then the worst miss was 4.5 sigma. One drive with 10 mrad was 8.8 sigma off, within its stated bound.

**Sound sensors in a straight tunnel** had 2.26 times the batch's sigma. We suspected an owner that was sure too early. In fact the belief had inferred a stretch of 0.3% from a four-sigma draw.
If no owner has seen camera and wheels disagree, a stretch needs both to be wrong alike, so it now costs two errors.

**An owner's own error** made a conflict in `deep` (8 vehicles, seed 72), and error bars three times too wide. One robot's gyro estimate was 2.5 sigmas off, and taking it out strained a loop.
The belief found the right value, but distrusted it as it does whatever it infers. A change within the owner's stated doubt is now believed, which gives 1.12 times the need.

**The cost** is about 1% of the CPU in `underfold` and 2% in `deep`, as the share of the owners' fits. Sums have the same bytes, and raw records in `deep` 0.7% more.

## Coverage afterwards

`python benchmarks/calibration.py --first 5000` at f539783 gave these, for 20 seeds that were not tuned on. The sound and fleet rows were run in 2D only.

| mine | drawn: covered, and the most over the need | fleet | sound: sigma over the batch's |
| --- | --- | --- | --- |
| 2D, tags 8 m apart | 98.3%, 1.19 | 97.9%, 1.19 | 1.05 |
| 2D, tags 25 m apart | 97.5%, 1.17 | 99.0%, 1.18 | 1.05 |
| 3D, tags 8 m apart | 99.2%, 1.20 | | |
| 3D, tags 25 m apart | 98.2%, 1.20 | | |

## Why `off_scale.py` and `debiasing.py` stay

Each was switched off. Without the first, six tests fail: at 25% and more the owner's own fit shows nothing, and such sightings must go before any solve.
Without the second, three fail, in which true surveys lose to biased odometry. It is how the judge uses the calibration, and its one estimate of its own is a stretch between surveys that are all rejected.

## Still open

- An offset that only surveys show is [tried as a lean](tilts.md#an-offset-that-only-surveys-show). Path that was summed before an offset showed is covered only as far as anchors show it there.
- A late camera that only surveys, closures or peers show is not found, nor is a robot whose camera and wheels are off alike.
- Surveys, closures and peers' tags can't rule jitter out. After a short drive that understates its noise, a pose beside its only prior can still have 1.6 times the need: 4 of 10 such fresh rides failed the audit, against 8 before.
- Understated odometry can still pass for false steps. Six of 27 generated shifts then had conflicts or disputes, and 4 to 400 times the need.
- Where a tag size of 2 to 3% strains promoted closures, means can miss 1 cm: in 5 of 12 crowded shifts, and by 45 mm in the one that was measured. That one is the same if the robot publishes nothing.
- A tag size that is 12 to 14% off, on a robot that drove alone, is found neither by its own fits nor by its peers. After they met, means were 8 to 66 cm from the batch. Errors of −8%, 10% and 25% were right.
