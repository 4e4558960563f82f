# Closures that had moved still pulled at the old id

**Found by** the fault search, `--aim used-ids --seed 3009`. The vehicle that kept an id said "settled" with a pose 10.4 mm from the batch.

**Cause.** Owners and keepers give a closure's end back to whichever robot has its peer's id. Since terms follow a renamed drive, such an end counted as a force again.

**Fix.** A robot drops and refuses the ends of closures whose terms have gone to another id.

**Test.** `test_two_drives.py`, `test_the_vehicle_that_keeps_the_id_gets_no_force_from_closures_that_have_moved`.
