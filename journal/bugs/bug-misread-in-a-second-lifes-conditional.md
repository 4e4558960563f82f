# A rejected misread goes into a second life's conditionals

**Found by** the fault search, in the fresh schedule 18000203. A settled peer had a pose 23 mm off, and rejected three closures that it otherwise used.

**Cause.** A wiped robot had rejected a misread id in its new term. Its first life had left that sighting raw, for the judge. When that record came back, its verdicts replaced the term's, so the sighting passed for a summed one in use.
Conditionals that were made before the term had been given up then hung from a tag that was elsewhere.

**Fix.** A raw piece's verdicts apply only to what is not summed.

**Test.** `test_a_misread_that_is_rejected_in_a_term_stays_out_of_conditionals_when_another_lifes_record_has_it`. The schedule passes with that change alone.
