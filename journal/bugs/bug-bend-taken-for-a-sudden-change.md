# In a bend, a moved tag cost two true steps and swung the map

**Found by** the fault search.

**How it showed.** A tag moved by 1 m while it alone spanned a robot's path. Two true steps were rejected, the sum beyond them swung about a survey, and a tag was 23 sigma off. The schedule's lost disks had no part in it.

**Cause.** A stretch earns a credit for each end at which odometry changes suddenly, which was judged by the stated noise. In a bend, most steps differ from the last by more than that. So the stretch won with a χ² of 47, against the moved tag's 35.

**Fix.** A change is sudden only against the usual change of that chain.

**Test.** Schedule 8700479 of `tests/virtual/test_untraced_cases.py`.
