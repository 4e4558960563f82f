# Seed 1001: a moved tag got a true step rejected

**Found by** the fault search.

**Cause and fix.** A tag moved round its one neighbour, so the raw path after it matched the sum as well as ever, swung by 0.1 rad, and a true step was rejected.
While a step fails, the two tags that alone join the path after it to the rest are now tested one by one (`unchecked_ends`), as a sum's already were.

**Test.** Frozen as `moved_tag-1001`.
