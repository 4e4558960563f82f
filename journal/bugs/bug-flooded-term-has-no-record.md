# After a second restore, a peer never says that it has settled

**Found by** a tester, a model, on real processes.

**How it showed.** Three robots make closures of 1 cm, and robot 2 then leaves for good. Robot 1 is restored from a backup, is posted its log again, and drives on.
It is then killed, restored from a later backup, and posted its log once more. Robot 0 now says `catching_up`, with "evidence of 1 robots is on its way", for as long as the tester waited, which was 40 s.
Both robots' answers have the same evidence, and are right. It happened in 4 of 10 runs of one input, with and without an upgrade from 0.5.0. A restart of robot 1 ends it.

**Cause,** by reading the disks. Robot 1 has a pending term of one step, which joins two lives' pieces. It counts that term in its `Done`, but neither archive has its record.
So robot 0 waits for 2,595 measurements and holds 2,594. The restart floods the term. Probably `Pending.is_flooded` in `sums/delivery.py` stays true after another life's withdrawal has replaced the record.

An owner noticed such a withdrawal only if its span began at that term, and withdrawals merge with those beside them.

**Fix.** A term ceases to count as flooded whenever its record is removed.

**Test.** `tests/engines/clustered/fleet/test_withdrawn_terms.py`, which hands the engine such a withdrawal.
