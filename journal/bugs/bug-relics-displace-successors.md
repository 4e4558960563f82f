# A relic keeps out successors that are all there

**Found by** a tester, a model. With sightings posted 20 s late, an owner said "settled" without 38 to 68 of its own sightings, and its peer never settled.
The detector of ended contacts showed the same as a listener that lost up to 434 sightings, in 11 of 20 runs with retirement off.

**Cause.** Late sightings make an owner issue a raw piece again, often as several. While some of those are missing, the old piece is used as a relic.
A choice takes relics by the strand, and late sightings interleave the seqs of all pieces, so that they are one strand. The relic that was needed thus brought back its neighbours, whose successors were complete and had more sightings.
Relics in use are kept, and flooded if the owner is done, so the state could last.

**Fix.** `recovery/outdone.py`: if a relic is in use and a live record is kept out, the choice is made again without the relics of which newer records have everything. It is taken only if it uses all that the first did, and more.
[The design](../nothing-leaves-the-belief.md) has the two fixes that lost.

**Test.** The trial `late` of `test_ended_contacts.py`. Without the fix it loses 127 and then 204 sightings.
