# A relic that had given way crashed the robots that held it

**Found by** the fault search (seed 13000987), and on real processes by the tester of second lives, a model. No release had it.

**How it showed.** A robot was wiped, and fed the same log beside a stranger. Two healthy peers stopped with a `KeyError` when they met that stranger.

**Cause.** The new rule by which [a shorter telling gives way](bug-shorter-sum-wins.md) can bar a relic. The review of relics then looked it up among those that had been chosen from.

**Fix.** It no longer looks up a relic that has given way. That costs nothing.

**Test.** `test_a_relic_gives_way_to_a_longer_one`. The tester's schedule, rerun on the final engine, crashes nobody and loses nothing.
