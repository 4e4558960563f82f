# Tilts

## The problem

Tags barely hold a tunnel's twist. In `levels`, 50 to 57% of the stiffness that closures' terms left out was in roll and
20 to 28% in pitch, so 99 to 100% of closures were promoted: 4,200 raw records a robot-hour, against 20 in the plane.
Every real vehicle knows its roll and pitch. But a term is stated in lengths and angles, and those don't know the vertical.

Before anything was built, the ideas were tried one by one in a linear model of a `levels` shift, with no rounding and no
faults. These are the worst errors in mm, over four or five seeds.

| idea | error | verdict |
| --- | --- | --- |
| closures as forces alone | 2.4 to 24.4 | fails |
| the same, with tilts (10 mrad, once a second) in the path's terms | 0.6 to 2.4 | built |
| a force that is revised after 60 s, or a closure that is raw for 60 s | 0.3 to 6.1 | needs a living owner |
| a closure as a plain factor on its tags | 1.1 to 126 | fails, and is too tight (0.927) |
| a factor given its owner's earlier closures | 0.7 to 4.7 | in the engine, a tenth of the records, but 4 shifts of 10 missed 1 cm |

Posting tilts as priors that are loose on the other axes failed in the engine. All 776 closures were still promoted, and each
reading became a pin, so there were 15% more records.

## Up is one more landmark

Everything in the engine relies on a piece's cost being the same after any rigid motion. That still holds if the direction
up moves with the piece. So up is an unknown: a landmark that is infinitely far overhead, which a tilt sights.

- **In a chain** it has three columns, and a row that holds its length. Two would do. With three, a tilt is a sighting's rows,
  no kernel changes, and a change of frame turns it as it turns a point. The price is a seventh more numbers in a raw piece's cubic term.
- **In a term** it is two more rows: the pitch of an edge, and the roll about it. They are an angle and a torsion that name
  their first tag again as their last, so the wire, the adding of tables and older folders are all unchanged.
- **In the map** it is z in the mine's frame. A local frame has its origin's axes, so it solves for its own up, on a spare node.
  If two surveys or two hinges give that frame a pose with the mine's axes, that pose serves, so their heights constrain it as in the batch.
- **Screening never sees tilts.** They are added after the steps and sightings have passed, at the price of one more fit. Path without
  tilts, and so every flat mine, takes the code that it took before.

Options that were reasoned through and not built:

| option | why not |
| --- | --- |
| rows that are the rise of an edge | three tags on one wall have no rise that changes with roll |
| a pitch and a roll for every edge | it keeps Λ banded, but a piece of five tags would have 153 entries, against 66 now and 45 without tilts |
| a made-up tag a fixed way above a real one | each piece would pick another, and the trees would lead through them |
| solving local frames in level axes | every covariance would have to be carried back to the origin's |
| leaving vertical rows out in a local frame | that fixes them at their nominal values, which is too tight and fails true measurements |

Two rows make Λ dense along a piece. So a sum with them gives its surroundings from its whole body, and not from the nearest rows.

## What each step gained

| step | before | after |
| --- | --- | --- |
| a closure passes its torque on to up, with tilts on half the robots (three seeds, closures forced to stay terms) | 3.6, 2.0 and 4.4 mm | 2.3, 1.6 and 2.7 mm |
| the same with tilts on all, where the two ends' torques cancel | 1.7 and 3.6 mm | 2.0 and 3.7 mm |
| a robot's last word follows up as well as its tags (3 mrad tilts) | 1.7 mrad | under 1 |
| a pin's window reaches three tags, though two and sharp tilts hold it | the robot's prior was left out | exact |

A piece with tilts is a little less linear. Its median error in the trial of `kinks.py`, as a share of what is allowed, is 0.16
without tilts and 0.20 with them at 1 m/s, and 0.29 and 0.42 at 3 m/s. With 2 mrad five times a second it is 0.23 and 0.77, and
then a quarter of first passes at 3 m/s stay raw.

## What stays raw in `levels`

Each shift is 8 robots for 4 minutes, of which one dies and two end cut off. One tilt in twenty is false. Records are those held at
the end, over the robot-hours planned. No shift broke promise 3 or 4.

| seeds | promotion | tilts | records a robot-hour | worst mm | worst mrad |
| --- | --- | --- | --- | --- | --- |
| 8101 to 8103 | by each end's stake | no | 2,250 | 1.9 | 0.04 |
| 8101 to 8103 | by each end's stake | yes | 2,230 | 0.5 | 0.03 |
| 9001 to 9006 | by what a term leaves out | no | 1,580 | 6.4 | 0.17 |
| 9001 to 9006 | by what a term leaves out | yes | 570 | 3.4 | 0.21 |
| 9001 to 9012 | by what a term leaves out | yes | 470 | 3.4 | 0.39 |

So tilts by themselves saved no record: the older rule weighed each end alone, and promoted nearly every closure in space whatever held
the twist. With both changes, a shift takes 15% less CPU and 25% fewer bytes than with no tilts. These shifts are all on new ground.

    python benchmarks/raw_records.py --mines levels --seeds 9001..9012 --apart --set rates.tilts_per_s=1 --set outliers.tilts=0.05

This audits all five promises on the whole scenario, for 100 seeds each way. A run takes about 12 minutes of a core, so only six seeds were run, at 093c4879. All 12 runs held, within 6.5 mm and with sigmas of at least 1.038 of the batch's.

    driftmap sweep levels --grid rates.tilts_per_s=0,1 --first 9101 --seeds 100

## Judging tilts

The owner tests each tilt against up to 64 others, carried along by the gyro. Runs are tested together, which finds braking of five sigmas
that no single tilt shows. An inclinometer that is askew from the start agrees with itself, so it is also tested against the
robot's prior and the sums. That is one against one: the prior may be the false one. So the tilts then go raw, and every belief
tests them against the map that it finds without them. The owner's own belief, or the sums, end the doubt.

Wrong guesses, in the order met:

- **A belief that accepts one doubtful tilt clears the inclinometer.** Far from the prior the map is loose enough to accept an offset of
  40 mrad, and a true survey was then rejected. Now an offset that has once shown must be seen to have gone.
- **The noise can be read from the median difference of neighbours.** With 4 false tilts among 12 that gave six times the variance, and a false
  one got into a piece. It goes by the nearest quarter now, less what chance allows.
- **In doubt, send only the tilts that agree with most.** A vehicle that brakes for most of its first seconds lost its good ones.
- **The newest doubtful tilt speaks for all.** One burst at the wrong moment cost 74 good tilts of 735.
- **16 doubtful tilts a piece are enough.** With a false prior and 5 tilts a second, 57 good ones of 436 were lost. A robot's first 96 are all sent.
- **Every new inclinometer could start in doubt,** which would need no test against the prior. It was not built: 400 robots would make thousands of pins.

## The audit

It keeps every part in the mine's axes, so a part with tilts is free only to shift and yaw, and [two hinges hold it](bugs/bug-tilts-tie-no-frame.md).
Its first guess stands each such part upright. Its tilt is written from the Euler angles' rates, and is checked against GTSAM.

Odometry that states a sigma of 100 for height, roll and pitch was a separate trouble. A pose with no sighting may then face any way, and
there is no one minimum: the descent took 1,650 linearisations and ended with a step of 10⁵. Tilts at every fifth pose don't help; at every pose,
it converges in 79. Now it stops at the third step that would turn such a pose right round, and the verdict says why it can't tell. The audit of 2,500
measurements went from over a minute to 2 s.

## Near the vertical

At a pitch of 1.55, means were up to 0.5 m from the batch, and at π/2 the audit often had no solution. Roll's slope is 1 / cos(pitch), so there a turn of 2 mrad changes a tilt's weight by a fifth.
No term can follow that, and at the pole the cost has no minimum. Those are two troubles, and our first mend took them for one.

| option | result |
| --- | --- |
| compare every tilt as a direction | not built: it would change the stated residual for every vehicle |
| compare a reading within 5.7° of the vertical as a direction | within 0.8 mm in all 60 drives, but at a pitch of 1.44 one sigma was 0.972 of the batch's |
| the same within 11.5° | 54 drives were within 0.3 mm of an audit that did the same, but 11 to 29 mm from the solution over the stated residual |
| the same within 2.3° | means are within 2.1 mm, but at pitches of 1.45 to 1.52 sigmas fall to 0.86 of the batch's. Factors fail their trials and are halved, so 60 tilts make up to 110 raw records |
| **state each tilt within 11.5° singly, and compare it as a direction only within four sigmas of the vertical** | chosen: 14 drives from 1.33 to π/2 are within 0.4 mm, with sigmas of 1.03 or more. So are ten with sharp, rough, late or dense tilts |

The choice goes by the reading and never by the state, so each cost is smooth. Roll's sigma counts as it does at the cone's rim, so weights are continuous there.
A single tilt is linearised afresh by every belief, so its weight is right. We had turned that down for its pins, but most steep path was raw already: 60 tilts now make 63 records, against up to 38.
Sharp tilts used to be summed there, and no longer are. Inside the cone an inclinometer must give both angles.

The small cone can't go. In polar coordinates (ρ, φ) about the vertical, a tilt costs (φ − φₘ)² / σ² + (ρ − ρₘ)² / σ². If its neighbours hold the pose on the far side, the cost falls all the way to ρ = 0 along φₘ,
where roll is undefined, so there is no batch solution to be near. A reading within four sigmas may well be of such a pose.

## An offset that only surveys show

On a straight drive with no prior, an askew inclinometer agrees with itself. At 8 mrad the surveys' strain passed for drift, and every sigma grew 3.8 times. At 15 all four true surveys were rejected.
An offset has up leaning to one side of the robot, but a sum doesn't say which way its robots faced.

| option | verdict |
| --- | --- |
| two more columns in every row, with its slope for the offset | not built: every fleet with tilts pays the bytes, and robots with different offsets still add up to one slope |
| try the lean on rejected surveys alone | failed: surveys that don't fit a level frame are seldom rejected at first. They stay in, each on a copy of its tag, and the frame stays local |
| **a lean in the belief, which is the same everywhere or varies across the map, tried on every survey that places nothing** | chosen |

Only heights are compared, so a local frame needs no yaw. The lean must show without any one survey, so that one false height isn't taken for it. It costs 18 more solves with the factor that the belief has already.
With 8, 15 and 28 mrad, no survey is rejected, the truth is within 3.1 sigma, and sigmas are 1.15 to 1.55 times the batch's, which the audit finds to be needed. A survey 1 m too high is still rejected, with or without an offset.
All these drives were straight, so the part that varies has not been measured by itself.

## Still open

- The lean's waves are as long as the map, so one robot's offset in a corner of a large mine is only partly covered. Rejected priors and closures are no witnesses.
- A roll offset of 15 mrad that only one survey showed, across the tunnel, cost that survey. A pose was 5.1 sigma off.
- Doubtful tilts have no vote between a prior and a survey.
- An inclinometer that measures one axis is exact, but keeps its path raw.
- A stand-in conditional, made for another life's pin, takes up from its own path alone.
- Sharp tilts hold tags in a line, or two tags, rigidly. Such path is exact, but stays raw.

## The term in short

A term of path with tilts has two more rows: the pitch and the roll of three of its tags. In the mine's frame up is z, and each local frame solves for its own.
