# A rename just after a heal lost a drive, or a backup's closures

**Found by** the fault search, in two of 134 fresh schedules of `new-drives`. In each the robot was renamed within a second of meeting the fleet, so it had heard only a part.

## Seed 42094: none of the new drive was moved

The robot had the first drive's sums, and no word yet of the life that made them. Its own 26 measurements ended sooner than those sums. That is also how a backup looks whose new drive was refused whole, so `rename` began the new id at seq 26, and the drive counted under neither.

**Fix.** It draws that conclusion only if it knows the sums' authors. Otherwise it asks for `--from`, as when it has heard nothing.

## Seed 42027: two closures left for good

The life that `rename` runs had not heard the backup's sum, and told that path again, raw, with six closures. Holders made [stand-ins](../rough-pins.md) for their pins from the raw pieces. With two closures in use, the guard's figure was 6.6 mm. When the peer's pins came for the other four it was 10.4 mm, and all six went.

The pins were 28 to 44 poses from the end of the raw telling. But a stand-in that ended too soon was always taken to follow that end wholly, though an owner's own conditional states how far its correlation has faded.

**Fix.** A rough stand-in works out that correlation, with the code that already decides whether an exact one will do. It counts as faded only under the same 0.05.

**What is left.** The guard still takes all of an owner's rough pins or none, so more closures can cost those that were in use. Choosing a part would not help: a belief is a function of what is held, and no fixed part has whichever came first.

**Cost.** None is sent or kept. A rough stand-in's small solve has one more pose in its covariance.

**Tests.** The two schedules, in `test_new_disks_that_fail.py`.
