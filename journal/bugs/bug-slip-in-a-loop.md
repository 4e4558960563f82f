# W9: a loop absorbed a false step of 15 m

**Found by** the faults' tester, a model. The lead found the like hole in the cap on rival steps.

**How it showed.** One step in an untagged stretch of a 150 m loop said 15 m too much. The robot was settled, with nothing rejected and no
conflict, and a tag was 14 m off, at 72 sigma.

**Cause.** With no tag across the step, screening has nothing to test it by, so it went into a piece. Pieces, and tags whose distances match, are in
with no test. The loop's χ² was then spread over the thousands of degrees of freedom of the sightings, and hardly showed as noise.

**Fix,** in two parts, since the loop alone can't say which of its steps is false.

- The owner sends a step that is over three times as long as the ten around it, and that no tag spans, to the judge by itself. It is
  rejected if a loop contradicts it, and kept if not.
- The judge tests each piece against the rest (`outliers/gating/strain.py`). The pieces of a loop that doesn't close all stay, and are listed as a conflict. Error bars cover the map
  without each of them. This is for slips that last many steps, and slips of the heading.

Where screening can't tell which step of a gap slipped, all of them are in doubt, and not just 8 on each side. The cover takes the first and last.

**Not chosen.** Raising `noise_scale` by the loop's χ² covers the truth too, but widens every error bar 45 times.

**What failed.** A fixed limit of 200 on a piece's χ² found over 100 strained pieces in each of Victoria Park and `dlr`, whose odometry is biased, and
made error bars three times too wide. Their worst piece explains a fifth of the misfit at most, so a piece must explain a third, or be 100 sigmas out.

**Since.** With a slip of many steps the means were still bent, within their error bars. Now one step of a gross one is rejected (see [false odometry](../false-odometry.md)).

**Cost.** A true leap cuts its piece, and is one more record.

**Tests.** `tests/engines/clustered/fleet/test_loops_and_hinges.py`.
