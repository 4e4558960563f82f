# Which records a review builds again

Building a piece again takes its raw measurements: about 10 ms. `v1` did it whenever a piece's shape had moved by half a
millimetre, and a landmark that was only glimpsed moves by centimetres. In ten minutes of eight robots, 3,153 comparisons
led to 17 revisions. But the errors have a long tail: a median piece moves the map by 0.1 mm, and the worst by 13. Every
shortcut below was judged by the worst error against the batch solution, which is 1 to 2 mm when all are checked.

| rule | checks spared | worst |
| --- | --- | --- |
| guess a piece's error as 4% of its own gradient (dab1745) | three quarters | 6.2 mm |
| the same at 12% | a quarter | 1.3 mm |
| skip a new piece that hasn't moved | | 3.1 mm: its rounding still counts |
| check again only when the offset has changed by half (0ede2d6) | 15% | 3.6 mm |
| scale the last error by the move; spare while the sum is under 15% of the share | a quarter, in short runs | 3.4 mm |
| **the same under 6%** | two thirds, in 7 minutes of 12 robots | unchanged, but 10.9 mm in one straight tunnel of six |
| **and never where the move times the swing is large** | | 2.1 mm there |

The last error, scaled, was the best of seven predictors that I compared on 2,144 repeated checks. It fails where that
error was small by chance and the piece has the map on its lever, hence the last row. The swing is how far the map moves
when the piece bends by one sigma, and takes one solve. A piece's error is typically 1% of it. With a swing under 2 cm,
as 62% had in 400 s of 20 robots, none was over 0.8 mm. So a pause spares new pieces by their swing too. While the robot
drives it doesn't, as its path may yet come to hang from them.

## Who causes the revisions after a stop

With a review every 80 s and none after the stop, 24 robots ended 2.1, 6.7 and 7.9 mm off. The pieces' errors summed
in quadrature to 3.7, 5.8 and 7.4 mm, and the pulls' to 0.7, 1.2 and 2.7. Three more bits in every piece halved the error
in only two of six slices of `underfold`: most of it is linearisation, which is the path's to mend.

A review still looks at every piece's shape, in one batch. Over a shift, a review grows from 37 ms to 50.
