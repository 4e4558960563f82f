# One brief contact left a robot "settled" and 36 mm off

**Found by** the tester of the core under faults, a model.

**How it showed.** Two robots that had been apart met for 0.9 s over 10 kbps. One then used three closures to the other, and nothing of the other's path.

**Cause.** To save time after a heal, an answer could say that its pose was in a sum already, and the owner then issued the term without holding that sum.
The letter can overtake the sum.

**Fix.** The shortcut is gone, with its test. An owner holds both paths before it issues a term.

**Cost.** After a heal, the terms of closures across it leave only once the peer's sums have crossed the mine. With all of this release's fixes, `halves` takes 1 to 5 s
longer, and missed the 30 s on one seed of three. Its floor rose by 2 to 3 s, so most of that is bytes; we did not measure this fix alone.

**What is left.** A third robot can still get the term before the path. That is [K19](bug-force-without-its-path.md).

**Test.** `tests/engines/clustered/fleet/test_force_and_path.py`.
