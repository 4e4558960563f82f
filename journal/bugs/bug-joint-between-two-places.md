# The two sides of a joint get different places of a moved tag

**Found by** the fault search, in schedule 130318, once its [lost closures](bug-relic-keeps-out-finer-cuts.md) were used. A settled robot had the moved tag 126 mm from the batch solution, and disputed a sound tag too.

**Cause.** The earlier guess, a move in the middle of one piece, was wrong. A sum had only the moved tag, one neighbour and a tag of its own. Giving either of the first two a private place cost the judge the same, and it chose the neighbour.
The term before it on the path had the moved tag's other place. The flooded joints between the two were each fitted with one place for each tag, so they pulled both tables out of shape. The judge never tests a joint.

**Fix.** A flooded joint whose sides have been given different places of a tag is added to them, so that they make one claim. That is kept only if fewer tags are then disputed, and nothing is torn or left waiting.

**Cost.** A second solve, while such a joint is held.

**Not covered.** The same with a joint in a sum's boundary, which can't be tested by itself. No run has shown it.

**Test.** Case 130318 of `tests/virtual/test_minorities.py`, which fails with 125.6 mm without this change.
