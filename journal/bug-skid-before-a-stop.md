# A slip in the last step before a stop was summed. Fixed in part

**Found by** a tester, a model.

**How it showed.** The last step before a robot parked was 15 cm too long. It was kept, the true step after it was rejected, and the parked pose was 18 sigma off.
With no stop the false step alone was rejected.

**Cause.** A pause issues the path to its end. Only the last pose's sightings then test its step, too few for the gate, and a sum can't be taken back.

**Fix.** One of the last ten steps that jumps by ten sigmas from those before it, and that the sightings don't confirm, goes to the judge by itself. The judge decides when more has been seen.

**Not chosen.** Keeping every tail raw would have every robot flood a record and a conditional just when a fleet stops.

**What failed.** Doubting the step only if the sightings prefer a smooth one missed a turn of 0.03 rad, since three bearings hardly tell. And in space with two tags in view, the judge
let the doubtful step in and disputed both tags, which was worse than before. So it is doubted only if a frame's worth of tags spans it.

**Open.** With fewer tags than that, it is as it was. The judge also lets in a doubtful step of 10 cm in three seeds of four, and one of 0.03 rad in some; no true step is rejected then.
The owner would have to screen a doubtful step again once the path goes on.

**Cost.** Two fits at a stop or a query, and a record, only after such a jump.

**Test.** `tests/engines/clustered/fleet/test_skids.py`, with two expected failures.
