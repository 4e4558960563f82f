# Position fixes count too much if their unmeasured heading is far off

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A vehicle drives west, and posts position fixes as priors with a heading of 0 and a sigma of 100 rad. Over four seeds, 95% ellipses held 78 of 96 poses.
The sigma was as low as 28 mm, where ten fixes of 100 mm allow no less than 31.6. With the true heading in that place, and the same sigma, they held 24 of 24.

In 3D, with such fixes of 0.3 m as its only tie to the mine, one of three seeds rejected 10 true fixes and never settled, since its solve did not converge. With a second robot, `/v1/pose` was 45 sigma off, and a call took 50 s.
With the true rotation in the fixes, the lone robot's drive was right. Four of four drives by hand lost 1 to 13 of their 20 true fixes, and one stalled.

**Cause.** A prior's residual is the logarithm of the whole pose, which scales the position's part by (a/2) / sin(a/2) for a gap of a in heading. That is up to 1.57.
The batch solution has the same residual, so only the truth shows it. The reader of g2o files [avoids this](bug-dummies-decide.md), but posts and recordings don't.

**Why it stays.** The interface fixes that residual, so reading such a prior as a position alone would move the means off the batch solution. Covering the truth would take up to 1.57 times the batch's sigma, which the audit fails.
Neither was built. The manual now says to post the best guess of the heading.

**Test.** `tests/verdicts/test_fixes_and_uneven_poses.py`.
