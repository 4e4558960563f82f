# A late camera among keyframes left sigmas of kilometres

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A 30 m drive had a keyframe every third pose and a camera one pose late. Five true steps were rejected, two conflicts were listed, and the median tag's sigma was 26,640 m. With late ranges, fleet 103071 was 9.9 sigma off.

**Cause.** No verdict allowed for a lag unless the owner's chain had shown it. The steps where the speed changed failed, and the cover of their rivals ran away.

**Fix.** [The belief finds the lag](../keyframe-errors.md#lag), and judges without it.

**Tests.** `test_a_late_camera_among_keyframes_leaves_a_useful_map` and `test_a_sensors_error_among_keyframes_is_covered_with_any_camera`.
