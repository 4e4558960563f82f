# Odometry that says nothing of roll and pitch

**The problem.** A wheeled robot often states a sigma of 100 for each step's height, roll and pitch. Among tags, 100 m of that left the robot `stalled`, with a solve that had not converged, and the audit could not check it.

**The cause is the input's.** A pose with under three sightings may turn about them, and its steps hold it only by the square of that turn. So it has two or more best attitudes, and each moves the rest of the path a little.
I solved one robot's claims from seven starts, with every pose's height, roll and pitch nudged by a sigma of 0.1:

| sigma of roll and pitch | drive | χ² of the results | their tags apart | steepest pose |
| --- | --- | --- | --- | --- |
| 0.09 | 40 m | three minima, 755.7 to 756.1 | 18 mm | 0.13 rad |
| 0.3 | 40 m | four minima, 720.8 to 721.9 | 26 mm | 0.21 rad |
| 100 | 100 m | 823.4 to 825.3, none converged in five solves | 1.2 m | 2.5 to 3.0 rad |

So these data don't define a batch solution to a centimetre, and the cheapest that I found have the vehicle upside down for a moment. In the first two rows the robot says "settled" in one minimum, and the audit finds it 13 and 30 mm from another.

**Other seeds are worse.** Of nine drives at 0.09 or 0.3 rad, three were at the batch solution, one stalled, and five said "settled" 13 mm to 6.5 m from it. The last had 0.12 of the batch's sigma in some direction.
In all nine, and in three more at 100 rad, every tag and pose was within 3.4 sigma of the truth.

**Wrong guess:** the rounding of values under a loose sigma. With 14 more bits the 30 mm did not change.

| option | verdict |
| --- | --- |
| a better solver, or more steps | It would end in one of those minima, and the audit in another |
| take a step's sigma of roll and pitch to be at most what a vehicle can do | It is what the user means, but it is information that nobody posted. The audit would have to add it too, and a drone's flip would be rejected. Not built |
| post a `tilt` with each pose | The 40 m drive then settles at the batch solution, with the sigmas of 100 |

**Test.** `test_loose_roll_and_pitch.py`. At 100 rad and with no tilts it is an expected failure, since the audit finds no batch solution.

## Whose minimum is the lower?

In eight drives at 0.09 and 0.3 rad, the robot's χ² was the lowest found in seven, to within 0.03. In the drive that is 6.5 m off, the robot has 826.93 and the audit 827.57.
There the robot's snapshot is within 0.5 m of the true height, and it is the audit's pose that is 6.5 m up.

So I tried to mend the audit. Its second start held the answer's poses and tags still until the rest had converged, and then freed them.
That drive then reached 826.90, and was 55 mm off. But the same three of the eight stayed over 1 cm off, by 13 to 55 mm, since a snapshot has only every twentieth pose and the others have minima of their own. It was not kept.

## Starting from every pose

`run` already saves each robot's whole path, for the exports. The audit's second start now begins there, and as before it keeps whichever minimum is lower. So it can only hold an answer to a better solution than it did.

| 16 drives, at 0.09 and 0.3 rad | from the snapshot's poses | from every pose |
| --- | --- | --- |
| over 1 cm from the audit | 3: by 13 mm, 30 mm and 6.5 m | none |
| the audit's χ² in those three | 755.79, 721.74, 827.57 | 755.73, 720.88, 826.93 |
| the robot's distance from that | | under 0.1 mm, with 1.05 times its sigmas |

So the robot had been right, and the judge wrong. A test shows that a path in a worse minimum excuses nothing.

**The stall.** None of 32 drives at 0.09 and 0.3 rad stalled. At 100 rad one of 11 did, and said that its solve had not converged. That is true, and the solver was left alone.
At 100 rad the audit still finds poses that may face any way, even from the robot's own, and says that it can't check. The tags and poses cover the truth.
