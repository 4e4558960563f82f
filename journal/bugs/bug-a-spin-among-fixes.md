# A spin that only position fixes show leaves poses 20 sigma off

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** With no tag in view, and a sound fix at every second pose, a vehicle stood for 3 to 6 s while its wheels kept their speed. In three of three drives, poses at the ends of the spin were 0.3 to 0.4 m off, or 18 to 22 sigma.
One to three true fixes were rejected. Conflicts were listed, and later poses were right. With sound wheels no pose was 2 sigma off.

**Cause.** A few steps in the middle took all the blame. The cover of the steps beside a verdict went by sightings alone.

**Fix.** [One cover](../one-cover.md) lets fixes speak as sightings do. Three drives are within 2.4 sigma.

**Test.** `test_a_spin_that_only_fixes_show_leaves_its_poses_covered`.
