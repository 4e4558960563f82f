# One rule for promotion, and why a closure's term still has no Λ

The rule has since [changed](retiring-closures.md): only its parts for the ends of summed path remain.

**The problem.** A closure's term has η alone, so it is wrong by its force times how much the map later gives way. Three
limits stood in for that, and the answering end ignored one. One `untagged` shift in 60 and one `levels` shift in five
were over 1 cm. In space nearly every closure on new ground was promoted. In `underfold` about one for every two robots
was, nearly all beside a prior, and such closures go on coming all shift.

Figures are the worst distance from the batch in a shift of `benchmarks/accuracy.py`: 8 robots for 4 minutes.

## A conservative Λ: built twice, and dropped

The answer carried the peer's gains in place of its half of the gradient, and the term had Λ = Hᵀ (R + Sa / wa + Sb / wb)⁻¹ H.
That is never tighter than the batch if each path's weights keep diag(1 / w) − C positive, with C the correlations between
its ends. C⁻¹ is tridiagonal, so one banded solve gave each new end 0.4 of what its neighbours had left.

| `levels`, sums 6 bits finer: seed | 1000 | 1001 | 1008 | 1013 | 21 | worst heading | least sigma ratio | sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| η alone, none promoted for strength | 61 mm | 15 | 36 | 24 | 397 | 9.9 mrad | 1.014 | 0.5 to 0.8 MB |
| the conservative Λ | 40 | 4.7 | 25 | 13 | 209 | 8.0 | 1.025 | 0.6 to 0.9 |
| w = 0.3, whatever the crowd | 38 | 5.3 | 17 | 6.9 | 59 | 3.8 | **0.998** | 0.6 to 0.8 |
| all promoted | 3.6 | 1.5 | 2.8 | 2.3 | 2.0 | 0.07 | 1.039 | 1.6 to 2.9 |

It gains a factor of two where ten is needed, for three reasons.

- An end is correlated with about six others, and its pose has 0.055 of the closure's variance. The bound then gives up
  half of the Λ.
- A new closure changes its neighbours' forces, and their terms are gone. That error is a third of the one that Λ cures.
- A robot's own poses bear the frozen forces. They were 0.7 to 3.8 mrad off with any Λ.

Curing the last two needs messages that are affine in the landmarks, kept at both ends and used in every answer. We did not
build that. Nor did we build a force that is revised: a dead owner can't send it.

Those rows had their Λ passed outside the sums. Inside them it made beliefs fail, since the layout takes any row with
information for rigid. So the second build stated Λ only beside a prior, in the pin's own rows. On 15 shifts of `underfold`
(30 robots, 60 s) it was 1.5 mm and 0.38 mrad off at worst. With no Λ and no rule for pins at all, it was 2.1 mm and 0.49
mrad. Landmarks were within 1.2 mm either way. The error was in the *other* robot's poses, which no Λ reaches.

## The rule

`closures/promotion.py` adds up what a frozen force puts at stake. Each part came from a failure.

| part | without it | with it |
| --- | --- | --- |
| s, the pose's variance from the tags' shape, at both ends | the table above | |
| y √s, the turn handed to path that goes on from the window | `untagged` 3054, 1025, 1078: 36, 39, 43 mm, with raw path's pins counted as drag only | 12, 4.3, 1.9 mm if y = 1 is 0.5 mrad, with a limit of 0.03; 2.8, 0.5, 2.6 mm at 0.07 mrad, with 0.06 |
| c √p, summed over one robot's closures beside a pin | `underfold`: 0.49 mrad, from four closures of one robot | 0.24 mrad in 8 shifts |
| x √limit, for the other end's error | search seed 6692: a pose 15 mm off, where x was 0.24 | it passes |

The old limit beside raw path missed seed 3054 because the raw path had not been issued yet. The covariance with the window's
ends needs no such knowledge, and is zero at a blind end, where the robot turns back.

The limit still depends on the dimension. One of 0.01 would promote several in a hundred in `underfold`, where such closures
are isolated. We tried to scale it by the sigmas nearby, but they were 0.2 m where seed 3054 went wrong, and 0.7 m in
`underfold`. The lever comes later.

In the plane the answering end does not consult the sums, so its s is nearly three times the owner's. It now does when its own
figure is over the limit.

## What was wrong in space was not the closures

With every closure promoted, seeds 1001 and 1008 were still 13.5 and 12.0 mm off. Six more bits in the sums took them to 1.5
and 2.8, for under 1% more bytes; the sums have since been [coded anew](sum-bytes.md).

Then there were sigmas of 0.97 to 0.98 of the batch's (search seeds 43, 110781 and 111393), and seed 7007 at 11.0 mm. Three
more bits gave 8.4 mm, and four more in the conditionals nothing. A table's tree allowed corners with a sine of 0.15. Along a
wall with tags 3 m apart that is an offset of 45 cm, so a few centimetres change a torsion's slope by a tenth. With 0.5,
seed 7007 is 3.6 mm off. Three of the next 24 seeds still failed, and neither finer sums nor promoting everything helped.

| seed | 9005 | 9009 | 9022 | 7012 | 8000 |
| --- | --- | --- | --- | --- | --- |
| least sine 0.5 | 10.1 mm | 13.9 | 12.5 | 7.6 | 8.2 |
| an edge's cost over its worst sine⁶ | 14.5 | 15.0 | 4.0 | 7.6 | 7.4 |
| least sine 0.8 (chosen) | 1.8 | 4.6 | 8.6 | 7.6 | 8.2 |

## Where it stands

Fresh seeds, from 11000 on:

| mine | over the limit | worst | least sigma ratio | coverage |
| --- | --- | --- | --- | --- |
| `untagged` | 0 of 58 | 2.1 mm, 0.40 mrad | 1.041 | 95.6% |
| `portal-only` | 0 of 17 | 0.4 mm, 0.02 mrad | 1.047 | 98.5% |
| `levels` | 2 of 58 (11047, 11051) | 11.5 mm, 0.68 mrad | 1.017 | 96.7% |
| sparse tags | 1 of 58 (11016) | 28.6 mm, 0.08 mrad | 1.040 | 97.3% |

Seed 11016 is the same with every closure promoted, or with four more bits, and was 15 mm off before this rule. Sparse seed
9015 is like it, at 12.7 mm, and is 0.3 mm off with nothing summed. So what is left is the path's one linearisation. A tighter
`is_rigid` would keep such pieces raw, but their poses' sigmas begin at 24 mm, and those of `underfold` reach 22.
We suspect barely seen tags in the middle of a table's tree, and have not tested that.

In `underfold`, 100 robots promoted 36 closures in 2 minutes, and 53 before. All 36 are in a robot's first 2.2 s of path, mostly
several of one robot together. That is far from the 0.01% that was the aim. Letting an end read its peer's pin from the belief
would spare them.

## What promotion costs in space

A conditional was 273 B, and each was fitted from its own window of 900 poses or more.

| change | result |
| --- | --- |
| rows of 12 bits, not 15 | 231 B; seeds 1000, 1001 and 1008 at 5.0, 6.2 and 2.6 mm |
| 9 bits | 14% fewer bytes again, and 10.9, 14.2 and 14.7 mm. So it is 13 |
| a column of its own for each landmark | 3% fewer bytes in space, and more in the plane. Dropped |
| one fit for the pins within 300 poses | conditionals 7.2 to 3.4 s of CPU in one shift, and the engine 15.9 to 12.1 |

A fleet in space still promotes about 95% of its closures on new ground, and sends three times what terms would.

## A wrong turn, and a bug on the way

We first took the promotions of 400 robots for a matter of priors. Of 348 in one archive, 160 were, and 156 lay on the raw
first pieces of seven robots.

A joint whose window began at a run's first pose had a message in that pin's frame. Multiplying it with the piece's message
dropped the pin. Pins are now variables of a message, in the message's frame.

## The full rule today

A closure is promoted in these cases:

- It is trusted, is within one robot, is on raw path, or has ends with no tags in common.
- It is at a stopped robot's newest poses, where the map ends.
- It is beside a prior or raw path, or [would move a pin](bugs/bug-force-outruns-a-bearing-pin.md) from which either hangs.
- The map may still move its poses by much, or its crowd of closures leaves out over 1% of the map's stiffness, as most do on new ground in 3D.

Its pull is still agreed by letter, so that the closures beside it feel it. As the owner drives, it asks the peer again at growing intervals, and the same rule decides whether the closure retires.
Its record is then withdrawn, and so is every conditional that nothing names.

The term of a closure that is not promoted travels with its piece's term, if it is agreed within 3 s. It names both paths, or the joint that its force passes through. If they are in two sums, it goes to a
[separator sum](separator-sums.md) for that pair, which a belief uses only while it has both. After a solve at rest, a robot adds any drag on its poses to its cavities, and takes out the pull of any closure that this solve did without.
Each sum counts the closures that pull at each robot, which is how a robot knows that it lacks forces.
