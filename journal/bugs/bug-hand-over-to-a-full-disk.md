# A retired robot hands over to a full disk, and its evidence leaves the map

**Found by** a tester, a model. Robot 1 drives out of range, and retires under `up --robots 1 --from DIR`. Robot 0's disk is full during the meeting,
and has room afterwards. The shift begins, and robot 0 says "settled" with none of robot 1's 1,638 measurements. They are still on the retired disk.

**Cause.** `Muster` takes any `stalled` for calm, and a snapshot for proof. The evidence was in memory only, and every robot is restarted after the
meeting.

**Fix.** No shift begins if a robot retires while one that stays says that it can't write. A robot that is stalled for another reason too gives only that one, and would still pass.

**Test.** `test_no_shift_begins_before_the_hand_over_is_on_the_disk`.
