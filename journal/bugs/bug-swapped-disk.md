# `--from` took a swapped, longer disk with other measurements

**Found by** the model that fixed `bug-stalled-robot-works-on.md`, as what it had left. The robot then stalled, and ignored the day that it acknowledged.

**Cause.** `used-seqs.json` knew how far each log had reached, and not what was there.

**Fix.** It also keeps each log's last measurement, as a digest and the time at which it was stored. Another measurement there is refused before any robot starts.
Another time, or no entry, makes the robots meet first. Entries are carried over for robots that are retired.

**Wrong guess.** That a meeting is enough for both. The disk came from another fleet, with that fleet's archive. In the meeting it gave robot 0 a stranger's
evidence under robot 0's id, so the innocent robot was refused, and its archive spoilt.

**Left.** After a kill or a wipe there is no sure entry, and the meeting is the only test. A disk has no mark of its fleet.

**Test.** `tests/fleet/test_swapped_disks.py`. **Cost.** One read of each log's last entry as a robot starts and ends, and a meeting before the first further shift on an older folder.
