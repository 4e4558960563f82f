# Three leads after wipes and old disks

**Found by** the last tester of the core, a model, in five recorded runs of four real robots under faults. None is traced, and none has a test.

1. **Closures lost for good.** In 2D, with 1,000 closures and some trusted, robot 3 was wiped at 56 s, restarted at 60, fed the same log, cut off
   from 66 to 69 and killed at 72. Robot 2 was paused from 53 to 73. Robot 0 used 241 closures at 66.7 s that no survivor used at the end: 127 of robot 2's to
   robot 3, and 114 of robot 3's. All said "settled". It may be a contact that ends between a sum and its pins' conditionals, on a larger scale.
2. **A variance of 0.68 of the batch's,** and 25.6 mm, in 3D, seconds after a start on an old disk. Three tags were in a local frame between tags of
   the mine's, so it may be the [hinges](bug-hinges-in-a-line.md), or the checker's own split into rigid parts. The final answers were right.
3. **`peer_age_s` 2 to 3 s too young,** in two runs, after a peer was wiped and fed again.

We ran the first one's load four more times; its faults go by the clock, so each run differs. In two, a robot's evidence shrank, by 57 and by 2
measurements. In three, an age was too young after a lost disk, by 2 to 17 s. One had not settled at 30 s, on a busy machine. So the first and third are
real bugs, and the first is the one to trace next.
