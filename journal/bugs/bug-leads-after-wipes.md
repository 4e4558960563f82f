# A variance of 0.68 of the batch's, seconds after a start on an old disk. Not a bug

**Found by** the last tester of the core, a model, once in five recorded runs of four real robots in 3D. A later tester's run had the same at 0.09, on a robot that had met no fault.

**How it showed.** Tags at the hinges between the mine and a local frame were 26 and 28 mm from the tester's batch solution, and tighter.

**Cause.** That checker splits the evidence into rigid parts, and solves each alone. So it leaves out what a path says about the distance between two hinges, which robots [do use](bug-hinges-in-a-line.md).

**Shown.** The audit solves all the evidence together, and shares no inference with the robots. It judged the six recorded snapshots again: each is within 0.4 mm, and no sigma is under 1.048 of the batch's. The planners' queries in those records were not judged again.

The same runs also showed [closures that were lost](bug-second-life-takes-pins.md) and [ages that were too young](bug-ages-too-young.md).
