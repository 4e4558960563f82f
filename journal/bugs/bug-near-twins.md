# Twin tags half a metre apart were merged, and widened every error bar

**Found by** the tester of plain use, a model.

**How it showed.** A second tag with the same id hangs 0.4 to 0.6 m from the first, which is 8 to 12 sigma of a sighting. The tag was given midway, where there is none, and
undisputed. `noise_scale` rose to between 1.4 and 1.8 for the whole mine.

**Cause.** Screening knew twins only by jumps of over 1 m from one sighting to the next. Nearer ones looked like noise, and were summed.

**Fix.** Where a fit is not quiet, each noisy track's residuals are split in two heaps. If those are six sigmas of their own scatter apart, and are visited by turns, the track goes to the judge like any twin's
(`sensors/screening/near_twins.py`).

**What is left.** Twins under six sigmas apart are still one noisy tag. Under 0.3 m, the judge rejects the sightings of one, and does not dispute it.

**Cost.** One more fit in each screening of a chain with a fault. It was not timed.

**Test.** `tests/engines/clustered/fleet/test_near_twins.py`; the old code fails at 0.4 m. Three of the tester's cases hold on real processes.
