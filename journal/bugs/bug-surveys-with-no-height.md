# Surveys that were sharp in plan alone, or in height alone, never placed the map

**Found by** the tester of plain use, a model.

**How it showed.** Six traverse stations had 5 mm in plan and 20 m in height, and six bench marks the reverse. The batch had the map in the mine's frame to 3 cm. The robots
kept it in a local frame, and said "settled".

**Cause.** Two frames were joined by comparing distances between points, each with one round sigma. A survey with one rough axis is no point.

**Fix.** The search that places a path by ranges alone now takes surveys too, each with its own information, and allows for the frame's drift (`outliers/gating/resection.py`). It joins only if no other
motion fits nearly as well.

**What is left.** The tester's other case has stations in plan and only two heights, on a tilted floor. It stays in a local frame. Tilting that floor the other way about the two full surveys should give nearly the same
plan, so we take the refusal to be right, but did not trace it.

**Cost.** One search, from 64 starts, in each solve in which a survey rougher than 0.5 m is left between two frames. It was not timed.

**Test.** `tests/engines/clustered/fleet/test_partial_surveys.py`. The tester's `levels` holds on real processes.

**A crash that it brought.** A prior with unmeasured axes was taken for one of the surveys. A fixer's fuzzing found that within minutes (`test_a_prior_with_no_heading_may_be_among_them`).
