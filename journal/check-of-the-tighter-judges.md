# A check of the tighter judges

A checker, a model, who wrote none of the changes, read each change since 0.5.0 to an older test, a judge, a scenario or a promise.
It read those up to 5caf58f5, and most of those up to cb0b2649. It did not review the new judges `false_anchors.py`, `planner.py` and `used_ids.py`.

## The open schedules

Fourteen of the 18 in `tests/open_schedules.toml` were played with 0.5.0's engine under the new judges.

| with 0.5.0's engine | seeds | verdict |
| --- | --- | --- |
| `shrinks` too | 58, 209, 60426, 110005, 110048, 130089, 130160, 130323, 8100129, 9500083 | accepted |
| `lost`, which is worse | 7311 | accepted |
| no violation | 217, 1015, 90018 | refused |

Changes to the engine made the last three fail. They may only have moved the timing of an old bug, but nobody has shown that.

## Also refused, and still there when it was read

- The promise that a growing mine keeps its tags was narrowed, and is still false, as shown below.
- `/v1/pose` now waits for a solve in most calls of a busy fleet, a newcomer may answer 503, and a gyro's bias may go unseen for 100 s where it was about 40.
- `fleet/auditing/routes.py` skips a leg on any `InputError`, so a client that refuses every leg is not judged.
- `test_absent_keepers.py` accepts any count of missing forces above zero, where it asked for two.
- The test of the newest pose under odd sigmas plays 2 draws by default, where it played 200.

## Refused, and then mended

`test_rough_pins.py` took its expected state from the outcome. `test_peers_news.py` could skip its main assertion. `test_unsealing.py` and the tests of raw closures
had each lost a restart. `test_check.py` allowed any shrinking, and now allows it only after a lost disk. `test_machines.py` went from 5 s to 30 s, and now holds the 5 s in virtual time only.
These mends were read, but not run. The other changes were accepted.

## As a tester

- **A find.** With `convert`, lengthen a 6 m stub from whose face a line turns off: 9 of 36 tag ids go, and one tag moves. Release 0.5.0 does the same.
  Lengthen a heading past a fork of 8°: 11 of 25 go, and two move. With a stub of 20 m, or a fork of 20°, none does. Each was run on one drawing.
- All 2,000 long draws of `test_never_too_large.py` pass.
- On the parent of 53249999, its 16 cases of growth fail. Its test of resuming passes there, as it guards the old default.
- On the parent of 599d20cf, four cases failed and one passed before time ran out.
- On real processes, two further shifts of a 0.5.0 fleet with `mine.origin` gave the right clearance at a face, with the portal moved too.
