# A second day's g2o file brought a prior that no file states

**Found by** a tester of the operator's tools, a model. A robot began day 2 at 12 cm from day 1's start. Every tag ended 6 cm off, at up to 8 sigma, with exit 0.

**Cause.** A set with no prior is held at its first vertex, to 0.1 mm. Once, that is a choice of frame. Twice, it says that both days began at one spot.

**Fix.** If any log has a prior or a survey, a later set with landmarks is not held, with a note. Neither is a lone `FIX` of its first pose at the origin, which programs write for the same purpose.
A set with no landmarks keeps its anchor, since nothing can join it to another day.

**Left.** A fleet that has such a prior on its disks keeps it.

**Test.** `test_a_second_data_set_takes_the_frame_of_the_first`. **Cost.** A day that shares too few tags with the map is in a local frame, until it is given a prior.
