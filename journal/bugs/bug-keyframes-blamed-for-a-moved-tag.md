# A tag that moved among keyframes was not disputed

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A 3D drive had a keyframe every third pose, and a tag moved 0.4 m while in view. Two true steps were rejected and the frame was parted. The tag was not disputed, and one of its places was 11 sigma off.

**Cause.** The test for a move looks at the selection's solution. With the steps out, the tag was only a hinge between two frames, and nothing was strained.

**Fix.** [The test is made again with the steps in](../keyframe-errors.md#a-moved-tag).

**Test.** `test_a_tag_that_moves_among_keyframes_is_covered`.
