# A feed that had once stalled kept `wait_until_settled` raising

**Found by** a tester of the operator's tools, a model, by reading.

**Cause.** One table held both a run's failures, which are for good, and the feeds that had given up. So after 180 s on a locked log `fleet.json` named the feed as refused for ever,
and the fleet took it for played out, though it went on.

**Fix.** What holds now is kept apart from what has happened, and `fleet.json` is written when it changes. A `run` still fails for the stall.

**Test.** `tests/fleet/test_stalled_feed.py`. **Cost.** None.
