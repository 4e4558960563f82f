# A late camera among keyframes leaves sigmas of kilometres

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A 30 m drive had a keyframe every third pose and a camera one pose late. Five true steps were rejected, two conflicts were listed, and the median tag's sigma was 26,640 m. It was the same at b786befa.

**Cause.** Not known.

**Fix.** None yet.

**Test.** `test_a_late_camera_among_keyframes_leaves_a_useful_map`.
