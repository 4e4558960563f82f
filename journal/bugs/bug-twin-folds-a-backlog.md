# One twin tag folded a path by 40 m

**Found by** a tester of false measurements, a model.

**How it showed.** With one or two tags in view, and a minute of path posted at once, a robot passed both places of one id. Tags ended 41 m and 1,400 sigma off,
with nothing disputed, and all were settled.

**Cause.** Such pieces share one tag each, so only their joints hold them together, and a belief adds them into one table. A table has one place for each id. Screening
looks back only 150 poses, and at a slower pace it was the sums that showed the clash.

**Not chosen.** Finding the tear when tables are added would have to bar a term, and so lose evidence until its owner issues it again.

**Fix.** A piece that brings new tags, and shares fewer than two with the summed path beside it, stays raw (`is_hinged` in `path/planner.py`). The judge then tests its tracks.

**Cost.** More raw path where under two tags are in view. In the main job's mine it was 0 of 130 joints.

**Test.** `tests/engines/clustered/fleet/test_twins.py`.
