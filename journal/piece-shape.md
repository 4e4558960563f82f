# Where a new piece is linearised

**The problem.** With 400 robots the records were everywhere 10 s after the stop, but answers stayed 15 mm off until a round
of revisions had followed them. The error was in dead ends, whose sigmas are 1 to 2 m.

**Wrong guess: rounding.** I encoded every piece of 70 robots over 400 s, with no closures and no revisions, and compared the
map with one from the same pieces linearised at that map in 14 bits. Two seeds, largest sigma 1.4 m, landmark errors in mm:

| linearised at | bits | B | 90% | worst |
| --- | --- | --- | --- | --- |
| the piece's own best fit | 8 | 103 | 1.9, 1.4 | 6.7, 5.4 |
| the same | 13 | 167 | 1.2, 1.1 | 9.0, 6.0 |
| the same, with the exact Hessian | 12 | 155 | 1.2, 1.1 | 9.5, 5.9 |
| its fit with the piece before | 8 | 109 | 1.3, 1.0 | 5.4, 3.7 |
| the same | 12 | 160 | 0.8, 0.9 | 5.0, 5.3 |
| and with a map that is up to 80 s old | 8 | 110 | 1.1, 0.6 | 6.1, 3.9 |
| the same, with bits by swing, and 11 on new ground | 8 to 13 | 128 | 0.6, 0.5 | 6.5, 3.0 |

Five more bits left the worst error as it was.

**Wrong again: the terms that Gauss-Newton leaves out.** Residuals times their curvature seemed the right size, so I added them
to the root by finite differences. Nothing changed, and I did not keep the code. What is left is probably quadratic in the offset: a
piece is stiff along the tunnel and soft across it, so a force along it times a bend is a torque. Coordinates of lengths and turns
might remove that, but every receiver's factor would have to change.

## What I built (b959b89)

So the offset must be small. A new piece is linearised where its own measurements, the piece before and the owner's last belief
together put it. The piece before holds most of what fixes the anchor's heading. The belief gives the shape of any landmarks that
others have mapped, and by one back-solve how far a sigma of bend there swings the map. A piece gets another bit for each doubling of that
beyond 8 cm, and one more bit on new ground.

This does not replace reviews: later passes through a dead end still move its first pieces, which is the worst error in the table.
It does leave them less to do. 12 robots, 300 s, three seeds, no closures, a review about every 70 s and none after the stop:

| | worst, mm | revisions | bytes of all pieces |
| --- | --- | --- | --- |
| own best fit | 2.2, 2.1, 1.7 | 4, 17, 10 | 61,601 |
| foreseen | 1.0, 0.8, 1.3 | 3, 5, 1 | 66,230 |

It costs 8% in bytes there and 20% on new ground, and 130 lines. A draft now depends on when its owner last solved. Records are
still the same everywhere, since only the owner makes them.
