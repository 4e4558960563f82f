# A dead robot's raw path was lost where it met an earlier life's sum

**Found by** the fault search (seed 8100129): once in about 2,000 schedules.

**How it showed.** A robot sums its path, loses its disk, shares the same path raw among strangers, and dies before the two groups meet. When they do, a robot that had all of it loses one piece, and every closure on the raw path that the sum covers.

**Cause.** The sum comes first, and can't give way, since other robots are in it. So the raw pieces that it overlaps are skipped, and with them the poses that closures and the next piece name. Only the owner could have given their conditionals.

**Fix** (`stand_ins.py`). The skipped pieces are the same measurements, so each robot works those conditionals out from them. It solves the pieces around a pin by themselves, takes the joint covariance as the pin sees it, which has no gauge, and keeps the part that moves with the pin.
That is exact where the pieces reach to the ends of the summed path, to the pin before, or to a conditional that looks only ahead. At any other end it measures the correlation with the pin, and gives up above 0.05. With closures two sigmas off, maps are within 3 mm, and the one case that we ran in 3D was within 0.1 mm.

**What failed.** From the last piece alone a pin is up to a sigma off. A limit of 0.01 refused a pin 90 poses from the end. A pin that is given the pin before it needs no two tags, and at first we asked for them.

**Cost.** One small solve for each such pin, which is kept. A stand-in lacks the shift that closures in the sum give its pose, which was 0.6 mm in the one case that we looked at.

**A sum that ends inside a piece.** A piece is a factor, and can't be cut. If the sum has that robot alone, it now [gives way](bug-shorter-sum-wins.md).

**Open.** If it has other robots too, the rest of that piece is lost, with the pins that need it: up to 15 s of path. That was 4 of 80 aimed schedules. From A + X and X + R there is no way to A + X + R without X by itself.

| weighed | why not |
| --- | --- |
| the custodian gives X, to be taken out | in most of those schedules the custodian was the wiped robot |
| voiding the sum | every other owner floods hours of path, and a dead one's is lost |
| halving both, as in covariance intersection | the means are then not the batch's of any evidence |
| sharing a backlog as single measurements | 3 MB for each hour of log |

**Tests.** Case 8100129 of `tests/virtual/test_lost_disks.py`, and `tests/engines/clustered/fleet/test_two_lives.py`. The open case is `paused_in_a_shared_sum` of `test_two_tellings.py`, an expected failure.

**Closed since:** a term can be [taken out of a shared sum](../receipts.md), and the open case passes.
