# A repeated post was refused for one more null field

**Found by** a tester, a model. A table's writer gives every row all the columns of its batch, so the same measurement in a larger batch got 409.

**Cause.** Extra fields were compared with their nulls.

**Fix.** An extra field that is null counts as absent in that comparison. The first text stays in the log.

**Test.** `test_a_repeat_may_have_one_more_null_column`.
