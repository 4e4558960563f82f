# A survey of a tag that only lone sightings hold was never tested

**Found by** a tester, a model, on real processes. The fixer found its kin in a seeded sweep.

**How it showed.** A survey that was 0.4 or 0.5 m wrong beat 134 ranges or 270 rough sightings, and its tag was 30 to 84 sigma off. In a local frame, one that was 5 m wrong cost 39 true sightings of another tag, and was 1,013 sigma off.

**Cause.** A tag that no piece holds gets its variable from one measurement, its leader, and a survey comes first. Each sighting was tested against the leader, and passed if it was rough. Between two frames no sighting is tested at all, and so neither were the copies by which an axle tests its surveys.

**Fix.** A leader gets the same leave-one-out test as any candidate (`hypotheses/leaders.py`). If it fails, or a track of sightings has lost to it between frames, another leads in the next pass. An axle's surveys never lead. We chose that over rejecting the leader, since as a candidate it gets the contest of rivals and the allowance for drift.

**Tests.** `test_a_rough_camera_refutes`, `test_a_hundred_ranges_refute` and `test_a_false_survey_costs_a_local_frame`, in `tests/verdicts/test_false_anchors_and_steps.py`.
