# Trying to break joined sums, rejections by the map, and the wider calibration

**The problem.** [Joining after restarts](joining-after-restarts.md) acts after a minute or two, and the fault search's shifts last 110 s at most. Its aim at second lives passed 40 fresh seeds of 40,
and so said nothing. The new ways of rejecting had been tested mostly with false measurements.

## Longer schedules

Each ran under the search's own judge, at 3 poses a second to keep it cheap. The first kind is the one that paid. A robot and one peer leave the rest. The robot gets an old disk, or loses its archive, notes
or all, and goes back to the majority for 70 to 140 s. Then the peer returns, often just after the robot has died.

| schedules | run | failed |
| --- | --- | --- |
| a minority that knows more, 220 to 280 s | about 80 | 6 |
| restarts in and out of range, splits, and a death or a last brief contact, 200 to 260 s | 33 | 0 |
| second lives over links of 15 and 25 kbps, where copies of terms get only spare room | about 14 | 0 |
| untagged path with bursts of closures, in 2D and 3D, with a last brief contact | about 14 | 0 |
| biased wheels and gyros, with any faults | about 14 | 2 |

None counted a measurement twice or had a wrong mean. The six are frozen in `tests/virtual/test_minorities.py`.

| seed | what happened | cause | now |
| --- | --- | --- | --- |
| 25 | 12 of a dead robot's measurements were lost | The peer's longer sum outdated the other life's conditionals, and its rough pins were refused. Receipts were flooded only for lacking ranges, and a closure that waits for a pin lacks none | a lost pin is a cost too |
| 3 | one closure was lost, and with that first cure alone 19 measurements | Each stretch of two tellings gave way by itself or not at all. Two in a row each needed a pin at their common cut | they are also tried together |
| 217 | one closure was lost | Its pin is on raw path that the other life summed, and not even a rough one could be made | **Open.** Receipts for that path were tried, and changed nothing. The conditional that would tie the raw path is given a pin that has none |
| 47 | one closure was lost | A released pin went before a new one that overlooked it. That was decided before the bridges that serve both | the two choices are compared with their bridges |
| 28 | settling took over 35 s | The majority vouched for an old disk, and 105 receipts parted the copy from its longer sum. Closures were agreed again, and waited 18 s for a custodian that had their first terms lifted | such a term is flooded at once |
| 209 | a robot crashed | The test of a rough pin's drag asked for a pose that the solve had left out | it takes only the conditionals in the solve |

Three of them came from the 50 or so schedules that followed the first cures, so this kind is not exhausted. A wrong majority also stays dear: in 28 a healthy robot issued 400 measurements again, raw.

`driftmap search --aim minorities` draws the first kind, with the same seeds. Of its first 20 fresh seeds, 90000 failed: a robot loses its archive and dies just before the peer returns,
and a survivor loses 6 of its measurements for good. It is frozen beside the six.
So are three later seeds: 90018 loses 4 measurements, 90026 loses 365, and in 90023 stored closures are not joined to their other ends in time. [All four have been mended since](minorities.md).

## Why 90026, 90018 and 90000 lose measurements

We saved what a survivor held at the end of each, and replayed its choice and its solves. In all three it still holds every lost measurement, and its first solve uses them. A later check in
`Believer.outlook` takes them out. Our first guess, that a receipt or a copy was missing, was wrong. The fixes below were the first trial.

**90026 is a moved tag.** The dead robot's path from seq 1309 on is in flooded terms, and no receipt is involved.

1. Tag 10 is disputed, and the five joints of that path become joiners, so they are added to the tables that they rest on. That solve uses all of the path.
2. Three joints (1309, 1510 and 1874) clash with a sum. `merged_in` bars such a joint once it is added to *any* table, though none of these is added to a sum that it clashes with.
3. The other two joints need those. The three pieces from 1511 to 1873 see only tags 9, 10 and 11, and can't be placed without joints. A living owner would issue them again.

The fix is to bar a joint only if it shares a claim with a sum that it clashes with.

**90018 and 90000 lose closures for want of a pin.** Robot 3 also has five closures to the same path left out in each, beside the 4 and 6 that the search names.

1. One life shared the path raw, and the other summed it, so the closures' pins need stand-ins. The raw path begins after summed path, at pose 183 in 90018 and at 239 in 90000.
2. That loose start still has a hold on the pins: correlations of 0.057 to 0.61, and of 0.071 to 0.86, where 0.05 is allowed. So they get no exact stand-ins.
3. Rough pins are refused too. They could move other answers by 6.8 and 8.5 mm, where 2.5 is allowed.

But the survivor holds an unused conditional for that first pose, which looks only back, and so says what the earlier path does. `stand_ins` already closes the far end with one that looks
only ahead. The fix is to do the same at the start.

| seed | fix | the replay | the whole schedule, with both fixes |
| --- | --- | --- | --- |
| 90026 | `merged_in` | uses all 365, and tag 10 stays disputed | no violation |
| 90018 | `stand_ins` | uses the four closures, with no rough pin | no violation |
| 90000 | `stand_ins` | uses all eleven, and only pin 239 is rough | no violation |

The 19 tests of `test_clashing_terms.py`, `test_clashing_first_term.py` and `test_two_tellings.py` pass with both. We ran neither fix by itself, nor any other frozen schedule, nor fresh seeds.

The second fix is not finished. In 90000 the conditional that looks back is itself given a pin (152), and the solve for the first stand-in, over poses 152 to 324, did not converge. We did not find why.
The later pins failed too, even 316, which had a stand-in before. The seed passes by a later attempt, whose context reaches pose 370. That solve should be mended before the fix goes in.

## True measurements that the map rejected

| measurement | why it was rejected | now |
| --- | --- | --- |
| a closure with a sigma of 10 m or more, between poses 30 m apart | Its disc had no room for its own noise. Cells of 8 m had hidden that | five sigmas are added |
| a far glimpse, given as a position with a guessed depth | the same. The root's diagonal is no bound on a slanted ellipse, so the whole root is inverted | the same |
| two glimpses of a tag that one false sighting had placed elsewhere | The map was that of the last solve, up to two minutes old. The sums that vouched for it were newer | the atlas keeps the sums' tags as of its solve |

Bearings alone, ranges alone, and a closure that is loose on one axis held, since they stay raw. A moved tag that was only glimpsed got the same verdicts with and without the new rule.
The tests are in `test_true_though_far_off.py`.

## Calibration

| case | worst miss | outcome |
| --- | --- | --- |
| a tag size of 1.02 that is put right after 40 s | 21 sigma | The published stretch shrank, for the old path too. It is now kept: see [calibration](calibration.md) |
| the same with wheels | 1.4 | held |
| camera 1.02, wheels 0.98 | 1.4 | held |
| camera 1.02, wheels 1.02 or 1.015, beside two sound peers | 36, 29 | Open: a camera is blamed only as far as it differs from its own wheels. `test_shared_scale.py` |
| three robots with errors of 1 to 2%, for 40 s | 4 to 5 | Open, and not traced. All three had found their errors. `test_biased_fleets.py`. A second such seed, with two deaths, held 38 of 44 |

## A wrong guess

I expected the elimination of short untagged pieces to hide a slip from the judge. Nine slips between pins 3 and 6 poses apart, in 2D and 3D, got the same verdicts with and without it.
With either, a slip in heading cost 2 to 9 true closures, and the truth stayed within 2.2 sigma.

Packed rejections had no test of their own here, only the schedules with outliers.
