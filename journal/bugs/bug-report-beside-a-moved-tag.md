# `/v1/robots` is off the batch beside a tag that has moved

**Found by** the fault search, seed 5521003. Settled peers gave a robot's last pose 9.0 mm and 1.5 mrad from the batch, while its own answer was right.

**Cause.** A report is fitted with what the sums know of the nearby tags, and has gains only for the ways in which their shape may still change. One tag had moved by 0.6 m, and the sum had its other place.
A window drops a sum that strains it by 25 gates, but this one had only ten poses after a pin, and came to 23. So the report was made for the summed place, and hung from the one that the robot had seen.

**Fix.** A report does without a sum that strains its window by more than one gate. That is always safe, since it is then made as on new ground, and may only name more tags.
A move that stays within the gate is a fifth as large at most, and so is its error.

**Test.** `test_one_beside_a_tag_that_has_moved_since_it_was_summed_is_at_the_batch`.
