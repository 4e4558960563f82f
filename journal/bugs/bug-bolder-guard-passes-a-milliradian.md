# A closure just within the guard leaves a settled peer beyond 1 mrad

**Found by** a tester, a model, on real processes. The author of the [bolder guard](../joining-two-tellings.md#what-a-guard-refuses) had predicted it.

**How it showed.** A closure of 18 mm named the last pose of an old disk. Its owner said "settled", and was 1.05 mrad from the batch solution of its evidence.
That was the worst of 180 draws, with a sigma chosen to be just within the guard. A built case gives 1.58 mrad.

**Cause.** One limit decided two things: whether the closure is used, and whether its owner may say "settled". It allowed for only 1.5 sigmas of the lost path's pull. The pins of a dead robot's shorter life had the same limit, and the same fault.

**What can't be done.** Between 1.5 and 3 sigmas, two logs put every tag within 0.1 mm and need the peer's pose over 2 mrad apart. So no design is right in both, and the choice is what to say.

| option | result |
| --- | --- |
| three sigmas for use | Built. Nothing is falsely settled, but the choice that does without a rough pin also does without the longer term. A robot lost 240 measurements that it had used, and schedules 120119 and 120150 lost evidence |
| three sigmas, and only the closure stays out | It is in use before its holder hears of the lost path, so it would leave the belief. In 15 draws the position was also nearer to the whole batch with it than without |
| a sharper bound | The lost path moves the last pose by 0.7 to 0.9 of that pose's sigma in a steady chain, and the bound has 1. Nothing is left to gain |
| keep it, and stall every robot | One pose of one robot would stall 400, for good if the owner is dead |
| **keep it, and stall only the robots whose own answers could feel it** | Nothing is lost, and nothing is falsely settled |

**Fix.** The same bound is worked out once more, at three sigmas, over the tags and the robot's own poses alone. If that breaks the promise, the robot says `stalled`, names the robot whose log to post again, and counts it in `unsure_ties`.
That replaces the older warning on raw path, which stalled everybody but only while the owner was in reach. So with that owner dead, a map with a bound of 62 mm had been called settled.

**What it costs.** Nothing is sent or kept, and the bound is worked out only while such a pin is in use. But the stall is mostly needless in fact: at the middle of the band, the chance of passing 1 mrad is about 4%.
The frozen schedules 120119, 120150 and 9 had bounds of 0.42, 0.27 and 0.37 mrad, or 3.3, 5.3 and 4.3 mm. All their answers are right. In the first one robot now says `stalled`. In the other two the bound is on far tags, so every robot does.
In 60 fresh schedules of `second-lives` and 29 of any kind, no robot ended in such a stall.

**The search's judge** had demanded "settled" there, which the two worlds show that nobody can say. It now accepts a stall by a robot that uses a closure at a pose that lost measurements would move, if that pose's robot is unfed or out of the group. I first allowed only the closure's other robot, which overlooked that it moves tags.
It works that out from the logs, and holds the robot to every other check.

**Tests.** `test_a_closure_that_is_used_at_a_logs_end_leaves_a_settled_peer_right_in_both_worlds`, `test_a_closure_just_within_the_guard_leaves_no_settled_peer_off_the_batch`,
`test_a_milder_one_is_used_and_its_owner_does_not_say_settled_in_either_world` for two lives, and `test_the_search_excuses_a_stall_only_beside_a_closure_that_lost_path_would_move`.
