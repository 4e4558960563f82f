# What a robot publishes about its path

**The problem.** A shift makes 230 million poses and a link carries 12.5 kB/s, so a robot must eliminate its poses
and send what is left. The question is what happens at the cut between two stretches.

## Options

The figures in the first four rows are from the study that preceded the code: one 2.4 km tunnel, 16 robots, 600 s,
worst landmark against the batch solution, with a survey every 250 m / every 1,000 m / at the portal only.

| at a cut | worst error, mm | |
| --- | --- | --- |
| drop one odometry step | 8 / 34 to 137 / 620 | failed |
| carry the last pose's conditional into the next message; linearise once | 0.3 / 1.3 / 21 | good unless floppy |
| the same, linearised at the final map | 0.00 / 0.01 / 0.06 | so revisions are needed |
| the same, rounded to 2^-7, 2^-10, 2^-13 | 2 / 17 / 36, 0.1 / 1.0 / 21, 0.01 / 0.05 / 1.7 | rounding matters as much |
| **share the pose at the cut** | below | built |

The plan was to carry. I didn't build it, for reasons on paper only. A carried message is valid only with its
predecessors, so promoting an old pose changes two messages that must arrive together, over a radio that promises
no such thing. Its coordinates (lengths and turns along a chain of landmarks) fail with fewer than two landmarks
and for collinear ones in 3D, so pose graphs would have needed a second kind of message.

With the cut pose shared, a piece is an ordinary factor in the frame of its first pose. Any subset of pieces is a
valid graph, promoting a pose is cutting one piece in two, and one form serves tagged tunnels, bare ones, pose
graphs and 3D. The whole rule against counting twice became "live spans don't overlap".

The cost falls on the receiver: three more unknowns a piece, and a chain of poses through the graph. Where tags
are in view a pose forgets its neighbour within about 15 steps, so the two ends of a 400-step piece are independent
given the landmarks. The owner tests for that and sends the last pose's rows as a second factor. Each shared pose
then touches only landmarks, and receivers fold it away ([folding](release-0.2-design.md)).

## Rounding

The study rounded mean and precision alike, and needed 13 bits. Here the root is rounded coarsely and the target
is then chosen to make the *gradient* exact at the expected shape. The rounding then costs only in proportion to
how far the map strays from that shape, and a revision removes that too. `shift`, 120 s, instant network:

| root | bytes of first pieces | revisions | worst | smallest sigma ratio |
| --- | --- | --- | --- | --- |
| 12 bits | 65,921 | 10 | 0.84 mm | 1.047 |
| 8 bits | 55,024 | 22 | 0.80 mm | 1.048 |
| 8 bits, ends not split | 57,752 | 19 | 0.79 mm | 1.048 |
| 6 bits | 49,647 | 30 | 1.13 mm | 1.045 |

I took 7. Six looks free here, but a graph of one piece has no others to average its rounding with, and that could
use up the whole 5% margin on sigma. [The root is now coded differently](piece-bytes.md), on the same principle.

## Revisions

With reviews turned off, `portal-only` (200 s) ends 19.0 mm from the batch; with them, 3.4 mm, for 202 revisions.
The trigger is the move that a revision would cause, found by one back-solve, and not the change of shape: the same
centimetre of shape is nothing beside a survey and everything near the portal of a 2 km map.

**Wrong guess: that revisions always converge.** They are Gauss-Newton steps. On the DLR set one piece swung 65 cm
back and forth for ever, with a multiplier of about −1.3. Its first pose's sightings belong to the piece before, so
all its landmarks can turn together about that pose; the chart sees that arc as a line, and the piece was under
a strain of several sigmas. A fixed damping of 0.6 after eight tries left the map 10 to 20 cm off after 25 rounds.
Aitken's relaxation from the second try reaches 3 mm in 14. Pieces half as long took 8 rounds but over twice the
bytes. Anchoring a piece at its *last* pose, whose sightings it does hold, should remove the cause; it is untried.

**Wrong again: that exact gradients make rounding harmless.** The straight 2.4 km tunnel, with sigmas of 15 m and
more, settled 10 to 167 mm off in 92 of 100 seeds, and called itself settled. There were four causes, found one
after the other (three seeds, instant network, no closures until the last row):

| change | worst, mm | settled after |
| --- | --- | --- |
| recheck a piece that has moved under 0.5 mm; 12-bit revisions | 27 to 33, or never settled | 25 s or more |
| linearise revisions on a finer grid than 1 mm | 4 to 14 | 26 to 28 s |
| relax only when no new evidence has come between two offsets | 0.9 to 2.9 | 8 to 9 s |
| with pulled closures | 18 to 44 | 8 to 10 s |

Aitken's rule had been reading other robots' new measurements as overshoot. The last row is in
[closures.md](closures.md).
