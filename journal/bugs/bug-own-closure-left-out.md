# W17: an answer lacked the loop closure that had just been acknowledged

**Found by** the tester of faults and load, a model.

**How it showed.** A robot closed a 150 m ring to its own first pose, and was asked at once. The closure was not in the evidence, and the
pose was 0.9 to 1.7 m from the batch. After a restart with no neighbour that lasted 3 s.

**Cause.** Every closure went to the part that agrees closures with peers, and came out as a record only in a step. A query drafts what the
path has not issued, but nothing of that part.

**Fix.** A closure within one robot stays with the path, like a prior or a sighting of itself, which pins both poses and drafts the record.

**Cost.** None. The status's `closures_promoted_to_itself` now counts only those that an earlier release left undone.

**Left.** A closure to a peer is in no answer until that peer has stated its pose, since nobody else knows where that is.

**Test.** `tests/engines/clustered/fleet/test_own_loops.py`.
