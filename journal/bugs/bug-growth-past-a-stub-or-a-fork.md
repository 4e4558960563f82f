# Growth past a short stub or a slight fork renumbers tags

**Found by** a checker, a model, with `convert`.

**How it showed.** Lengthening a stub of 6 m, from whose face another line turns off, loses 9 of 36 tag ids, as it did in 0.5.0. Growing past a fork of 8° loses 11 of 25. A stub of 20 m and a fork of 20° are right.

**Cause.** It is not traced. Both look like lines that are chained into one heading before the edit, and not after it.

**Open.** `test_growth_past_a_short_stub_or_a_slight_fork_moves_no_tag` shows it, as an expected failure.
