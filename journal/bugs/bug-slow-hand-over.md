# The hand-over before a further shift is slow for a large fleet on few cores. Open, but for a false refusal

**Found by** the fixer who [built it](bug-retired-evidence-dropped.md), a model: 102 s for 120 robots on three cores, and no end in 11 minutes for 240.

**What it waits for.** CPU. With 80 robots on one core, the core was full throughout. Two fifths to a half went to the radios' threads, at about 6 ms a second for each robot, though
little was left to send. The rest went mostly to solves: each robot solves the whole map after its start, and again for the snapshot that shows its evidence. So the work is the
number of robots times the map, done in what the idle radios leave.

**A wrong guess.** Snapshots are asked for a few at a time, and while all robots were busy each took up to a minute. We took that for the cause, and now ask for none while the statuses show headway.
It is not shown to be any faster.

| 80 robots on one core of a busy machine, one run each | before | after |
| --- | --- | --- |
| a shift that was stopped before it had settled | 287 s | 432 s |
| a settled one | stopped at 400 s, on half of that core | 364 s |

The first row also compares two engines, and the load on the neighbouring cores differed.

**What that does fix.** A slow fleet was refused, with "a robot gives no answer", if one snapshot's call timed out, though it was still getting on. Now it is refused only after a minute with no headway.

**Next.** The hand-over needs no solve, only each robot's ranges of `seq`. A call that gives those, and robots that know not to solve, would take most of the work out. A slower clock would do so for the radios.

**Tests.** `tests/fleet/test_slow_muster.py`, on scripted robots. The time needs minutes of real processes, so `test_a_settled_fleet_can_meet_and_show_its_evidence_without_a_solve_on_each_robot`, an expected failure, counts the solves.
A snapshot of an unchanged belief is not a whole one: on a disk of the main job it took 75 ms, against 470.
