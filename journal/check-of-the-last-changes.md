# A check of the tests, judges and promises that changed after cdca4f3

I am a checker, a model, and wrote none of these changes. I read the differences in the audit, the tests, their marks, the promises, the API and the known issues.
The search, the history checker, the scenarios and the frozen cases did not change. I refused two changes, and both were mended.

## Refused

| change | why | now |
| --- | --- | --- |
| c84e9830 doubled the turn that a drive's first pin may leave unstated, to 1 mrad | The 0.5 mrad follow from the promise. The 1 mrad lay just above the 0.9 of schedule 5173, and were chosen so that it would pass | c3064fa8 restores 0.5 mrad, with a test. That also brought out [two heirs of one sum](bugs/bug-two-heirs.md). Schedules 5173 and 28 pass |
| 5b1cc33b let the audit excuse the cover of a run of false fixes | It also excused true fixes among wheels that were 2% long, on three seeds of three | 3f8b433b counts a run only if it explains more than the sensors' errors do, with a control |

**My own wrong guess** was that 5173 would fail again at 0.5 mrad. Later changes had moved its timing.

## Planted answers

I multiplied the sigmas of a right answer, and bisected for the largest factor that the audit passes, to within 7%. "Before" is today's audit with the new allowances switched off.

| data | the robot's sigma over the batch's | before | now |
| --- | --- | --- | --- |
| true fixes (three seeds), or a run that is 4 cm off | 1.05 | 1.14 | 1.14 |
| true fixes, and wheels 2% long (three seeds) | 2.1 | 2.5 to 2.7 | the same. It was 4.2 to 5.8 until 3f8b433b |
| a run of fixes that is 10 cm off | 3.2 | the right answer failed | 4.2 |
| two swapped labels in 2D | 1,344 | the right answer failed | 3.4 |
| a false prior that no swap would mend | 1.05 | 1.14 | 1.14 |
| a prompt camera, with even poses or three uneven kinds | 1.05 | 1.14, or 1.58 with lost poses | the same |
| a camera that is 0.1 s late, with uneven poses | 2.0 to 2.6 | 1.7 to 1.9 | 1.8 to 2.3 |
| a camera that is two even poses late | 4.1 | 6.2 | 6.2 |

A tag that I moved by 3 cm failed in each of these. With a run or a late camera, half of the batch's sigma is still found to be too small.

The audit now takes a lag by the speed, as the robots do, and has a like test for stamps that tell nothing. The two share no code, and their limits differ. A mistake in that common idea would escape
the audit, but the tests of uneven poses also compare with the truth.

**An older allowance is wide.** Two true surveys face each other across a straight tunnel, and the only prior's heading is 0.3 rad off. There 60 times the robot's sigma passes, with or without the new allowances. I did not trace it.

## New expected failures

I ran 24 of them on the source of 0f49ca9e, to see whether a fix had broken them. There 21 fail in the same way, and `new-drives` 7516 fails worse. Two pass, so they are **new bugs**.

| test | why its fix may stay |
| --- | --- |
| `test_a_pose_that_is_stale_in_a_fast_bend` | A needless break costs less than the sightings that were made up across a leap |
| `test_the_audit_allows_for_two_placings`, seed 104 | The old answer passed the audit by rejecting all six surveys. The new one rejects one true survey, in a listed conflict, and covers the truth. But `run` now fails there |

Schedule 8700153 has a mark for another violation than before. With the check of ages left out, 0f49ca9e has that violation too. The drawn fleets 301351 and 301352, which were marked last, fail there in the same way.

A third new bug is in the known issues with **no test**: a late camera can dispute a sound tag if a log's `t` changes its rate.

Of 40 `new-drives` schedules, [12 failed at first and 13 fail now](bugs/bug-backups-end-falls-with-an-outcast.md). I did not find out which is the thirteenth.

## Other changes, by reading

| change | verdict |
| --- | --- |
| a false survey beside a local frame left the known issues | It is **not fixed**. The promises already excused a survey that nothing contradicts, and the new test shows that it fits as a true one would and is within `protection_m` |
| a robot that is catching up may use a renamed drive's old sums | The old test was wrong, since those sums alone are what every robot held before the rename. The new one forbids both ids at once, in more cases |
| a throng's test is gone, and a thin link's is marked again | Their fix was undone. The bug is in the known issues |
| schedules 7521, 7528 and 7533 were added and removed, and 7523 is marked | Their fix was undone too, for a worse bug |
| a short stop leaves `protection_m` bounded | Freezes are tested more widely. A sound stop at one pose a second, which cdca4f3 held to a bounded level, is no longer tested. The known issues say that coarse braking gives null |
| `test_before_that_each_says_that_it_cannot` now runs without a trail | Accepted: with one, the robots can tell |
| `test_ports_stay_free` opens 600 sockets for 800 | A little weaker. It is no fault test, and needed nearly all the open files that a process usually gets |
| `test_a_left_over_machine_that_wakes_up` waits until its old fleet has met | Accepted. In the failed run's folders, the stopped machine has the new machine's name for place 0, and the third has none. The faults and assertions stand. A machine that never met its own fleet can still join another, which this test no longer meets |
| `moments` writes the engine's notes; a host that stayed dead is revived; marks removed; cases added | As strict or stricter |
| the promises and the API | None is weaker than at cdca4f3. The promise about a slow disk is stronger, and its breach is a known issue with a test |

Every other known issue that left the README has a test that lost its mark or is new. Every test that the README names exists.

## Timing

Six new tests of the default suite use real processes, threads or pipes, or damage real files: three of output that finds no room, and those of a held write, a waiting query and damaged notes.
Each gave its expected result three times on busy cores. By reading, none needs the machine to be fast. I did not run the whole suite, or the test of the left-over machine.
