# One tag places a vehicle: a design that is not built

**The problem.** A detector gives a tag's whole pose, and a sighting may only give its position. So a vehicle needs two surveyed tags in the plane, and three in space, and one drove 44 m past surveyed tags before it knew its place.
`"model":"pose"` is to let one tag do, with a flipped rotation rejected and the position kept. None of what follows has been run.

## The options

| option | for | against |
| --- | --- | --- |
| every tag is a pose in the map | the textbook model, and no rule about which rotations count | sums are stated over lengths and angles between points, so their format, rounding and custody all change. The map doubles in 3D. Flips would have to be screened before every sum |
| a tag is two or three points, a little apart | no new kind of variable | their noise is one measurement's, so they are no independent sightings. Near tags are what the tests for twins and misread ids look for |
| the owner turns a sighting and a survey into a prior | nothing new for the judge | every such prior repeats the survey's error, so it counts twice. It is stale when a survey is superseded, and can't be made before the survey has come |
| a surveyed tag is a pin, with whole sightings as closures to it | no new factor, and no new rule for frames | the position of such a sighting must then stay out of its piece, or count twice. A flip rejects that position too |
| **the rotation is a second claim, about the survey's axes** | positions go the way they do now, and a flip costs only its rotation | one new kind of factor, and of tie |

## The choice

**Split at the door.** Such a measurement is a position with its marginal noise, and a rotation given that position. Where the noise has no correlation between the two, as with `sigma`, the rotation stands alone.
Where it has, the rotation's residual also takes the position's, times their gain. Everything that reads sightings and surveys today gets the position, through one function in `model`.
The position's noise is stated in the tag's frame, so it is turned into the robot's by the measured rotation. A flip then turns that ellipse wrongly. So the position's noise should be the smallest ellipse that holds both the stated one and its mirror image about the line of sight.

**Only a surveyed tag has axes.** A survey with a pose brings one more variable, the tag's rotation, which has no position. Rotations of other tags are stored and not used: two positions already tie two frames in the plane.

**Few rotations are used.** An owner floods a sighting's rotation as a single, on a pin, only while its path is in a local frame and it holds a pose survey of that tag. It takes three looks of a tag, a second apart, and at most twelve for each unbroken drive.
So a placed vehicle floods nothing, and the bound is twelve singles and pins for each drive that starts without a prior. If the survey comes later, the owner takes its last looks of that tag from its log.

**The evidence says which.** It gains `"rotations"`: rows of a robot and a `seq` whose rotation is in use. The audit uses a rotation only if it is listed, and faults a local frame if a listed or an unlisted one would have tied it.

**Flips.** Each rotation is a doubtful claim, which the judge tests as it does a closure. A flip is no independent mistake: a parked vehicle may get the same wrong one in every look. So one tag's rotations are one witness.
If nothing else checks them, the frame is `"mine"`, `protection_m` is null, and the mirror image about the line of sight is a covered rival. Seen head-on, the two are near each other, and the cover is small. A second tag's position ends that.
Without this cover, error bars can't hold over 50 seeds with flips.

**Frames.** A hinge whose tag has a rotation in both frames is rigid. The robots need that in `structure/joining.py`, and the audit in `solving/ties.py`.

## The order of work

1. Admission, the log, and the split into a position. With that alone such logs are accepted, and give the answers that positions give.
2. The audit's residual and tie, and the generator, with a share of flips.
3. The single, its factor and the join. This is a new form of record, and so a stored format.
4. The cover of the mirror image.
