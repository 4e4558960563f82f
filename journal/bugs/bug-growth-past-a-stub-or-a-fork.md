# Growth past a short stub or a slight fork renumbers tags

**Found by** a checker, a model, with `convert`.

**How it showed.** Lengthening a stub of 6 m, from whose face another line turns off, loses 9 of 36 tag ids, as it did in 0.5.0. Growing past a fork of 8° loses 11 of 25. A stub of 20 m and a fork of 20° are right.

**Cause.** The two lines are one heading before the edit, as the legs of a tunnel must be, and two after it.

**No fix is possible** while legs give the tags of one line, and ids count up at a steady spacing from a heading's mouth. The grown drawing has two pasts: the heading was lengthened, or the branch was added.
Those give the same ids to different places. Likewise a line that has holed through may have been dug from either end. Under `--from` the fleet knows the past, and keeps its tags.
Giving each leg ids of its own was thought through. It would renumber a tunnel that is saved again as legs.

**Test.** `test_a_drawing_that_has_two_pasts_needs_its_fleet_to_keep_the_tags_of_either`.
