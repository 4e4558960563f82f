# A slip in the last step before a stop was summed

**Found by** a tester, a model.

**How it showed.** The last step before a robot parked was 15 cm too long. It was kept, the true step after it was rejected, and the parked pose was 18 sigma off.

**Causes.** A pause issues the path to its end. Only the last pose's sightings then test its step, too few for the gate, and a sum can't be taken back.

We blamed the stop for the rest too, until we ran the controls. With no stop, a slip of 10 cm was kept in five cases of six, and one of 15 cm in space got two true tags disputed in two of three.
The gate is wide, for real sensors' long tails, and it took no account of the step's being unlike its neighbours.

**Fix.** All is in `sensors/screening/slips.py`.

- One of the last ten steps that jumps by ten sigmas from those before it, and that the sightings don't confirm, is issued as doubtful.
- A step that jumps from those on both sides is compared with a smooth one. If two tags span it, all is then quiet, and the χ² falls by the plain gate, it is rejected.
- When the path goes on, the owner makes that test of a doubtful step, and issues its record again.

Slips of 10 and 15 cm and of 0.03 rad, in 2D and 3D, with a stop and without: in all 36 cases that step alone is rejected.

**Not chosen.** Keeping every tail raw would have every robot flood a record and a conditional just when a fleet stops.

**What failed.** Doubting the step only if the sightings prefer a smooth one missed a turn of 0.03 rad, since three bearings hardly tell. Screening a doubtful step again with the wide gate changed nothing.

**Left.** If the robot never drives on, one pose's sightings can't refute such a slip, and it mostly stays in. Its pose is now covered, and one tag across a slip is enough (see [false odometry](../false-odometry.md)).

**Cost.** About 1 ms for 400 poses in 2D and 4 ms in 3D, most of it for two fits at a sharp corner. No step of MRCLAM or Victoria Park is even tried. In space, with only two tags across the
rejected step, the path beyond is in a local frame until something joins it.

**Test.** `tests/engines/clustered/fleet/test_skids.py`.
