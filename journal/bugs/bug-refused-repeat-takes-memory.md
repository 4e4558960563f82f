# Refusing an altered repeat took much memory

**Found by** a tester, a model.

**How it showed.** It took four times the size of the post.

**Cause.** All the stored texts were read at once.

**Fix.** They are compared a page at a time.

**Test.** `test_a_refused_repeat_takes_little_memory`.
