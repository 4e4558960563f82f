# A closure just within the guard leaves a settled peer beyond 1 mrad

**Found by** a tester, a model, on real processes. The author of the [bolder guard](../joining-two-tellings.md#what-a-guard-refuses) had predicted it.

**How it showed.** A closure of 18 mm named the last pose of an old disk. Its owner said "settled", and was 1.05 mrad from the batch solution of its evidence.
That was the worst of 180 draws, with a sigma chosen to be just within the guard. The earlier guard left the closure out, and the robot said `stalled`.

**Cause.** The guard allows for only 1.5 sigmas of the lost path's pull.

**Open.** `test_a_closure_just_within_the_guard_leaves_the_peer_at_the_batch` is an expected failure.
