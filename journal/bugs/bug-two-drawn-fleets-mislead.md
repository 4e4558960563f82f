# Two drawn fleets were 322 and 14 sigma off

**Found by** `benchmarks.small_fleets`. Both also fail in release 0.6.0.

## 8200006: a surveyed beacon moves, and only ranges see it

**Cause.** The beacon's last three ranges were rejected. Three arcs cross anywhere, so they made no second place, and the cover for [a move since a survey](../nudged-tags.md) went by the point that a look gives.
The survey then held the tag to 5 mm, 1.7 m from where it was.

**Fix.** That cover now counts rejected ranges too. Two rejected looks may bear each other out, if they end their robot's track and one move makes both pass. Ranges may leave an axis of the move open, so the other place
has the widest sigma of the move's own covariance, with a metre as the prior. The tag's sigma is now 0.7 to 1.2 m. No verdict or mean changes.

## 9410070: the tag size is 3% off in a robot's second drive

**Cause.** The first drive was sound, and summed. The second was raw. A drive had a stretch of its own only if its robot had several *raw* drives, so the only stretch on offer shrank the sound sum too.
That explained the surveys, but left three tags of four disputed. The sum then hung from one tag, which the strained drive had pushed 21 cm aside.

**Fix.** A robot whose own sums are suspect counts them as one more drive. No tag is disputed now, and the worst pose is 3.1 sigma off. It costs three more unknowns, and only for such a robot.

**Test.** `test_a_drawn_fleet_whose_tags_once_misled`.
