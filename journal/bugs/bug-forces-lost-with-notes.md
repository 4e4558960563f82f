# K20: lost notes and an absent peer cost a robot its closures' forces

**Found in** the project's own records.

**How it shows.** A robot's own poses lose the forces of its closures with that peer, and can be just over 1 mrad off. The map is right.
A tester, a model, showed that a wiped robot that is fed again while the peer is merely out of range was up to 16 mm and 5.5 mrad off with rough sensors, and said "settled".

**Cause.** Only the two ends' notes held a force. The term is added into a sum, and can't be taken out again. The measurement is in the owner's log, but the pose that it names is with the peer. So no work after the loss can find the force.

**First fix.** A neighbour [keeps a copy](../keepers-of-ends.md), and a robot that still lacks a force says `stalled`. That left a robot with no third robot near, as in schedule 8700153: one damaged file stalled it for as long as its only peer was away.
I had rejected a copy on the robot's own disk, since a wipe takes both. But a damaged cache is the commoner fault, and needs no more than that.

**Second fix.** `robot/spares.py` keeps the pages of ends again, in `forces.sqlite`. A start that finds no notes takes them, if they are of this id and this log. Any other start makes the copy equal to the notes, which also gives an older folder its copy.

| option | result |
| --- | --- |
| the ends in the log | Reasoned. They change after they are written, and the log is synced before each acknowledgement |
| the ends in their own file alone | Reasoned. Damage to that one file would cost them, and the two files could be of different moments after every power loss |
| a copy in each step that changes a page | Built first. Eight robots of `underfold`, with 14 closures a robot-minute, made 0.08 writes a robot-second, of 610 B. A crowd of closures would write in every step |
| **a copy every 5 s, and at rest** | 0.04 writes a robot-second, of 360 B, beside the notes' own 1.09 and 1,280 B. It is never over 0.2 a second while the robot drives. One takes 0.18 ms of CPU |

A copy that lags is as good as notes after a power loss: the robot counts what it lacks, and asks its peers and keepers.

**Cost.** Nothing is sent. The file has one row for each closure's end on the robot's path, as the notes do. That was 0.46 MB a robot-hour, so the main job's 25 closures a robot-minute make about 0.8 MB, beside 10 MB of log. Its 400 robots write it 16 to 80 times a second in all.

**What is left** is a wipe, with the peer and the keeper both away. That is [a limit](../limits.md).

**Tests.** `test_lost_notes_cost_no_force_though_the_robot_is_alone`, `tests/robot/test_spares.py`, and schedule 8700153.
