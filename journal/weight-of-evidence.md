# A sensor's error is covered by the weight of the evidence for it

**The problem.** About twenty known wrong answers were about calibration, at up to 122 sigma. We took them for one design fault, the threshold at which a robot is sure.
Printing each fit showed that only two were. Most were plain mistakes in the estimate, and each has its file in `bugs/`. Three decisions remained.

## How much of an unsure error to cover

The posterior's second moment is p · (m mᵀ + C). Its C can't be used: with no evidence p is 1%, and that alone would double a blind drive's variance within 625 steps, by reckoning.
So a share of the likeliest error is covered. It is nearly whole once the chance is 5% beyond what noise commonly gives.

| option | the pose after a minute of tags and 90 s without, in sigmas | sound robots |
| --- | --- | --- |
| nothing until sure | 7.0 | 1 of 400 is sure at some time in its first minute |
| a share from the prior chance up, in sums too, scaled for a 2D ellipse | 4.9 | |
| the same, scaled for an interval | 4.0 | 5.5% have a share at some time. One frozen drive drew 3.8 sigmas in its first span, and stayed 1.19 times too wide |
| in raw pieces only | 4.8 | that drive passes |
| also in sums that are nearly all one robot's, by its raw path's share; from twice the prior chance up | under 4.5 | 3% at some time, and 0.5% after 1,200 steps (4% and 0.8% of 120 drives in 3D). In a frozen fleet of eight, a draw of 2.7 sigmas made a gap between two tags 1.19 times too wide |
| **only where nothing is sighted, and 1.4 times as much** | under 4.5 | as many have a share, but it widens nothing among tags. That fleet passes |

A term can never take its share back, and a raw piece can be issued again. For the second row we had put the share in a sum's third column of flaws, with a minus sign to tell it from one sure robot among many.

Publishing each robot's latest share would cover sums too. It was not built. Of 400 sound robots a few would always publish after their last solve, and the whole fleet would solve again within its 30 s.
So among tags an error is still covered only once its robot is sure. Of 20 drives of 150 m at 3 m/s and 5 Hz with 0.1°/s, five were 8 to 10 sigma off. That was with the share on all raw path. Their logs showed the bias by 2.0, 2.3, 2.7, 2.8 and 3.4 sigmas.

No rule on that evidence can mend both this and the sound robots that are widened. The sound drive that the audit fails shows a bias by 3.0 sigmas, and four of those five biased drives show theirs by less.
Counting the share among tags would cover the fifth, at the cost in the table's fifth row.

## Path that was summed too early

| option | verdict |
| --- | --- |
| count earlier terms' bias by the root of the share of path that is sure | built, since it removes a jump at a tenth. It left the failing case at 7.5 sigma: those terms had stated half of the bias |
| keep path raw until the gyro is known | not built: every sound robot pays |
| let later terms overstate | not built: the bend is then in the wrong place |
| a couple on two tags at each end | not built: by reckoning, two tags give way about as far as the whole tunnel bends |
| **publish the η of the difference, in a table with no information** | 7.5 to 1.9 sigma |

It is an ordinary claim, so the judge takes it out too. Its rows took 140 bytes in the one case that we printed. Only a sure robot whose terms fall short sends one.
The owner doesn't keep what its terms stated. It works that out again from its log, at about the poses where it cut them.

Two wrong turns. We first published only if the unstated turn was twice the stated one, but a turn shortens a tunnel by its square, and we made that a quarter.
And the estimate "at" an issued pose takes in its whole span, so the first hindsight saw almost nothing to mend.

The first version had two bugs of its own. It looked back over the newest run alone, so the noise in a sound Monday's terms still counted beside Tuesday's bias: 5.3 sigma, and now 2.6.
And a hindsight's rows belong to no author's sums, so they pushed on that author's unknown stretch, which nothing held. One drive of six inferred −68%, and was 8 sigma off with a sigma of 200 m.
They now have no say in any stretch (`test_what_is_learnt_later_is_not_taken_for_a_stretch`).

## What a break forgets

Starting afresh at every break would leave a robot whose odometry often drops out with no calibration. Pooling until a test shows a change lets a sound Monday hide Tuesday's bias.
So the rule is one-sided: earlier runs count only if together they show an error, and the likeliest change is not at that break. Neither alternative was built.

## The cost with sound sensors

Eight robots of `underfold` for 90 s, on busy cores. The owners' fits took 7.5, 8.5 and 8.0% of the CPU before, and 9.2, 10.8 and 9.1% after, in alternate runs.
Most of that was each step's pace, worked out again for every variance. With that shared, one run gave 6.1%. The belief's part was 3.3 to 4.8% throughout.

## What is left

- A bias of ten sigmas a step can still cost a peer's prior: one of four seeds in virtual time, and one of three on real processes. The estimate was right, and we did not trace it.
- Of over 240 sound drives with 30 m of tags and 70 without, three had a share. One had poses 1.28 times the batch's, which the audit fails.
- A gyro's bias is taken to follow each step's sigma, and not its time.
- Sums have no higher orders, so a scale of 6% against surveys leaves means 27 mm off the batch.
- With ranges alone there is no fit, so only jitter is found. A late camera was 7.7 sigma off, and ranges that were 6% short 18 sigma.
- A lone robot with no surveys still blames its wheels for a wrong tag size, as the manual says. One drawn fleet was 25 sigma off.
