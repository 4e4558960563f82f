# A vehicle answers a closure with an end that it got from its twin

**Found by** the fault search, in seed 34027 of `used-ids`.

**How it showed.** Two vehicles run under one id, meet, and the first is renamed. One closure to the first is in a term, and does not follow it to its new id. Every robot says "settled", and is 16 to 55 mm from the batch solution of the evidence that it names.

**A wrong guess,** by reading: that the term named whichever life held the id's record, and not the one that had answered. I built the cure for that, which signs each answer with 2 B and carries the life to the term's head.
Then I traced the letters about that one closure. The vehicle that the term named *had* answered it. The signatures would have changed nothing, so they are not in the code.

**Cause.** The first vehicle answered, and left a copy of its end with a keeper. Before the term was made, the verdict on the two lives came, so the owner asked again. By then the keeper had given that end "back" to the second vehicle, which had the id and no such end.
An ask about an end that is already there was taken for a further round. It skipped the gate, and got the force that the stored gap implies. So a closure that was metres off on this path was accepted, with the other path's force.

| option | why not |
| --- | --- |
| test an end when it is given back | A copy has no tags, so there is nothing to test it by |
| mark ends that were given back | The mark must outlast a restart, which changes the stored rows |
| gate every round | A later round has the neighbours' pulls in it, and a true closure at the gate's edge could be refused halfway |
| **drop an end whose gap is not the one that the ask gives on this path** | It needs no state, and also catches a path that has changed for another reason |

**Fix.** `Answering._drop_foreign`. If the two gaps differ by a sigma, and the closure's term is not in use, the end goes and the ask is judged as a first one. It costs one small solve for each repeated ask, and nothing is sent or kept.

**Checked.** The schedule no longer reaches the state, as timings have moved. On the commit where it did, this change alone mends it.

**What is left.** The guessed race may still exist: a term names the life that holds the id's record when it is addressed. We have not seen it.

**Tests.** `test_an_end_that_a_keeper_gives_back_vouches_for_nothing`, which fails without the fix, and the schedule.
