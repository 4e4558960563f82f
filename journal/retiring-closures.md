# A promoted closure retires

**The problem.** A promoted closure, its two pins and their conditionals stayed on every robot for good. That was 4,200 records a robot-hour in space, 4,700 with tight closures, and 130 an hour
in all of the main job. In space a solve went from 0.4 to 2.0 s in two minutes. Old ground was no help: the rule had a part, x √limit, that no number of passes could shrink.

Figures are from `benchmarks/raw_records.py`, one run each. CPU times vary by half with the machine's load.

## What was tried before

In a linear model of five `levels` shifts, with every closure treated alike:

| | worst, mm | verdict |
| --- | --- | --- |
| η alone | 2.4 to 24.4 | fails |
| an ordinary factor on the nearby tags | 1.1 to 126 | fails, and sigmas are 0.93 of the batch's |
| a force revised after 60 s, or raw for 60 s and then a term | 0.3 to 6.1 | needs a living owner; the second floods every closure |
| a factor given the earlier closures on both paths, or on its owner's | 0.3 to 5.4 | built: a tenth of the records, but 12 to 15 mm in three shifts of ten, and own poses still bear frozen forces |

Waiting until the map is twice as stiff never came in 4 minutes. Tags every 4 m, not 8, left a quarter promoted with no change of code.

## The rule goes by what a term leaves out

The same model, with each closure raw until its S is under a limit. S is the share of a bend's stiffness that its owner's closures there leave out, from the *difference* of the two paths' gains.

| worst mm, and the share raw after 4 minutes | none raw | S < 0.03 | S < 0.01 | S < 0.003 |
| --- | --- | --- | --- | --- |
| `levels`, six seeds, sigmas of 1 to 2 m | 2.9 to 24.4 | 1.0 to 7.5; 4 to 17% | 0.5 to 7.4; 33 to 74% | 0.1 to 0.9; 73 to 93% |
| tight closures, three seeds, a survey every km | 3.7 to 32.8 | 4.1 to 16.5; 12 to 24% | 0.6 to 8.1; 61 to 79% | 0.3 to 6.2; 91 to 95% |
| `levels`, 500 m for 7 minutes | 1.5 | 1.5; 0% | 1.0; 1% | 0.3; 12% |

On a first pass the median S is 0.01 to 0.02, so two to four passes suffice. The engine already had this test, at 0.01, behind a second one in which each end weighed its *own* gain.
That one read 0.02 to 0.07 on ground where the closures that got past it had an S of about 0.001. It is gone, with x √limit and the stricter limit in space. In their place each end says how far its pose may still move, and the
owner holds both poses to a sigma of 2 mm and 0.2 mrad. Strong closures get a lower limit on S, since later closures change their forces and no term sees that.

| step, each on top of the last | tight, 60 m, 4 min: raw records | space, 200 m, minute 10 | space with tilts, 6 robots, 150 s |
| --- | --- | --- | --- |
| the new rule, and retiring | 201 | 743 | 761 |
| the shape from every sum of the place, up to ten tags in an ask in space, one limit in both dimensions, and X² halved; raw path retires too by now | 166 | 395 | 194 |
| S over 1 + x, as the model has it, and more raw path retiring | 47 | | |

Before, 100 m in space had 717 records at minute 6, and 100 m with tight closures 627. More tags in an ask, by themselves, took 743 to 719.
One sum may hold only a part of a window's tags: one crowd's S read 0.0016 and, five seconds later, 0.008, as another sum came to have one tag more.

## The door

The owner asks again, as it drives: two pieces later, and then whenever the closure is half as old again, three windows a piece at most. Both ends make the gap afresh, and the same rule and the same gate decide.
The term goes the usual way, and a belief takes it before the record. The owner withdraws the record once a sum or a flooded term has it. Whoever owns a pin that nothing names withdraws its conditional.

| option | why not |
| --- | --- |
| any holder makes the term from the records | It would work for the dead too. But both ends need the fresh gap, or their poses are up to 3.8 mrad off, and an end that was away finds the records gone. Two sides of a split would each make a term, which costs receipts. Not built |
| revise a term as the map changes | A revision has no seq, so nothing counts it once, and it needs rounds at the stop |
| look again when the sums there have doubled | On old ground that takes as long as the shift so far, so closures that only waited for a parked robot would pile up |

Versions come in *editions*, and a gap changes only with the edition. So an old disk takes the newer gap from its peer's restatement, and no stored row changes.

A withdrawal takes in the withdrawn spans beside it, so there is at most one between any two live records, for pieces and flooded terms too.

## What went wrong

| symptom | cause | cure |
| --- | --- | --- |
| 1.46 mrad beside a half-retired crowd. I blamed the closures' missing stiffness, and then stale forces; both were right | the peer kept an old conditional as a relic, which kept the withdrawn pin that it was given, which made the old one the better choice | a relic keeps nothing alive once its pin has a usable live conditional |
| 0.97 mrad at a blind end in space | a prior dragged one path, promoted closures passed that to a second, and the terms between it and a third never heard | [drags](dragged-closures.md) look at every pin |
| **979 m**, with a crowd that holds its poses better than the tags do | drags were solved with each term's pull at the believed place, so a round multiplied the error by the crowd's x | use the force that put it there: 0.22 mrad, against 0.62 with no drags |
| 1.53 mrad while a third robot was down | its raw closure lacked a pin, and so was out of the evidence, but still pulled in the cavity of one that retired. Leaving out the ends of lost *terms* changed nothing | what robots out of reach add to a cavity without a term counts as doubt |
| search seed 240123 never settled | a wide withdrawal was dropped unsent when a new record fell inside it | it is sent all the same |

The first also showed what a stale conditional costs beside a tight crowd, which is what a peer leaves if it dies between a term and its next conditional. So such a crowd retires whole,
and a robot renews its conditionals as soon as it loses a pin.

## Where it stands

Shifts marked * have a split and a dead robot, and those from seed 31001 on have 3% false closures and a survey every km.

| shift | raw records as it goes on | worst |
| --- | --- | --- |
| tight, 4 robots, 200 m, 15 min, seed 14 | 235, 212, 121, 106, 34 | 1.4 mm, 0.39 mrad |
| tight, 2 robots, 200 m, 20 min, seed 12, before the last step (1,998 at minute 15 before) | 43, 321, 534, 585, 447, 442 | 0.9 mm, 0.14 mrad |
| space, the same for 17 min (1,940 before) | 154, 320, 395, 459, 497 | 3.4 mm, 0.55 mrad |
| tight*, 8 robots, 500 m, 8 min, seeds 31001 to 31003 | 569 to 512; 238 to 359; 174 to 344 | 3.0 mm, 0.66 mrad |
| space*, 8 robots, 500 m, 6 min, seeds 31001 and 31002 | 219, 392, 483; 237, 461, 511 | 3.6 mm, 0.78 mrad |
| `levels`*, nearly all new ground, 4 min, seeds 7002 to 7004 | 1,231; 877; 562 | 3.7 mm, 0.22 mrad |
| `underfold`, 20 robots, 150 s | 52, with 2 of 895 closures promoted | 1.2 mm, 0.03 mrad |

The least sigma ratio was 1.046, and the largest median 1.056. In `underfold` the new code is about 2% of the engine's CPU.
In space the growth slows to a tenth, but had not stopped. New ground there still promotes most closures.

## Not done

- **Both ends must live and meet.** What waited when a robot died stays raw. That is bounded by the new ground that it drove, and not by the shift.
- **Closures beside a prior** stay, since the gap knows nothing of the prior. So do those with no common tags, those within one robot, and those that both robots flooded.
- **Conditionals are dear to keep.** Each new term moves the pins within hundreds of poses, and checking one takes 10 ms in space. That was half of all CPU on old ground. Sparing answers that work while the robot drives left its poses up to 11.6 mm and 1.4 mrad off, and was taken back.
- Anchors are not folded.

**Tests.** `tests/engines/clustered/fleet/test_retiring_closures.py` and `test_old_ground.py`.

**A crowd that retired turned a new tunnel.** Its end, 300 m on, was 9.1 mm off (6.1 in a second seed), against 0.5 while the crowd was raw. Waiting longer, wider windows, a firmer shape at the peer
and a more distant prior changed little. A raw closure's cavity is hardly felt, so one that retired got no second round. With that round it is 3.8 and 4.0 mm. Much of the rest was an ask's rounding, whose steps
are now a quarter as large, at two bits a number. Crowds that are terms at once still have the looser rounds: they were 3 to 8 mm off there, before retiring existed too.

## False closures that were flooded for good

In a long shift about 0.7 closures a robot-hour were promoted for having no common tags, each with two conditionals. All 17 that I looked at were false, and 16 named a place 17 to 40 m away.
The peer had said that it would have seen those tags. But two robots may be blind to each other's, so the map decides, and its discs were rounded up to 16 m each.

Discs are now kept to a metre. Dropping the old slack altogether would reject true closures between blind kinds that a false prior has put apart. So it stays, as 24 m, until shared tags have borne out some closure of those two robots.
That left 8 of 269 false closures promoted, 7 of them in the first two minutes. Those are asked about again like any other.

## What still grows on old ground in space

Two robots in 200 m of `levels` hold 629, 1,019 and 1,202 raw records after 10, 20 and 30 minutes. Of the closures left after 15 minutes, most lie on or beside one corner where the *path* stays raw, pass after pass.
Most others are at the blind end, in crowds that reach a prior. Their own S is mostly under the limit, so no further pass will free them.
