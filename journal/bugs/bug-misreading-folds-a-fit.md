# Seed 4400238: one misread id got true sightings rejected, and true steps doubted

**Found by** the fault search, as a schedule that never ended. It has a tag every 1.5 m, in 3D, and 1% of ids misread.

**How it showed.** Screening took seconds for each piece. One misreading took 11 or 28 true sightings with it, and others had up to 8 true steps sent to the judge.

**Causes.** The id was of a tag 100 m back, and the fit folded the path to meet it.

- Just beyond a piece, its context keeps only the tags that bear on the piece. So it had the misread id, but not the tag that was really seen, and nothing showed a misreading.
- In the folded fit the worst residual was a true sighting's, so releasing a step looked better than dropping a sighting.
- All whose misfit was a quarter of the worst went out together.

**Fix.** If a fit is not quiet, misreadings are looked for among all the sightings beyond the piece. A lone sighting that odometry puts far from its track is tried as the culprit too. Others go with
the culprit only if they still fail without it.

**Cost.** One more pass and fit, only where a fit is not quiet. In that schedule the search for faults fell from 121 s of CPU to 16, and the whole now ends with no violation in about 3 minutes, under the search's many queries.

**Tests.** `tests/engines/clustered/fleet/test_far_misreads.py`. We found no small case for the first cause alone.
