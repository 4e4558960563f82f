# A variance of 0.68 of the batch's, seconds after a start on an old disk. Not traced

**Found by** the last tester of the core, a model, once in five recorded runs of four real robots in 3D.

**How it showed.** Three tags were in a local frame between tags of the mine's, 25.6 mm off, with 0.68 of the batch's variance. The final answers were right.

**What is known.** It may be the [hinges](bug-hinges-in-a-line.md), or the checker's own split into rigid parts. The fault search once met the same state (seed 12000190): a tag that
joined the mine to a local frame of raw path was 162 mm off, at a sigma of 0.29 m. That schedule took another course after the next change, so there is no test.

The same runs also showed [closures that were lost](bug-second-life-takes-pins.md) and [ages that were too young](bug-ages-too-young.md).
