# A kill between an increment and the next step loses a boundary

**Found by** a fixer, a model, by reading. A test then showed it.

**How it showed.** A parked robot stored an increment that gave a boundary a new need, and was killed before its engine had stepped. After the restart, the closures that the boundary had before were out of its belief, for good if the contact had ended.

**Cause.** The archive saves increments by itself, and before each query. The former goes into the notes only with the next step.

**Fix.** The archive keeps a sum as a row of differences. So at a start, a boundary that lacks a need and has no former gets the newest earlier version whose needs are met.

**Not chosen.** Holding the save back would undo an answer after a kill. Saving the old sum beside each increment, as is done for records, would write a whole sum for each.

**Limit.** The archive has no earlier version if that very increment absorbed the sum, or replaced its row whole. A kill in the same fraction of a second then still loses the former until the need comes.

**Test.** `test_and_if_it_is_killed_before_its_engine_has_seen_the_increments`.
