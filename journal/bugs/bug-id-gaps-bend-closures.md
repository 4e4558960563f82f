# Gaps in the poses' ids bent the map

**Found by** the faults' tester, a model.

**How it showed.** The same drive with ids 0, 1,000, 2,000 and so on gave another map than with 0, 1, 2. With 150 closures on 30 m it was
5.5 mm from the batch, against 1.6, and more with more closures.

**Cause.** Closures on one stretch share their load through their cavities. The code took "one stretch" to be a page of ids to either side.
With gaps each closure was alone on its page, so each pulled as if no other did, and no crowd was ever seen.

**Fix.** A run of ends grows until the correlation between them has faded, as a window of path does. Work is grouped by a pose's number in the
path, and not by its id.

**Cost.** With gaps, each end has a page of notes to itself, and closures take about twice the CPU. Without gaps, none was measured.

**Test.** `test_gaps_in_the_poses_ids_change_nothing`, in `tests/engines/clustered/fleet/test_crowded_closures.py`.
