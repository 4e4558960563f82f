# When a prior, a tag or a sigma is what's wrong

**Problem.** Only closures, surveys and lone sightings could be rejected. One wrong prior moved its peers' tags by 34 m,
a tag that had moved was put halfway, and a robot that understated its noise widened everyone's error bars.

## Structure from the claims alone

A warm selection used to build on the last one's bodies and tracks, with lists of shaky ties to test again. Now bodies,
tracks and associations are found from nothing each time (about 10 ms on a full mine), and the past gives only values and a
guess at what is in. Associations that are nearly in place are made before the solve and checked by a score test. On 17
public pose graphs, some spoiled, the same numbers of closures are kept and lost as before, except that `MIT` with half
false went from 6 kept and 3 lost to none (it varies by seed), and `mit_tunnels` loses 1,666 for 1,656.

A belief from nothing first guesses that the claims agree: 0.2 s on a full mine, against 1.9 s for the cold growth. We
tried that guess on pose graphs too. It always failed, and wasted up to 2.9 s (`dgs_49robots`), so it needs sums.

## Priors are counted, not weighed

The votes have since become [prices in one cost](one-cost.md).

The leave-one-out test can't fault a prior that alone places a body: I − P is zero, and what stands in for it is
rounding, which for a prior of 1 µm allows a rival only ten of its sigmas. Pricing such swaps by the truncated cost would
also let two false closures beat a true prior. So priors go in first, by pairwise agreement, and at each cut that a few
anchors hold the two sides are counted, with a closure as a quarter of a vote and each sighted tag as one. On a tie the earlier name stays, the
status names both, and each covariance grows by a third of the squared distance to the other answer. A lone closure
never makes a conflict: early in a shift every robot hangs on one prior, and each false closure would blur two maps.

## Drift or false surveys

A rule such as "keep them if a quarter fail" can't tell a biased gyro from two wrong surveys among eight. Comparing
the two explanations by likelihood can, since under drift the surveys that pass fit badly too. With a bias of 0.1°/s and
surveys every 100 m, the plain gate lost a survey and the comparison keeps all 13, with error bars twice as wide. While
drift is assumed, every selection is cold.

## Private landmarks

The losing side of a clash keeps its piece, with that landmark as a variable of its own. We first let all the losing
pieces share one. The evidence listed each range by itself, so the map was 44 mm from the batch that it described; with
one variable a piece it was 2.8 mm. (They [share one again](two-places.md), now that the evidence can say so.) Any track of a piece or sum disputes a tag, unless it lies on another tag, which makes
it a misreading. An amendment takes the copy that its rows fit best. That must be measured from its own nominal
values: from the merged table's, the wrong copy fitted exactly, and bent a 3D tunnel by 26 cm.

## Wrong sigmas

Scaling every robot by its own residuals would move the means on real data, where robots differ by small factors.
Rejecting the robot would leave it without a map. So only one that is over 4 times noisier than the median robot,
relative to what it states, is reweighted and named. This needs pieces with some redundancy of their own.

## What is still wrong

- Comparing each belief with a forced cold one, none of 2,051 differed in the fault search. With twin tags, moved tags,
  misreads, a wrong survey and a wrong prior all at once, one of 281 made another piece's landmark private: the ends
  that were once suspected are carried from belief to belief.
- MRCLAM's sightings reach the belief one by one, 20,000 of them, since sightings of robots cut its paths at nearly
  every pose. The growth then takes 27 s and loses 1,350. Putting all in at once ended in local minima, at costs of
  57,000, 31,000 and 47,000 from three stages of the growth, so it was not kept.
