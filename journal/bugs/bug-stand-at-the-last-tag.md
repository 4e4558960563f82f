# A stand of the wheels that begins at the last tag was no longer covered

**Found by** a tester, a model, who compared drives before and after [the fix for one false sighting](bug-one-sighting-is-an-endless-spin.md). That fix caused it.

**How it showed.** Wheels stood for 5 s, from half a second before the last tag left the view. One true sighting was rejected. Poses were 9.9 m off, which was 14 sigma, where it had been 1.6.
It was the only one of 60 drives with such a slip whose figures the fix changed.

**Cause.** A slip now goes on beyond the tags only if there is a second sign of it, and `_may_go_on_unseen` found none. Without that condition the test passed.
By reading, a change of pace was sought only between the last kept look and the rejected one, and this stand began two looks earlier.

**Fix.** A change of pace is now sought as far back as sightings can hide a slip.

**Test.** `test_a_stand_that_begins_at_the_last_tag_is_covered`.
