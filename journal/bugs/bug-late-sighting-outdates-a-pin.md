# A late sighting outdates the pins at the end of a path

**Found by** a tester, a model, who tried to break the fixes for ended contacts. A vehicle had parked, and its late sightings went on coming. After one datagram its peer lost a step, a sighting and a closure, for good if the contact ended there.

**Cause.** The conditional of a pin near the log's end is outdated once a sum has the log's next seq, which was taken to be the next step. Here it was a late sighting, and its increment came before the new conditionals.

**Fix.** The life that made such a conditional always leaves the next step raw. So a sum to which no other life of that robot has added does not outdate it (`still_at_the_tip` in `evidence/hanging.py`).
Leaving those sightings raw would have mended it too, at the cost of a record and a pin for each.

**Limit.** If the robot has added to that sum in two lives, a holder still can't tell the two cases apart.

**Test.** `test_a_sum_of_late_sightings_outdates_no_pin_at_the_end_of_the_path`.
