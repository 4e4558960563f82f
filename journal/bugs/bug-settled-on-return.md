# "Settled" at once on the return from a split

**Found by** a tester, a model.

**How it showed.** A robot named its peer again and said "settled", with none of the minute that it had missed. That lasted 0.1 s on a quick link, and some round trips on a slow one.

**Cause.** It still held the peer's "done" from before the split, and its counts agreed with that. The peer's newer word was on its way.

**Fix.** A robot with peers is settled only while it is in sync: every newly met neighbour has said what it holds, and all of that is here.

**Cost.** None measured.

**A lead that was none.** A fleet with 6 s of delay on each link does settle: three robots in a row take 115 s, or about ten round trips. From 10 s each way no session opens, since a handshake is given 20 s. Those robots name no peers.

**Tests.** The last two in `tests/engines/clustered/fleet/test_neighbours.py`.
