# A check of the tests, marks, judges and promises that changed after 5d4befb8

A checker, a model, read every such change from 5d4befb8 to e5714dca, and had written none of them. That includes later changes to tests that were added within that range.
It asked of each whether the old one was wrong, and whether the new one is as strict.

Of 25 changes or groups of like changes, it accepted 18 and refused 7. The authors answered five refusals. Two stand at e5714dca.

## Refusals that stand

1. **An undone fix hides a protection level that is too low.** With the allowance for steady braking, schedule 28 gave a `protection_m` of 6.8 mm where the batch has 7.3. The allowance was undone, so the schedule no longer fails, and seed 12 of `test_with_no_knock_nothing_is_in_doubt` was marked.
   But [the author found](bugs/bug-braking-is-a-conflict.md) the same wrong answer without the allowance, at another radio loss. The undoing does not mend it, and no test shows it. A marked test of that variant would answer this.
2. **Another undone fix hides a settled map that is 126 mm off.** At 652bf5ae, schedule 130318 used its six closures, and a robot said "settled" while a tag was 126 mm from the batch solution. The author had put that schedule's failure down to one term that has a moved tag at both places.
   The fix was undone, and the schedule again fails because the closures stay out. Its mark says so rightly, but no test now shows the wrong answer. A marked test of it would answer this.

## Refusals that were answered

| change | what the check found | what was done |
| --- | --- | --- |
| `test_a_closure_stays_out_only_where_two_worlds` got other closures and worlds, to suit the [bolder guard](joining-two-tellings.md#what-a-guard-refuses) | The old test was right. With its closure of 30 mm, a robot now says "settled" 1.47 mrad from the batch solution. The new test demanded the use of a closure that leaves it 1.55 mrad off | The old worlds are back, and the 30 mm case is a marked test. The guard stays, since its author holds the old bug to be worse. So an input that passed is now an expected failure, and the known issues say that release 0.5.0 stalled there |
| The audit excused width if any turn of a blind step brought a rejected survey within the blind path's length | With a survey 42 to 80 m off, the robot needed no width, yet error bars 30 times too wide passed. At 50 m the old audit had refused twice the width | The turn must be under 60° and fit within about a metre. All six probes now fail at twice the width, and two are tests |
| `test_a_survey_of_the_wrong_height` let any number of tilts be rejected | The old test passed on the new code | The old demand is back, and no tag may be disputed |
| The promise that sound sensors widen nothing became a rate of one robot in a hundred | It was a weaker promise, with no bound on the width | The promise is back. The exception is called a known issue, and has a marked test |
| The promise on moved tags excepted moves of under 9 cm between summed passes | That is an open bug | The clause is gone |

## Accepted

| change | why |
| --- | --- |
| Marks were taken off tests and schedules | Their inputs and limits are the same |
| Several mended tests lost their controls | The case that showed the bug is still there |
| Schedules 47 and 90018 are marked `settles` in place of `shrinks` | On the old code they end with the same one and nine measurements left out. The robots said "settled" then, and now those that had used them stall |
| Schedule 130160 was unmarked, and marked again | It was marked `shrinks` before, and the new pattern is narrower |
| Tests of contacts, copies and giving up drop the standby before they look | The standby would hide the losses that they look for |
| Two tests of sharp closures have rougher sensors | Their old inputs are now used, and other tests hold those within the promise. At the check's request, the raw case keeps its old input and the summed one got a test. It is 4.8 mm and 0.32 mrad off |
| Two tests of rough pins no longer expect "settled", and look 10 s later | A robot that has dropped its closures must not say "settled", as an older marked test already demanded |
| Three laps moved to `test_nothing_loses_at_all_to_odometry_that_jitters` | The old test demanded a conflict so that no loss was silent. The new one forbids any rejection, keeps the inputs and the 4.5 sigma, and adds the audit |
| `test_in_a_conflict_a_joint_answer` was deleted | It passes on the new code, and the general test now makes that check on the same seed |
| `test_repeated_token.py` was deleted | It put a faults route on a mock server. `test_orders.py` repeats tokens and whole orders at a real control port |
| `test_copied_drives.py` lost two of four cases | All four pass on the new code, and the file is new in this range |
| `test_a_newcomer_gets_no_id_that_has_a_disk` was deleted | It was new in this range, and a tester's test shows the same bug |
| Tests gained cases and assertions, and fixtures gained fields | Each asks at least what it did |
| The audit excuses width where a turn would mend a rejected prior | The same data can come from a true prior, and a test bounds the excuse |
| The audit allows for noise that lasts from look to look | It allowed nothing on six logs without such noise. At a correlation of 0.9 it refuses twice the robot's width, which is now a test. Its estimate is its own, and the audit imports nothing from the engines |
| An old disk no longer owes poses after the first that a lost late reading names, in the judge and in the promise | Those poses could be wrong before. The excuse depends on the log, and not on what the robot hides. A test bounds how many are left out |
| The promises on moved tags, slips, tilts and calibration were reworded, and rows were added | The seven sigma of all sightings replace 1.5 sigmas of one. A bias that is not yet sure is still called a known issue |
| `api.md` changed in six places | Each adds a guarantee, a field or a clear error |

## What was run

Nineteen old test cases ran on the code of 652bf5ae. Eight passed, one passed against its old mark, and ten failed as the tables explain.
Schedules 47, 90018 and 130318 ran on the old code and the new. The check also planted widened error bars and false surveys.

Everything else was judged by reading, and so was every change after 4c4a51f1. Tests that were new and marked from the start were not run on the old code, so some of them may show regressions.
