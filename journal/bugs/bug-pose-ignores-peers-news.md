# `/v1/pose` ignores peers' news

**Found by** a tester, a model.

**How it showed.** A peer's priors, closures or surveys refuted the last solve, and the pose stayed 3 m and 100 sigma off for up to 6 s.

**Cause.** Only a solve can read a sum, and the call was not allowed to wait.

**Fix.** Whatever is not known to be harmless now [waits for a solve](../quick-only-where-safe.md).

**Test.** `tests/engines/clustered/fleet/test_peers_news.py`.
