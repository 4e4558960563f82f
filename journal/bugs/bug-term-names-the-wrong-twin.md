# A closure's term stays with the wrong one of two running vehicles

**Found by** the fault search, in seed 34027 of `used-ids`. It is open.

**How it shows.** Two vehicles run under one id, meet, and the first is renamed. One closure to the first is in a term, and does not follow it to its new id. Every robot says "settled", and is 16 to 55 mm from the batch solution of the evidence that it names.

**Likely cause,** by reading. A closure's term names the life that stored the peer's pose, and the owner takes that from the id's record when it addresses the term. Two running vehicles take that record from each other, so in the moment before the verdict a term can name the one that never answered.
It is the same mistake as [with asks](bug-two-drives-share-a-peers-ends.md), at the closure's other end. The schedule passes at release 0.6.0, which has the same code there and other timing.

**What I would try.** Sign answers as asks are signed, and carry that life with the term until it is addressed. That adds 2 B to a lone answer, for which a test allows no room.

**Test.** `test_a_closures_term_follows_the_vehicle_that_answered_it`.
