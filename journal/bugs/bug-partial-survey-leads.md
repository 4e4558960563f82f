# True surveys with no height, or no position, were rejected

**Found by** a tester, a model. The fixer reproduced it in a seeded sweep.

**How it showed.** Of 30 drives with five stations and five bench marks, of which up to two were false, 9 lost true surveys. One lost all ten with none false, and two were over 100 sigma off.

**Cause.** The search for a frame by such surveys sees only those that are candidates. One that led its tag was none, and the search then had as few as three.

**Fix.** A survey that gives no point leads only if no sighting is sharper. Three of the 30 still lost their true surveys: with a false one among them, a second placing fitted nearly as well. [Solving each placing](../partial-surveys.md) mended that.

**Tests.** `test_true_ones_are_kept_where_only_lone_sightings_hold_some_of_their_tags`.
