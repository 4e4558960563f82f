# K19: after part of a catch-up, an answer is centimetres from the batch over its own evidence

**Found by** the independent check, by a model, and traced in a search that was aimed at lost disks (2 of about 1,000 schedules).

**How it shows.** A loose tag is 23 mm off. The error bars hold. The robot says `catching_up`, unless its contact ends there. No lost disk is needed:
three robots that map apart and then meet give a fourth their sums one by one, and in 1 of 8 mines it is 12 mm off before the last. In the other seven the worst is 0.5 mm.

**Cause.** A closure's term is a force on the tags, made from both paths. Its owner sends it once both are shared, to the sum that has its own path, and it names no need after that.
A robot that holds this sum without the one that has the peer's path feels the force, and the tags that this path would hold give way to it.

**Thought through, and not built.**

| way | why not |
| --- | --- |
| the term needs the peer's path | It then goes to the boundary side, which is believed whole or not at all. After a heal the increment is pushed at once and the peer's sum comes with the backlog, so boundaries would drop out for all of the catch-up. A brief contact would then cost evidence that a robot had |
| the same, for strong forces only | The error is the force's turn times whatever hangs from there, which the owner can't bound |
| such terms go to sums of their own | One sum for each pair of sums, or a later term takes the earlier ones out again. Absorbing them brings back the first row |
| an increment waits for its needs | A difference that spans many versions can't be taken in part, and a dead peer's path may never come |

What would serve is a third side of a sum, for forces alone, kept by the sum that they rest on. That is a new stored format.

**Fixed** by the third way, with absorption only where both paths end up in one sum: see `separator-sums.md`.

**Test.** `test_a_third_robot_is_right_at_every_moment_of_its_catch_up`. The search's case 9000515 shows it too, but only with some timings.
