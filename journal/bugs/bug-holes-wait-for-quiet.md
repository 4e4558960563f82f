# A robot lacked records of a dead one that its neighbour held

**Found by** a search that was aimed at second lives (4 of about 150 schedules), and by the tester of the core under faults, a model.

**How it showed.** Two neighbours used different measurements of a robot that was out of reach, and both said "settled". Each map was right for its own evidence. At rest it lasted about 3 s. While new records kept coming, it lasted: 1,350 measurements in the test.

**Cause.** A stream skips the records that have been replaced. A robot whose contact ends before their successors come has passed those places, and asks nobody for them again. Only the comparison of digests found that, and it waited until nothing at all was new for 3 s.

**Fix.** Only an absent owner's streams matter: one in reach sends the successors, and says what it has shared. Those streams stand still, so they need no quiet.
Neighbours tell each other two digests of them whenever those change (`flooding/absent.py`). If the prefixes agree and the records don't, they narrow that down at once.
A robot is not settled while a neighbour's digests differ from its own. One whose archive is full takes no part, since it could never catch up.

**Wrong guesses.** We had put the price at 6 kB for each new link, which is a digest for each source. That is only paid where the records do differ.
And a robot need not know that its own fetch was cut, so it doesn't matter that others inherit the holes unknowingly.

**Cost.** About 30 bytes on each link when the group changes, which in mid-shift wait for a datagram that goes anyway. After the last such change, "settled" comes no sooner than one exchange later, about half a second.

**Tests.** `tests/engines/clustered/fleet/test_holes.py`.
