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

**The rest,** all among sightings that are posted 20 s late. We had blamed the guard on rough pins. Four shifts of that kind gave 55 folders, of which 11 lost something, and the worst 1,304 measurements.

| folders | loss | cause | now |
| --- | --- | --- | --- |
| 3 | 13 to 1,304 | The first review dropped relics, since a choice with rough pins did without them. The belief then found those pins too rough, and had nothing to fall back on | whole |
| 5 | one closure | Its pin is inside a raw piece. Release 0.5.0 reckoned nothing for that, and today's guard finds that it may move the map by 7 mm a sigma | left out, and listed |
| 2 | 27, for 525 more | A sum has come without the pin at its end. A belief can use the sum or the raw piece beyond it, and not both. Release 0.5.0 overrated its rough pins, and took the smaller choice | the same |
| 1 | one closure | Release 0.5.0 loses it too when it opens that folder | the same |

The first is no fault of the upgrade: any robot could delete relics so in the middle of a contact, and lose their evidence for good if the owner then died.
So a review whose choice has rough pins also keeps what the choice without them takes. Keeping only what the review's *first* choice had used mended two of the three, as the exact choice draws on other relics again.
That costs a second choice in a review, only while an owner has rough pins.

Of 51 fresh folders, two then lost three steps. The upgrade had looked for waiting lives only in the choice with rough pins, which the belief refused. It now looks in the one without them too, and all 51 open whole.

In the other seven the answer is right about the evidence that it states, every record stays on the disk, and all is used when the owner is heard again.
To follow 0.5.0 there would take its guard, which has left a tag 60 mm off while the robot said "settled".

**Test.** `tests/engines/clustered/release_0_5/test_half_heard.py`, on the first two folders and one for each later fix.
