# `/v1/robots` forgets a vehicle

**Found by** a tester, a model.

**How it showed.** A contact ended after a vehicle's report and before its term. A restarted robot and a newcomer then left that vehicle out.

**Cause.** The report named tags that they lacked, and it had replaced the one before, which was kept only in memory.

**Fix.** Each step that solves notes the last report of each robot that it could place.

**For newcomers,** a holder floods that report once the vehicle is out of reach, if it can't place the newer one (`peers/relayed_poses.py`). Holders take turns, as they do for relics. The first version [never dropped such a record](../hearsay.md).
We first had each owner flood its earlier report beside any that named new tags (7886c22e). That was 8% more bytes in the main job, and its timing brought out [three older bugs](bug-three-that-timing-hides.md), so it was undone.

**Test.** The tests of such reports in `tests/engines/clustered/fleet/test_where_the_others_are.py`.
