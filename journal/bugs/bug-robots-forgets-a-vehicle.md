# `/v1/robots` forgets a vehicle

**Found by** a tester, a model.

**How it showed.** A contact ended after a vehicle's report and before its term. A restarted robot and a newcomer then left that vehicle out.

**Cause.** The report named tags that they lacked, and it had replaced the one before, which was kept only in memory.

**Fix.** Each step that solves notes the last report of each robot that it could place.

**Undone, and so open.** For newcomers, an owner whose new report named tags that no sum had yet flooded its earlier one beside it (7886c22e). With that one more record, three frozen schedules broke promises that they had kept.
They seem to be [older bugs that its timing brings out](bug-three-that-timing-hides.md), and they are worse than a missing row, so the record waits until they are mended.

**Test.** The last two tests in `tests/engines/clustered/fleet/test_where_the_others_are.py`.
