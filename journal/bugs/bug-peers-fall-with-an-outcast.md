# Peers' evidence left the map for some seconds when a drive was cast out

**Found by** the fault search's check that evidence never shrinks, in seed 7311 of `new-drives`.

**Cause.** A sum that an outcast has added to falls at once, and its other terms come back as receipts, seconds later. The [standby](../joining-two-tellings.md) forgot all that it had used whenever the outcasts changed.
The renamed robot has just started, and has no standby at all.

**Fix.** The standby now also waits for whatever it had used that is only in such sums, other than the outcast's own measurements. `rename` floods the receipts that its robot keeps, ahead of its last word.

**An option that lost,** by reasoning: subtract the outcast's terms from the sum. They may be most of a rounded table, and what is left need not be definite.

**Left.** Until the receipts come, a robot answers with the outcast's drive, as it did a moment before. The renamed robot starts without those of its peers' terms that it does not keep.

**Test.** `test_a_peers_path_stays_in_the_map_all_through_a_rename` and the next, and `test_the_first_drive_keeps_its_prior`.
