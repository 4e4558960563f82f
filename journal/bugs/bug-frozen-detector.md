# A detector that hangs is believed, and the wheels are blamed

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A vehicle drives steadily past tags that are 10 m apart. For 2 or 6 s its detector hangs, and its last readings are posted again with each new pose. In seven of seven drives, 13 to 39 true steps were rejected,
and poses were 30 to 120 sigma off, with no conflict. Five drives then went on in a local frame. In the other two, `/v1/pose` stayed 14 m and 90 sigma off. With nothing posted in those seconds, nothing was rejected.

**Cause.** Judged by the outcome, the steps are taken for spinning wheels, and stale sightings are no rival to that. The log does tell them apart: the readings repeat digit for digit,
and afterwards the tags jump by just what the wheels counted. The reader of bags leaves such repeats out, but posts and recordings keep them.

**Test.** `tests/verdicts/test_one_vehicle_hooked_up_wrongly.py`.
