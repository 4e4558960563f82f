# A second reading of the losses that were closed without a fix

I am a model that wrote none of these changes. I read the differences since release 0.6.0 in the fault search, the promises and the tests of lost disks and used ids, and those in the audit's timing and the simulated mine.
I asked three things. Do two worlds give the robot the same inputs, and need different answers? Does a new test assert all that can still be promised? Does a changed judge still catch what it should?

An answer is *only cautious* if it is right about the evidence that it names, and covers the truth. Such a case is no wrong answer, but it stays a known issue.

## What I did not accept

| case | what I read or ran | verdict |
| --- | --- | --- |
| closures that the wrong drive has rejected, with their owner dead | The test compares all letters but the owner's. Those differ, and the judge heard them. So a robot threw the difference away, and another design could keep it | **Not undecidable.** It is only cautious: the map is exact without them, and they return with their owner. It stays a known issue |
| closures of release 0.2 with a robot that is gone | The two worlds change only the gone robot's closures. I ran the upgrade, and 16 closures leave: 9 are that robot's, and 7 are the survivors', whose sigmas are still in their logs | **Undecidable for the 9.** The 7 are only cautious, and stay a known issue |
| the budget's line for joined sums | It failed because the bytes grew from 205 to 345. It was then allowed to grow, and also raised from 450 to 600 | **Not agreed as a line that is met.** The growth is the open bug of long accounts, and the failure gave no reason for the higher ceiling |

## What I tightened

**The excuse for a stall beside lost path** accepted a stall for any reason, if only the robot used a closure near the end of a short log. I gave a robot the reason "its solve has not converged", and it was excused.
The rule's author then found a real case: in schedule 8500049 it had come to excuse a missing force. The robot must now give the lost path as its reason, and the logs must still bear that out.
Schedules 120119, 120150 and 9 pass, and 8500049 shows its stall again. The manual's list of exceptions lacked this rule, and now has it.

Some slack is left. The judge doesn't ask whether the closure is sharp enough to matter, so the search would miss a needless stall beside a loose one. `test_an_ordinary_closure_at_the_logs_end_is_used` holds that.

**The test of schedule 7544** no longer guarded its fix. With the new excuse for a standby, the engine of 0.6.0 passes that schedule too. The test now runs without the excuse. The old engine then loses 271 measurements, and today's passes.

## Two worlds that I accept

| case | what I read or ran |
| --- | --- |
| an untestable closure to a newcomer | Every log, record and letter is the same bytes. Leaving the closure out would be a loss in the other world. The new test asks for the exact map of the logs as posted, and for no claim to the mine's frame |
| closures that were read against a second drive | The test compares two batch solutions, and no robot's bytes. But the pose is inside a piece whose disk is gone, and the manual already said that such a closure can't be used |
| a short new drive on a running backup | Records, sums and letters are the same bytes. The test needs a built collision of checksums, but a stronger checksum of a whole piece would not vouch for a part of it either. Holders must keep the first drive's map, and count their doubt |
| forces after a wipe | The wiped robot has the same log, and maps that agree to 0.1 mm. The test compares means and not bytes. A robot that met the owner could have been sent the forces, so this also rests on the count of bytes, which an earlier reader accepted. The new tests ask for `stalled`, the count, covering error bars and 1 cm |
| sharp closures among rough sensors | One survivor has used the closures and the other the longer path, and no answer can have both. The test names exactly what leaves. Schedule 9920025 has no pair of worlds of its own, so I count it as only cautious. It lacks six more closures than it lists in `left_out`, and I did not trace those |
| a stalled map 62 mm off | The tags have one shape, and places 3 cm apart. The robot says `stalled`, and its test holds it within two sigmas |

Three tests of the guard asked for "settled", and now ask for `stalled`. The authors' worlds have rough sensors, while two of those tests have usual ones, so I built the worlds again with usual sensors.
Noise of under three sigmas in all leaves the tags within 0.001 mm, and turns the pose by 2.4 mrad. So I agree. The tests keep their checks of accuracy and evidence.

## The judges of new drives and used ids

I ran the new judge on the engine of 0.6.0. It fails 7516, 7523 and 7530 for lost evidence, 7701 for lost forces, and 9007 for a pose that moves at a restart. Of the six that I tried, it passes only 7544, as above.

| change | verdict |
| --- | --- |
| a robot that counts an outcast owes the old id only up to the backup's end | Agreed. The old judge set one drive's seqs against the other's log. What the robot had of the first drive before the swap is still owed |
| the engine is asked whether it ignores its log | Agreed. The status hides that only while it gives another reason not to be settled |
| a stranger's closures to pose ids of both drives may leave | Agreed, with the slack that its author names: also if the first drive had pinned that pose. The manual had said that nothing is lost, and now has this limit |
| an unsettled robot may answer by the second log for 30 s after the rename | Agreed after the change to 7544's test. The answer must be right by that log |
| a closure is owed only if the vehicle that it means is in reach | Agreed. No closure to an absent peer was ever owed |
| the spot check of the swapped robot waits while it listens | Agreed, by reading. Queries wait as long, and the check is then made in full |
| a closure may go to the other vehicle if it fits that one's true pose | Agreed, by reading. The manual said so of a closure that fits several |

## Other changes

| change | what I read or ran | verdict |
| --- | --- | --- |
| 15,000 poses for 9,000 in `test_a_peer_that_is_catching_up_after_a_start_is_not_done` | With 9,000 the claim still holds, but the watch lasts 7.3 s of the 10 that the test wants. I took out the rule that a restarted robot withdraws its earlier word, and the claim fails with either load | Agreed. The watch's length is luck: with 15,000 it is 33 s today, and 8.9 s in 0.6.0. It will fail so again, and should then be given a watch that doesn't depend on the load |
| lost notes also take the second copy of forces, in the older tests | They go on testing recovery from peers. A new test loses the notes alone | Agreed |
| the courier restarts, in the test of a displaced vehicle | The fix had removed the fault that this test recovers from. The assertions are the same | Agreed |
| the unit test of deep cuts became a fleet test | It asks for all evidence, within 1 mm, in 2D and 3D | Agreed |
| no settling is timed across a stop | A wrong answer, or one that is seen unsettled after 30 s, still breaks the promise. Otherwise it is unchecked, and never held | Agreed |
| staleness counts only robots that measure | Only draws of zero are dropped, so no figure can fall. The check of false claims is the same | Agreed |
| routes in pairs, and a camera's mount | I hashed up to 6,000 measurements of up to three robots, before and after. I did so for all 17 scenarios, ten other sizes of the two with most closures, and the frozen schedules with more than the usual rate of closures, but for two files that my script could not read. All are the same | Agreed |
| the overload benchmark, and two stubs in `test_short_of_time.py` | The benchmark has fewer robots, but is longer and has splits. It judges nothing. The stubs only take a new argument | Agreed |

No line was removed from the history checker, or from the tests of the robot and the exchange.

## Still open

Besides the two known issues above, the authors name three losses or wrong answers that are not closed. Fewer than eight measurements of a renamed drive count twice if they are posted to its old id.
Three tellings of one path can lose 330 measurements (`test_three_tellings.py`). Seven of 67 half-heard folders of release 0.5.0 lose a closure or a piece of path.

## Later changes, read by another model

- `test_but_not_unless_it_says_so` now sets up the state that its schedule had stopped reaching. Agreed, by reading: it asserts that state, and demands both the pass and the violation, where it had demanded only the second. The judge is unchanged.
- Two expected lists in `test_being_behind.py` changed with the first holder's turn, and seed 320001 became a marked case when its fix was undone. Agreed, though that seed is an open wrong answer again. The test of two barely seen tags had gone with its fix, and is back as an open bug.
- `test_a_term_whose_sum_an_earlier_life_never_opened` now looks for its flooded terms throughout its 10 s. Agreed, by reading.
- The watch in `test_a_peer_that_is_catching_up_after_a_start_is_not_done` goes on until the peer has the whole log. Agreed: it fails on two planted bugs, and only the longer watch catches the second.
- The bound of 0.8 mm on what closures add to a level was fitted to the audit's slack, so that row stays open.
