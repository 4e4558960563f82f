# W24 and K29: a parked robot's status never listed a dispute

**Found by** the tester of faults and load, a model.

**Cause.** The only solve that nobody asked for needed a sighting of the robot's own.

**Fix.** A robot solves before it says "settled" (`bug-settled-by-counting.md`). While evidence keeps coming, it also solves after a gap that grows with the map: 10 s up to 500 tags, and 150 s at 7,500,
where a robot that drives solves sooner anyway.

**Cost.** 40 robots of `underfold` for 120 s, in virtual time: 536 solves in place of 160, and 67 s of CPU in place of 58, with this round's other changes. That is 2 ms a robot-second.

**Left.** In mid-shift the status is as old as that gap. Its ages err on the old side.

**Tests.** The two on a status in `tests/engines/clustered/fleet/test_settled.py`.
