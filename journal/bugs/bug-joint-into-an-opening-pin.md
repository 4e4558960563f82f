# One life's joint leads into another life's opening pin

**Found by** `driftmap search --seed 11`. Robots 0 and 1 had a tag 29.5 mm from the batch solution of their own evidence, and robot 0 said "settled".
The seed passes just before e07e7286 and fails with it. That commit only adds bits to some conditionals, which changed the schedule's course. The code at fault is older.

**Cause.** One life of robot 3 left a step raw, so its summed path opened after that step, at pose 377. That pin's conditional knew only the path ahead.
Another life, on a wiped disk, summed the same step as a joint. Terms come before raw path, so the belief took the joint, and kept the conditional.
The evidence then had the step, but the pin lacked all that the path before it says. Five poses on, the robot had glimpsed a tag from 47 m, and that lever made 29 mm of the pin's small error.

The pin before the step was rightly dropped, since a conditional states which step outdates its end. None states that of its start.
[An earlier rule](../receipts.md) voids an opening conditional where another's window reaches back over its pin, but the life that made the joint had shared no such conditional.

**A wrong guess.** The tag was seen once, from a pin of a wiped robot, so we expected a [rough pin](../rough-pins.md). The choice had none.

**Fix.** Raw path names the pins that it ties. If a joint's term has taken a raw step's place, a conditional that opens at its end is void (`led_into` in `evidence/hanging.py`).

| the same records, solved again | the tag's error | the evidence |
| --- | --- | --- |
| before | 29.5 mm | |
| with the first, wider rule (below) | 0.03 mm | the same |

The schedule is frozen in `tests/virtual/found_cases.json`.

**What failed.** We first voided it wherever the last step of raw path was summed, even in a sum that can't wait. That broke seven tests in `test_stand_ins.py` and `test_two_lives.py`, where robots lost closures or never settled.

We then also made the joint wait, and used the raw step, if anything named a pin that hangs from the void one. That left a robot of the frozen schedule 110051 stalled, and did not mend seed 11 by itself, so it is gone.
Why it stalled was not traced. Without it, whatever needs such a pin stays out until the pin is stated again.

**Limit.** A step that is in a sum, or in a term with more than that step, voids nothing. And the rule needs the raw step, live or retained. A robot that holds the joint and the opening conditional, but has never had that step, would still use the two together. We have not seen that happen.
To close it, an opening conditional would have to state the step that leads to it, which changes the record.
