# A detector that hangs was believed, and the wheels were blamed

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A vehicle drives steadily past tags that are 10 m apart. For 2 or 6 s its detector hangs, and its last readings are posted again with each new pose. In seven of seven drives, 13 to 39 true steps were rejected,
and poses were 30 to 120 sigma off, with no conflict. Five drives then went on in a local frame. In the other two, `/v1/pose` stayed 14 m and 90 sigma off. With nothing posted in those seconds, nothing was rejected.

**Cause.** Judged by the outcome, the steps are taken for spinning wheels, and stale sightings are no rival to that. The log does tell them apart: the readings repeat digit for digit,
and afterwards the tags jump by just what the wheels counted. The reader of bags leaves such repeats out, but posts and recordings keep them.

**Fix.** A tag's equal sightings in a row are copies of the first, and are rejected, if the steps between them would have moved the tag by more than the noise of both. Sixteen seeded hangs of 1 to 6 s, at 2 to 20 Hz, cost no true measurement.
Rejecting every equal sighting was not tried: a coarse camera repeats itself honestly, and so does one that stands.

**A regression,** found by a tester, a model. A vehicle was stuck with spinning wheels for 20 s, and its camera had no noise, or rounded it away. Up to 324 true sightings were lost, and the false steps kept.
So repeats now count only if the camera's other sightings show noise, in digits that are finer than that noise. The tester's six drives lose nothing.

**What is left.** Ranges alone don't say how far a tag should have moved, and steps from keyframes make no chain, so those repeats go to the judge. So do those of a detector that hangs while its vehicle [stands](bug-held-fixes-and-steps.md).

**Tests.** `tests/verdicts/test_held_readings.py` and `tests/verdicts/test_one_vehicle_hooked_up_wrongly.py`.
