# A drawing that was saved with other heights left the map's

**Found by** a model, as a lead that a fixer then reproduced.

**How it showed.** A mine's own heights and the national ones were laid 3,000 m apart.

**Cause.** `Grid.taken` only scaled heights.

**Fix.** The offset is added. If either system names no heights, the tunnels' ends say whether to add it.

**Test.** `test_a_drawing_that_is_saved_with_other_heights_stays_at_the_maps`.
