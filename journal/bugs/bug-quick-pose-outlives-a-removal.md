# The quick pose outlives a removed record, or a drive that is cast out

**Found by** a tester, a model, by reading. We have seen it only in tests that hand such news to one robot.

**Cause.** A fix expired when a record was added or a sum grew. But a record that is outdated when it comes can remove an older one and add nothing, and a state can cast out a drive. `/v1/pose` then went on from evidence that the robot no longer used.

**Fix.** Both expire the fix.

**Tests.** The last two in `tests/engines/clustered/fleet/test_peers_news.py`.
