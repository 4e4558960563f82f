# Summing path at a truck's speed

**The problem.** Three vehicles that drove 240 m each in `levels` left no raw piece at 1 m/s, and 68 at 3 m/s. Raw path in space costs about 170 B a metre on every link, and promotes every closure on it.

**Wrong guess: `is_faithful`,** which an earlier study had blamed at 1 m/s. A wrapper noted which test refused each piece. These are shares of all poses, with no closures, on new ground:

| mine and speed | `is_pinned_down` | `is_rigid` | `is_faithful` | raw before | raw with local frames, leaving `is_faithful` aside |
| --- | --- | --- | --- | --- | --- |
| `levels`, 3 m/s | 45% | 0 | 0 | 45% | 0 |
| a 1:7 spiral, 3 m/s | 47% | 0 | 5% | 52% | 0 |
| `levels`, 7 m/s | 45% | 21% | 7% | 73% | 2%, on another seed |
| the spiral, 7 m/s | 16% | 47% | 9% | 73% | 0 |
| `underfold`, 7 m/s | 22% | 30% | 0 | 52% | 0 |

**The root.** Those tests took sigmas in one frame for the whole fit, which at 3 m/s is 110 m long. A gentle bend grows there with the length to the power of 1.5. But a table states each tag from its
neighbours, and follows such a bend. So each tag and pose is now measured against the rigid motion of its six nearest tags (`path/local_frames.py`), and no limit of those tests changed.
The spiral at 3 m/s then sent 327 kB in place of 810, and ended 0.6 mm from the batch in place of 0.1.

**Failed: the six nearest in a straight line.** On the ramp of `levels` those include the turn above, and 42% stayed raw. They are now the nearest along the table's tree.

## What `is_faithful` still refuses

A term's error in the turn along its piece may be 0.003 of that turn's sigma. On first passes at 3 to 7 m/s in space the median was 0.002, so the limit cut through ordinary pieces.

| tree | median, in 0.003s | 97th percentile | pieces over 0.003 | over 0.006 |
| --- | --- | --- | --- | --- |
| today's | 0.68 | 3.3 | 23% | 6% |
| with edges swapped to lessen the angles' variance; best of six costs | 0.63 | 1.3 | 12% | 1% |
| with edges swapped to lessen the error itself | 0.60 | 1.1 | 9% | 0 |

So the tail is the tree's, at junctions, and the body is the problem's own nonlinearity. The trial also overstates: it moves the tags by their whole sigma, but a pass that does so takes half of the term's weight.
In six dead ends of 400 to 500 m, the far end was off by 0.0004 to 0.0014 of its sigma, and 1.7 mm at most. So space allows 0.006. This is an eased limit, though of the engine and not of a judge.
The plane needs no more, and has [mines that are near the centimetre](bugs/bug-two-sensors.md).

With no trial at all, one junction at 21 times the old limit put a map 6.9 mm off. The better trees were not built, since they give sums more rows, and such pieces now [retire](retiring-path.md).

**On fresh seeds.** 25 shifts of `levels` at 7 m/s, with two robots apart, one dead and 3% false closures, were all within the limits, and none was too tight. The median was 2 mm off, and the worst 7.6 mm,
where the sigma was 2 m. That one is 6.9 mm off at the old limit, 6.6 with joints tried too, and 5.9 with no closures. Its cause was not found.

## Stands

In `deep` a fifth of all poses still stayed raw. A loader stands for 45 s at a face with one tag in view, and turns about it by 15 mrad. Tilts hold only two of those axes.
But such poses tie no tag to another. So a pose that is over 32 from any change of view may be three times as loose.

| `deep`, 4 vehicles, all tagged | refused by `is_rigid` before, in 200 s | after, in 240 s | from the batch after |
| --- | --- | --- | --- |
| with tilts | 17% | 0 | 0.3 mm |
| without | 22% | 0 | 0.3 mm |

Two smaller causes went with it. A piece that shares one tag with the piece before is summed if a sum can test all its tags. A run's first piece goes on until it has a frame's worth of tags, if the log does.

**A bug that this uncovered.** In space a piece may share only two tags with the path before. If its joint travelled apart, the piece was a loose body in its sum, and a belief barred that whole sum until the joint came.
Such a piece now opens a sum of its own.

A stand with closures is [cheaper raw](stands.md).

**Left.** A stand of over 2,400 poses with too few tags for a frame stays raw from there on, at one small record in 15 s.

**Tests.** `tests/engines/clustered/fleet/test_fast_driving.py`.
