# A robot that saw a moved tag first disputed its neighbour

**Found by** a sweep of 100 small mines with a moved tag, in one (seed 6042).

**How it showed.** One settled robot disputed a good tag and was 48 sigma off. Its peers, with the same evidence, were right.

**Cause.** On its way back it saw the moved tag before any other, and its belief took those sightings in by bending a piece. The next selection started from that one.
The true sightings that followed each failed, and no single claim was their rival, so nothing showed that the order had mattered.

**Fix.** A selection that starts from the last gives way if it ends with a strained piece, or with a tag that rejected sightings dispute.

**Cost.** While there is such a piece or tag, each selection starts from nothing.

**Test.** `tests/engines/clustered/fleet/test_hard_mines.py`.
