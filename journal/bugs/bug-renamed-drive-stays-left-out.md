# `left_out` listed what counts under a drive's new id

**Found by** a tester, a model. After a rename, every status listed the whole drive as left out, for good.

**Cause.** The old sums are still held, and no belief uses their `seq`s under the old id.

**Fix.** The part of such a sum that the belief has under the new id is not listed.

**Test.** `test_what_counts_under_the_new_id_is_not_listed_as_left_out`.
