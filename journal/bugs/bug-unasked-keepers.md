# A query to a relay moves every robot's map

**Found by** a tester, a model.

**How it showed.** On real processes, in a straight tunnel with tags 4 m apart. Vehicle 2 maps it out of reach. Vehicle 0, whose only neighbours are two `--relay` radios, drives until it
just sees tag 7, waits 30 s and leaves for good. Tag 7 is knocked 10 cm aside, and vehicle 1 drives past. Vehicle 2 then comes into reach, and the tag is disputed.
Vehicle 1 said "settled" 35 s later, with vehicle 0's sightings at the wrong place. One `GET /v1/status` on a relay then moved vehicle 1's map by 46 to 49 mm (three seeds), and changed its `anonymous`.
Without `--relay` those sightings were `anonymous` before the query, and nothing moved. So a query changes what is sent and rejected, and a moved tag bends the map until somebody happens to ask.

**Cause.** Only a term's keepers can flood its receipt, and they find a misplaced term only in a solve's flaws (`Receipts.look`, from `Mapper.review`).
A relay solves in a step only after a status or a pulse (`Solving.review`, `RelayFront`). If the owner leaves within 30 s of the term, the relays hand their copy on to a vehicle, which hides the bug.
By reading, receipts for unsound sums and for unpinned owners wait on the same flaws.

**Fix.** A relay solves as a vehicle does while it may have the last copy of a term: the life that made the term is out of reach, or the relay itself has restarted since it got the copy.
That covers all three kinds of receipt. While that life is in reach it has the first turn, so the relay's solve would add nothing.

**Cost.** Such a relay no longer saves the [43% of its CPU](../fixed-radios.md) that it does in 3D. After a shift's first outage or restart, that is most relays that the vehicle has passed.

**Test.** `test_asking_the_keeper_of_a_misplaced_term_changes_no_map` in `tests/engines/clustered/fleet/test_recorded_finds.py`.
