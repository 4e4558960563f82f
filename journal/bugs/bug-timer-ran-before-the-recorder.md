# A timer's first copy passes for a picture

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A node broadcast the last pose of tags that it had seen before the recorder started. Each that was seen again later got one false sighting, up to 16 m off.

**Cause.** `_sent_again` keeps the first of equal rows, even if the bag begins with it.

**Fix.** A first detection that is repeated, and came in the bag's first second, is left out too.

**Test.** `test_a_timer_that_ran_before_the_recorder_misplaces_no_tag`.
