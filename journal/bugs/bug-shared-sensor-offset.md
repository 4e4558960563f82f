# One robot's camera offset is used for all in a folder of g2o files

**Found by** a tester, a model.

**How it showed.** Two g2o files, one for each robot, each have their own `PARAMS_SE3OFFSET 0`: 0.2 m ahead, and 1.5 m ahead and 0.8 m up. `driftmap run` on the folder exits with 0 and no note, and the first robot's tags are 1.5 m and 90 sigma off. With different offset ids they are within 2 sigma.

**Cause.** `_Reader._offsets` in `formats/g2o.py` is keyed by the id alone, so the last file wins.

**Fix.** A line goes by its own file's offsets (01720e64). The tester's case then passed.

**Test.** `tests/formats/test_g2o_folders.py`.
