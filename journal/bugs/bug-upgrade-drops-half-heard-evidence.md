# An upgrade drops what release 0.5 had used of a half-heard change

**Found by** a tester, a model, in 2 of 44 folders that were frozen in mid-shift and opened alone.

**How it showed.** One folder lost 38 measurements of a peer's path, and the other 7 closures. Both robots listed them in `left_out`, and said "settled". Release 0.5.0 uses them all from the same folders.

**Cause.** Release 0.6 made two kinds of record wait, since the next datagram could put them out of the belief again: [raw path ahead of several terms](bug-losses-under-other-cuts.md), and [a pin ahead of its own life's next one](bug-early-rough-pin.md).
The first folder has a raw piece tied to a pin whose chain needs three terms that never came. The second has a new pin, over which an older conditional reaches back. Release 0.5.0 had already used both, so there the wait is itself the loss.

| option | why not |
| --- | --- |
| drop the two rules, and let the standby cover the gap | It gives way in company, so the losses for which the rules were made come back |
| answer from a standby that the upgrade makes | The same. With the owner dead, the evidence would leave 30 s after any meeting |
| exempt the records of older releases | A record of 0.5 has the same form as one of 0.6, and a mark on every new one would cost bytes for good |
| exempt them in the upgraded robot's notes | Its neighbours would hold the same records, and use less |
| **name their lives in one record** | Every holder uses them alike, in any order |

**Fix.** `upgrade/early_use.py`. The first start on notes of 0.5 or earlier chooses once with the rules, and once without. Only if the second has more does it publish the names of the lives whose conditionals wait.
Those lives have ended. What else arrives of theirs is treated as 0.5.0 would have treated it.

**Cost.** Two choices at one start. At most one record of a few bytes for each robot, once, and a note of the same.

**Checked** on 67 more folders that 0.5.0 made in virtual time, in ten shifts of eight kinds. Each is of a listener in the middle of a lossy contact, with a relic or something left out. Sixty open whole, two of them by this record.

**Left.** The other seven are of one shift, in which sightings are posted 20 s late, and of two states. One loses a closure, and the other 27 measurements of path while it gains more. In both the first choice is that of 0.5.0, with rough pins in it.
So the difference seems to be the guard on those, which has been changed in both directions since. We did not trace it further. To follow 0.5.0 there would take its whole guard, which has left a tag 60 mm off.

**Test.** `tests/engines/clustered/release_0_5/test_half_heard.py`, on those two folders.
