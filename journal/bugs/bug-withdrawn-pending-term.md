# A term that another life had withdrawn was never flooded again

**Found by** frozen schedule 9102842, in which a peer waited for a term for good. Its owner still took the term for flooded, and counted it. An owner has since flooded a pending term again when it hears of a withdrawal.

**Test.** That schedule came to pass either way, so nothing held the fix. `test_a_flooded_term_that_another_life_withdraws_is_flooded_again` does: without the fix, the peer never settles.
