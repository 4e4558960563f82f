# Ranges to one wall of tags shaped nothing

**Found by** the fixer of [ranges that joined no frame](bug-ranges-join-no-frame.md), a model.

**How it shows.** A robot with ranges alone and no prior drives straight beside one wall of tags. It may be on either side, so it stays in a local frame. Its ranges are listed as used, but a tag is 10 cm from
the batch. Error bars are at least the batch's.

**What is known.** There are two batch solutions. We solved the test's mine from both sides, for ten seeds:

| | least | most |
| --- | --- | --- |
| χ² of the mirror image, less that of the true side | −8.6 | 14.3 |
| the largest gap between a tag's two places | 1.5 cm | 16 cm |

The mirror image fits better in five. In the test's own seed it wins by 0.09, and is 7 cm away. That is where an earlier try, which took the side that fitted best, ended; the audit has the true side.
So no rule that goes by the fit can pass the test as it stands.

**Not built.** A robot could take the better side and cover the other in its error bars. The audit would then have to solve both, and accept either.

**Fixed** since: robot and audit [both solve from either side](../mirror-images.md), and keep the lower.

**Test.** `test_ranges_to_one_wall_of_tags_shape_the_map_as_in_the_batch`.
