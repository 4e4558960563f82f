# Error bars that allow for curvature

In a straight 2.4 km tunnel tied only at the portal, exact first-order ellipses held the truth 83% of the time
(500 seeds, every tenth tag). A heading error moves the far end sideways by metres and so pulls it back by
decimetres, and the ellipse is only centimetres thick that way.

## The options

The term has to be cheap for 7,500 landmarks, and the same on every robot to 0.1%. Only the last was built.

- **Sample the second-order error.** Exact in principle, but it needs dozens of solves, and its noise would differ
  between robots.
- **Solve once for the mean shortening.** It cancels round a ring, where the variance doesn't.
- **Use the distance to the nearest survey as the lever.** A hairpin that ends near the portal gets a lever of
  metres and an absurd heading error; a weak joint far from any survey gets none.
- **A local product.** The second-order error is about ½ θ × e, for the local heading error θ and the first-order
  error e. Its covariance is a constant times σθ² (trace Σ · I − Σ), and needs no lever.

## The constant

| constant | why | landmarks held | median sigma ratio, thin axis |
| --- | --- | --- | --- |
| 0 | the 5% margin alone | 84.8% | 1.05 |
| 0.44 | the mean square when heading is a random walk | 95.3% | 2.07 |
| 0.75 | the mean square when the tunnel swings as one | 96.3% | 2.55 |
| 1.75 | that case's 95th percentile, a chi-square's | 97.4% | 3.70 |

We took 1.75. The synthetic tunnel would pass with less, but a stiff tunnel on one uncertain heading would
not, and with a survey every 500 m the term adds only 0.3% in 2D and 3% in 3D.

## Where a landmark gets its heading

The obvious source is the poses that saw it. But each robot folds away everyone's poses but its own, so robots
would disagree. A landmark takes instead the variance of the direction to its two nearest neighbours,
whichever is less, after removing what the pair's own noise explains. That depends on the landmarks' joint
covariance alone.

## What it misses

Between two surveys 2.4 km apart, the heading is best known in mid-span, just where the sideways error is
largest, so the local product is small. Over 1,500 seeds in 2D, ellipses held 95.3 ± 0.7% of landmarks and
95.0% of poses: on the line, with no margin. A constant of 2.5 gave only 95.5% and 95.1%, so we left it.
