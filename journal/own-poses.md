# Own poses from a belief that has none of them

**The problem.** A snapshot has every 20th pose, 28,800 of them at hour 8. A restart may move a mean by 0.1 mm and a variance by 0.1%.

## Linearise at the log's own best fit

Poses used to be linearised where their piece was stated, which is lost with the notes now that pieces go into sums. So the log is
cut into fixed blocks of 200 poses, and each is linearised at the best fit of its own measurements and of about 100 poses on each side.
That is a second fit for all path, but it is a function of the log alone. A block is fitted again at the belief only if that moves
its poses by 0.1 m or 10 mrad. 7,200 poses take 28 ms, of which 11 are for landmarks that the selected inverse doesn't pair.

Gains made a few milliradians from the belief would tilt an ellipse that is 15 m long and 2 cm thin. So the rigid part of the
variables' covariance is taken out and carried exactly, and the gains get only the rest.

## A pose that was tighter than the batch

With tags 25 m apart the old engine gave poses 0.93 of the batch's sigma. I first blamed that tilt, wrongly: it had carried the rigid
part exactly too. In the seed that I traced, the ratio was low only at the stop, while the pose was 0.43 m and 8 mrad from the batch's,
and was 1.05 ten seconds later. The covariance was that of the wrong shape. Pieces now need no revision, and the same seed gives 1.045.

## Closures keep coming

Half of a robot's closure ends fall on old poses, and each shifts the stored poses near it.

| | ms a robot-second, profiled, at 5 minutes |
| --- | --- |
| solve all the forces at every step, to see whether a pin's conditional is stale | 7 |
| only when a piece is issued or at a flush, and keep them until their ends change | under 0.2 |
| fit a block again for each new force | 1.2 |
| keep its links in the scratch file, and pass the force along them | 0.6, with its first fit |

Interpolating a force to the two nearest stored poses would need no links. On paper it is 37% wrong, since a pose's hold fades over
12 poses and those are 20 apart. Not built.
