# Curvature in joint covariances

## The problem

Marginals are widened across their axes for the curvature that a first-order covariance misses
([curvature](curvature.md)). Joint answers at first took each widened marginal as a diagonal block, and left the
cross blocks alone. That is never too small, so promise 3 held and the audit was content.

A test that also bounded the sigma ratio from above failed: two tags in a 120 m mine with 1 m priors had a
relative sigma 2.8 times the batch's. In a straight tunnel surveyed only at the portal it grew with distance.

| Two neighbouring tags, along the map's axes | 340 m in | 890 m | 1,430 m |
| --- | --- | --- | --- |
| Sigma across the tunnel of the robot beside them | 1.2 m | 5.7 m | 12.1 m |
| Sigma ratio, with the diagonal blocks widened | 1.25 | 3.67 | 6.02 |
| Sigma ratio, with every block widened (fb33bbc) | 1.05 | 1.06 | 1.08 |

The widening had entered as independent noise for each tag. In truth neighbours are pulled back along the same
lever, so it cancels in their difference. Queries from the robot's own pose hid this (1.05 throughout), because
they are widened after the change of frame, when the covariances are already small.

## The choice

The term for a pair of positions is `share · (trace(Σᵢⱼ) I − Σᵢⱼᵀ)`: the covariance of both errors turned a
quarter turn. It is a covariance itself, so the answer stays above the batch's in every direction.

The first idea was `√(shareᵢ shareⱼ)`, which leaves each marginal as `/v1/map` gives it. It was not built: each
share is estimated from its own landmark's neighbours, and a 10% difference between two square roots would
leave about 2 cm uncancelled at 12 m of shared error. One share for the whole answer, the largest, cancels exactly.

The example planner's rate of broken margins did not move: 28 of 5,400, before and after.

## A wrong guess about `loopy`

It was expected to break the planner's margins often, since its marginals are far too small. It broke 1.2%.
It also reports no correlations, which errs the other way, and on this route the two nearly cancel. The route
was left as first written.
