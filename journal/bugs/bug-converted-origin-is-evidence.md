# A converted data set brings its invented origin as a prior

**Found by** a tester, a model. Two g2o files of one mine hold nothing fixed. Tuesday's is saved by `convert`, and given to `--from`. If it begins 40
m from Monday's origin, on new ground, its tags are 40 m off in `"mine"` with a sigma of 0.06 m. At 8 m a conflict makes the map 4.8 m wide, and at
0.1 m the prior is believed and bends the map by over six sigma. Given to `--from` itself, the file that begins at 40 m gives a right map.

**Cause.** The recording has the invented prior of 0.1 mm, and nothing says that it only chose a frame. `FurtherShift` takes it out of a `DataSet`
alone.

**Fix.** `about.json` names the robot whose prior is only an origin. Telling that prior by its sigmas was the other option, but a true `FIX` has the same. A recording that an earlier release made must be converted again.

**Test.** `test_a_converted_data_set_takes_the_frame_of_the_map_too`.
