# Seed 12001317: a misread id became a tag

**Found by** the fault search. We took it for a wrong survey, since that is the kind of its world.

**How it showed.** One sighting of tag 2 was read as 5, and the map had tag 5 there, 420 sigma from its place.

**Cause.** A doubtful step left a chain of six poses. Misreadings were looked for only where tags are typically seen 8 times, which six poses can't show.

**Fix.** They are also looked for where tags are typically seen from every pose but one.

**Test.** `tests/virtual/test_short_context.py`.
