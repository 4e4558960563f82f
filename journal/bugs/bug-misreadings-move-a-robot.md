# Two misread ids threw out a true prior, and put a robot 280 m off

**Found by** a tester of the fixes, a model. It came with the fix for [a mark beside a tag](bug-mark-beside-a-tag.md), and was never released.

**How it showed.** Two sightings of 2,200 had the ids of surveyed marks in another drift, and by chance the same distance. They joined the robot to that drift, with a sigma of 9 cm and no conflict.
With 0.3% of ids misread at random, it happened in 3 shifts of 20.

**Cause.** A survey of an id, wherever it was, sent a glimpse at another tag's spot to the judge. We had tested one misread id against its survey, within one frame. Two are enough to join frames, and to outvote a prior.

**Fix.** Only evidence that has the id beside that very tag counts. A survey bears out nothing.

**Cost.** Part of the first bug is back.

**Test.** `test_two_misreadings_as_surveyed_marks_move_no_path`.
