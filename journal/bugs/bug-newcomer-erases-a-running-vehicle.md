# A newcomer with a used id erased the running vehicle

**Found by** a tester, a model, on real processes. Word of a second vehicle with the id 0 reached the first. That one stalled and refused posts, and all its 2,458 measurements left the map. Renaming the newcomer mended nothing.

**Cause.** A running life yielded to any rival, so that no clock would decide, and it renounced its log for good. The design knew only one vehicle with two disks.

**Fix.** [The drive that the fleet had first stands](../who-keeps-an-id.md), and the other vehicle leaves the radio.

**Test.** `tests/engines/clustered/fleet/test_used_ids.py`.
