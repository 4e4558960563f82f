# A tag that moves among keyframes is not disputed

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A 3D drive had a keyframe every third pose, and a tag moved 0.4 m while in view. Two true steps were rejected and the frame was parted. The tag was not disputed, and one of its places was 11 sigma off. It was the same at b786befa.

**Cause.** Not known.

**Fix.** None yet.

**Test.** `test_a_tag_that_moves_among_keyframes_is_covered`.
