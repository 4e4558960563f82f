# Making a piece smaller

**The problem.** In a run of 400 robots a piece took 195 B, and pieces were four fifths of the flood. Every robot sends
one when it stops, so they also set the floor of the settle time. With eight landmarks in view a piece took 769 B: 400
robots would need 123% of a link.

Most of a piece was its root, sent as a triangle in the anchor's frame, each column rounded to 2^-7 of its marginal
sigma. That pays twice. The anchor is held far less tightly than the landmarks hold each other, so entries are large
only to say "these move together". And the marginal sigma is the wrong step for a variable that its neighbours fix.

## What I built (67b27c6)

Each row is sent as shares of the rows before it. Those are orthonormal under the piece's own covariance, so one step
suits every share, and the rounding is equally small in every direction. What is left to save is the size of the
shares. I tried predictors on 30 pieces a case, counting log2(1 + 2·|share|) at a step of 2^-7, in bytes:

| a landmark is predicted by | 2.5 in view | 8 in view | 3D |
| --- | --- | --- | --- |
| nothing | 36 | 320 | 64 |
| a rigid fit to those before it, equal weights | 24 | 263 | 48 |
| weighted by their precision | 24 | 227 | 49 |
| and by distance^-2 | 23 | 180 | 46 |
| and by distance^-4 | 22 | 155 | 45 |

The rows are rotated as they come so that only the first three (six in 3D) feel a rigid motion. A landmark that was
not seen from the anchor then has no share in those, and the band appears as leading zeros, which are not sent. The last
pose is the same kind of row, over the landmarks near it, so the split form needs no code of its own.

**Wrong guess: that rows predict each other.** Printed out, neighbouring rows looked alike. Recursive least squares over
the last 4 to 10 rows made the crowded case 8 to 20% *larger*: the likeness had been the error of weights that
fell off too slowly. Tuning the Rice contexts and the weights together gave 1% and 5%. These were scratch scripts, and
are not in the history.

I did not build a predictor that simulates a coarse chain from the shape and the noise. It might take the crowded case
under 250 B, but I put its decoding at 20 to 100 µs, and a receiver decodes a piece about ten times as it sums places again.

## How coarse

1,319 pieces of 60 robots over 7 minutes, with no revisions, against the same pieces at 14 bits. Errors are of landmarks:

| grid, root | B | median, mm | 99%, mm | worst, mm |
| --- | --- | --- | --- | --- |
| the old format | 176 | 0.10 | 1.2 | 2.5 |
| 7 bits, 5 bits | 88 | 0.45 | 8.6 | 13.1 |
| 7, 6 | 95 | 0.21 | 2.9 | 4.9 |
| 8, 7 | 112 | 0.10 | 2.4 | 4.1 |
| 8, 8 | 120 | 0.05 | 0.7 | 1.9 |

I meant to take (7, 6), which halves a piece. **But reviews buy the accuracy back at a higher price.** Whole runs of 100
to 120 s on an instant network, as revisions and bytes of all pieces:

| | old | 7, 6 | 8, 7 |
| --- | --- | --- | --- |
| `underfold`, 24 robots | 18, 52,847 | 56, 38,576 | 31, 38,437 |
| another seed | 21, 50,530 | 65, 37,431 | 31, 36,249 |
| `shift`, 16 robots | 6, 35,367 | 25, 25,202 | 15, 26,032 |
| `levels`, 8 robots | 19, 21,852 | 35, 16,242 | 26, 15,027 |

All ended 0.7 to 1.3 mm from the batch. The coarser one saves no bytes, and each revision costs every robot a solve, so
I took (8, 7). Its target has 7 bits, where the first table's (8, 7) had 10 and the old format 12.

| in view, with closures | old, B | new, B |
| --- | --- | --- |
| 2.5 | 196 | 115 |
| 4 | 328 | 187 |
| 8 | 769 | 432 |
| 2.5, in 3D | 350 | 208 |

That is 56 to 59%, not the half that I wanted, and eight in view still takes 69% of a link at 400 robots. Rounding costs in
proportion to how far the map strays from the shape at which the gradient was made exact. That shape was the
piece's own, a whole sigma away. [Choosing it better](piece-shape.md) came later, and went to accuracy, not to bytes.

## What it cost

Decoding went from 30 to 3.7 µs a piece. It was 7 before inlining: a call that passes six arrays cost more than
a row. The codec grew by about 690 lines, and takes 11 to 16 s to compile. A first run therefore compiles it in a second
process. Writer and reader are one function on a tape that goes either way, with arithmetic that is never fused or reordered,
so both have the same rows to the last bit.
