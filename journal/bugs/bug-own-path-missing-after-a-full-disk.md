# After a full disk, an answer lacked some of the robot's own path

**Found by** the fault search, in 2 of 1,120 fresh schedules, minutes before the release was frozen. Neither is shrunk, and they may be two bugs.

| seed | what happens | in 0.4.1 |
| --- | --- | --- |
| 13001071 | a tag has moved, and the disk is full again and again. The robot's evidence lacks its own `seq`s 873 to 994, yet it gives a pose from among them | the seed passes, perhaps by timing alone |
| 13001064 | a robot was wiped among strangers, and later has a full disk and some time alone. Its evidence lacks its own first measurement | it fails too |

In the first, the robot's own draft term lies between two doubtful steps. The belief bars it as unplaced, and its poses are given all the same. The second is not traced.

Both robots say `catching_up`. The trials end there, so we don't know whether the path comes back.

**Tests.** `tests/virtual/test_full_disks.py`, expected to fail.

**Closed since:** the owner now [chooses as its neighbours do](../receipts.md#the-owner-is-not-special), and the tests pass.
