# A path that costs the same at hour 8

**The problem.** After 15 minutes alone, a robot took 82 ms for a snapshot's 901 poses, 320 ms the first time after a
restart, and held 8.4 MB. A shift is 32 times as long. The snapshot is on the way to settling, and so is a restart if a
robot is killed as the measurements stop.

## Poses (459d854)

That was dozens of numpy calls for each piece. A lone robot does not show the other cost.
A piece was fitted again, *at every snapshot*, if
the map had moved any of its landmarks 5 cm from the stated shape. An anchor's heading is good to a few mrad and its
landmarks are up to 30 m away, so a piece passes that limit by only swinging about its anchor. The limit now
grows with the distance, offsets keep position and turn apart so that a swing leaves no error of second order, and a refit is
kept. With pieces placed 96 at a time, 901 poses take 4.5 ms and 28,801 take 108 ms.

A kept refit at first served until the shape had moved by a fifth of the limit. I had chosen that for the means, which err to
second order. Variances err to first order: in search seed 937 a refit that was 0.09 of the limit out of date differed by 0.12%
from the one made after a restart, where 0.1% is allowed. The share is now 0.002, so a refit is in effect kept only while the map
rests. That costs little, since few pieces stray: 4 of 89 placed in that schedule, and none of 1,018 in `underfold` (8 robots, 200 s).

Samples are bytes in single precision, except their covariances, where it could make a thin ellipse too thin. Half
precision would save 2 MB at hour 8, but two fits of one piece could then differ by the 0.1% that a restart is allowed.

## Restarts

To adopt a record a robot compared its checksum with the log, which meant decoding the log a second time, and the first
snapshot then fitted every piece. Now the samples go into a note for each stretch, with the record's checksum and the time at
which the stretch's last measurement was stored. A log that was lost and fed again has other times, so its notes can't match.

The first replay of 8 hours took 25 s, and 20 s of that looked like decoding. It was the garbage collector: the benchmark
lacked the robot's settings, and six stretches of measurements stayed alive as objects. With the settings, and those dropped at
once, it takes 8.9 s. Skipping the log altogether would need notes from admission and the closures too, and is not built.

## Drafts

A query drafts the open piece again, which took 10.5 ms. A warm start from the last draft would be quickest, but a piece would then
depend on when queries came. Instead a fit lands on the grid with the gains that it already has, which leaves three or
four eliminations (7 ms), and linearises in kernels (4.3 ms).

## A disk that is behind its records

Peers hand back a piece of which an old disk has only the start. Its poses used to be left out, up to 400 of them.

| option | outcome |
| --- | --- |
| replace the piece by the part on the disk | exact, but it destroys evidence that has no other copy, and may cut the later path off. Not built |
| give every pose, from the anchor and the landmarks alone (459d854) | the fault search found the last one 1.6 mrad from the batch |
| **give those that the lost measurements cannot move** | built |

What was lost reaches a pose only through the last one held, so it can explain no more of the pose's variance than that
one does. Poses are given while that is under 2 mm and 0.2 mrad. In the tests that leaves out the last 37 poses in 2D and 94 in 3D;
with no tags in view, the whole piece. The fault search's exemption went from any number of poses to 400.

A robot fed *different* data shows it as soon as a piece on its new log disagrees with a record. It then withdraws every record
beyond its log. One empty record over all later poses would be simplest, but it stays as a tombstone that a restarted robot
doesn't hear of, and would beat each new piece for the rest of the shift. So each record gets an empty one of its own span.
