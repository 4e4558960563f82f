# A renamed drive lost its closures to a dead peer

**Found by** the model that made closures [follow a drive](../closures-by-evidence.md), as what it had left.

**How it showed.** A robot agreed three closures with a peer, the peer died, and the robot was renamed. The closures left every map for good.

**Cause.** Their terms fell with the life that made them. Under the new id they had to be agreed again, and nobody answered.

**Fix.** `rename` leaves each such term in a note, with the new id's numbers and the peer's last word on it (`identity/migrated_terms.py`). If the peer is out of reach
once the path is summed again, the robot issues that term as its own. A peer that comes back gets its ends by the usual restatement.

**An option that lost,** by reasoning: every holder could rewrite the old term's owner, as it does its peer. But the term needs the new path, whose cuts no holder knows,
and a live peer would agree the closure a second time.

**Left.** The closure still waits if the robot has lost its notes, or if the path beside it is raw under the new id.

**Test.** `test_two_drives.py`, `test_a_renamed_drive_keeps_its_own_closures_to_an_absent_peer` and the next. **Cost.** One note for each closure, until it is in the evidence again.
