# The known losses and wrong answers of 0.6.0, row by row

A row closes in one of five ways: **1** it is fixed, with a test that failed before; **2** it can't be reproduced; **3** no design could decide it; **4** its test or judge was wrong; **5** its answer is only cautious.
Ways 2 to 5 need a checker who did not write them. Both checkers were models: **L** is [the reading of the losses](second-reading-of-losses.md), and **E** [that of the error bars](second-reading-of-error-bars.md). Fixes had no checker.

**The list is not closed.** Most fixes were then tried on fresh seeds, and several rows kept a remainder. The README has each remainder's test, where there is one.

## Lost disks, used ids and clocks

| row | way | checker | what is left | story |
| --- | --- | --- | --- | --- |
| power | 1 | | | [bug](bugs/bug-no-timed-sync-of-the-archive.md) |
| backup's end, and seed 7544 | 1 | | | [bug](bugs/bug-backups-end-falls-with-an-outcast.md) |
| restart | 1 | | | [bug](bugs/bug-two-drives-share-a-peers-ends.md) |
| beginning | 1 in part | | **open** under eight measurements | [bug](bugs/bug-renamed-drive-is-fed-again.md) |
| repost | 1 | | | [bug](bugs/bug-rename-guesses-where-a-drive-began.md) |
| courier | 1 | | a stall with no loss, if the courier has restarted | [bug](bugs/bug-courier-brings-a-slow-clock.md) |
| parked | 1 | | the fleet of 40 was not run again | [bug](bugs/bug-restart-forgets-a-slow-clock.md) |
| forces, after lost notes | 1 | | | [bug](bugs/bug-forces-lost-with-notes.md) |
| deep cuts | 1 | | | [recutting](recutting.md) |
| rivals | 1 | | one drawn fleet now stalls, and says so. MRCLAM gives up, as before | [rivals](rivals-in-a-row.md) |
| pose | 1 | | **open, new:** with over 32 robots in reach, a lost robot's pose is right but not its newest | [bug](bugs/bug-path-outruns-its-report.md) |
| guard | 1, and 4 for the judge | L, after a change | | [bug](bugs/bug-bolder-guard-passes-a-milliradian.md) |
| newcomer, doubt, mixed, sharp, forces after a wipe | 3 | L | | [limits](limits.md) |
| rejected, and schedule 9920025 | 5 | L, who refused way 3 | | [limits](limits.md) |
| upgrade from 0.2 | 3 for the gone robot's closures, and 5 for the survivors' | L | | [limits](limits.md) |
| the judge of `new-drives` | 4 | L, after a change | | [judging](judging-new-drives.md) |
| poses 1.3 mrad off | 1 | | | [bug](bugs/bug-raw-joint-drags-closures.md) |
| a map 62 mm off | 3 | L | | the same |

## Error bars and verdicts

| row | way | checker | what is left | story |
| --- | --- | --- | --- | --- |
| heading | 1 | | | [bug](bugs/bug-fixes-with-a-dummy-heading.md) |
| jitter, bag | 1 | | | [jitter](bugs/bug-quiet-drive-dilutes-jitter.md), [bag](bugs/bug-bag-tags-a-little-late.md) |
| stall, looks | 1 | | | [stall](bugs/bug-swinging-noise-scale.md), [looks](bugs/bug-lone-looks-at-a-moved-tag.md) |
| g2o | 1 | E, for its tests | | [bug](bugs/bug-false-edge-into-a-later-drive.md) |
| tie | 1 in part | | **open:** 1 mine of 150 is 1,523 sigma off | [bug](bugs/bug-two-false-partial-surveys.md) |
| size | 1 in part | E | **open:** 13 mm at 10% in 3D | [strain](strained-ground.md) |
| survey | 1 in part | | **open:** 6 of 26 fresh visible moves, by up to 50 sigma | [nudges](nudged-tags.md) |
| nudge | 1 | | 3 of 28 moves are undisputed, all within 3 sigma | the same |
| level | 1 in part | | **open:** a level that is too high, and one that a peer's closure leaves too low | [bug](bugs/bug-level-a-little-low.md) |
| hang, repeat, spins, late | 1 | | **open:** a lag that a narrow view nearly shows, in 2 of 16 drives. One of the two detectors that the cover was to replace is still needed | [one cover](one-cover.md) |
| clockwise | 1, and 5 for its disputes | E, after a change | | the same |
| real | 1, and 3 on four logs | E | **open:** one log holds 67%, and the oracle 83% | [mounts](camera-mounts.md) |
| bias | 3 | E | **open:** 2 of 22 drives that the oracle sees | [limits](limits.md) |
| three, drawings | 3 | E | | [limits](limits.md) |
| axis | 3 | E | **open:** its tags are up to 20 m from the batch | [limits](limits.md) |
| roll, map | 4 | E, after a change | | [roll](loose-roll-and-pitch.md), [map](bugs/bug-audit-picks-one-placing.md) |
| the six cautious tests | 5 | E | | `test_only_cautious.py` |
| lasting noise | 2 | E | **open, new:** a correlation of 0.99 leaves 6.5 sigma | [bug](bugs/bug-noise-that-lasts.md) |
| the 34 sigma of a late camera | 1, since it did reproduce | | **open, new:** a convoy in 3D | [bug](bugs/bug-prior-outvotes-a-lag.md) |

## Finds on real processes

| row | way | checker | what is left | story |
| --- | --- | --- | --- | --- |
| a camera that is tilted or askew | 1 in part | E, for the audit | **open:** means up to 26 mm off in 3D, and half a degree that goes unseen | [mounts](camera-mounts.md) |
| a wrong camera frame, bad quaternions, named tags | 1 | | | [bug](bugs/bug-bags-that-show-their-own-fault.md) |
| a drawing in millimetres | 1 | | | [bug](bugs/bug-drawing-in-millimetres.md) |
| a rough datum shift | 1 | | | [bug](bugs/bug-rough-datum-shift.md) |
| an upgrade drops half-heard evidence | 1 in part | | **open:** 7 of 67 further folders | [bug](bugs/bug-upgrade-drops-half-heard-evidence.md) |
| surveyed tags and tilts place nothing | 1 | | | [bug](bugs/bug-tilts-tie-no-frame.md) |
| a stop in the settling; fixed radios and staleness | 1 | L, E | | [bug](bugs/bug-stop-while-settling.md) |
| closures that never come | 1 | L | a small shortfall gets only a note | [bug](bugs/bug-asked-closures-never-come.md) |
| a noisy robot's last pose | 5 | E | | |
| radio beacons | | E, who refused way 5 | **open:** 23 times too wide, with no truth to judge by | |

## Met on the way, and open

These also fail in 0.6.0, or were not tried there.

- [Three tellings of one path](bugs/bug-three-tellings.md) lose 330 measurements.
- [A term names the wrong twin](bugs/bug-term-names-the-wrong-twin.md), and leaves maps 55 mm off.
- Drawn fleets 8200006 and 9410070 are 322 and 14 sigma off.
- 2 of 100 fresh schedules of `new-drives` fail, and 4 of 135 of `used-ids` ([leads](leads.md)). Of 307 plain schedules, over three commits, one failed, for a protection level.

## The second pass

The tables above are as the first pass left them. This one took each open remainder in turn. Its checkers were models too: **S** is [the reading of sensors and solves](second-reading-of-sensors-and-solves.md), **D** [that of drives and states](second-reading-of-drives-and-states.md), and **R** [that of the rest](second-reading-of-the-rest.md).

| remainder | way | checker | what is left | story |
| --- | --- | --- | --- | --- |
| three tellings; the wrong twin | 1 | | | [tellings](bugs/bug-three-tellings.md), [twin](bugs/bug-term-names-the-wrong-twin.md) |
| beginning | 1, and 3 before the first reading | D | | [bug](bugs/bug-renamed-drive-is-fed-again.md) |
| half-heard folders | 1, and 5 for 7 of 106 | D, by reading only | | [bug](bugs/bug-upgrade-drops-half-heard-evidence.md) |
| five schedules with two drives | 1, and 4 for two judges | D | | [bug](bugs/bug-five-schedules-with-two-drives.md) |
| rivals' stalled fleet | 1 | | other fleets with keyframes stall, within 2.8 sigma | [keyframes](keyframe-errors.md) |
| pose, among many robots | 1 in part | | **open:** over 100 robots, for 10 s after a wipe | [states](fewer-states.md) |
| survey | 1 in part, and 3 for one look | R | **open:** 4 of about 210 moves, by up to 40 sigma | [nudges](nudged-tags.md) |
| tie, axis | 1 | | | [bug](bugs/bug-two-false-partial-surveys.md) |
| fleets 8200006 and 9410070 | 1 | | | [bug](bugs/bug-two-drawn-fleets-mislead.md) |
| size | 1 | | **open, new:** one tag 7.7 sigma from the truth, in one seed of five | [strain](strained-ground.md) |
| level | 1 | | its two factors were chosen on the known schedules | [bug](bugs/bug-level-a-little-low.md) |
| late cameras, bias, lasting noise | 1 | | | [the oracle](as-sharp-as-the-oracle.md) |
| mounts | 1, and 3 where the oracle misses them, and 5 for tilts | S | an unseen roll leaves up to 14.7 sigma | [mounts](camera-mounts.md) |
| the COSMO-Bench log | 4 and 3 | S | it still holds 67%. The oracle had dropped the log's correlations | the same |
| radio beacons | 1 | | **open:** one drive in 30 ends in another minimum | [bug](bugs/bug-beacons-blamed-a-sound-log.md) |

Two more wrong means were met, both older than this pass: a slight drag under a long lever, at 10.1 mm, and a long dead end with long steps, at 16.8 mm.

## The third pass

It took those two, and four remainders of the second pass. All are of way 1, at least in part, and had no checker. Fresh seeds were tried for the dead end, the survey and the beacons, and each of those still has a miss.

| remainder | way | what is left | story |
| --- | --- | --- | --- |
| a drag under a lever | 1 | | [bug](bugs/bug-drag-under-a-lever.md) |
| a long dead end | 1 in part | **open:** other seeds have been 12 and 17 mm off, where the sigma is 12 m | [bug](bugs/bug-long-dead-end.md) |
| a slip before raw path, met on the way | 1 | | [bug](bugs/bug-slip-before-raw-path.md) |
| level | 1 in part | The lower factor is back at 0.75. **Open:** closures between two other robots, 1.3 mm too low | [bug](bugs/bug-level-a-little-low.md) |
| size | 1 | | [strain](strained-ground.md) |
| survey | 1 in part | **open:** one of the four moves, by 23 sigma. A central solver sees it, so it is not way 3 | [nudges](nudged-tags.md) |
| radio beacons | 1 | **open, new:** one drive in 100 has a beacon 19 sigma off, on its arc | [bug](bugs/bug-beacons-blamed-a-sound-log.md) |

## The fourth pass

| remainder | way | what is left | story |
| --- | --- | --- | --- |
| a beacon on its arc | 1 | one drive in 100 has poses that are too wide | [bug](bugs/bug-beacons-blamed-a-sound-log.md) |
| pose, among many robots | 1 | a neighbour's turn, if both witnesses are gone too | [bug](bugs/bug-path-outruns-its-report.md) |
| a long dead end | 1 in part | Fresh seeds were up to 46 mm off, for a cause that is mended. **Open:** 2 of 48, by 12 and 14 mm | [bug](bugs/bug-long-dead-end.md) |
| survey | none | **open,** and worse on known ground than had been thought | [nudges](nudged-tags.md#no-odds-mend-the-rest) |
| a move with one look; a roll on a straight drive | 3, as R and S had ruled, and another model has checked again | They have moved from the known issues to the limits, with their figures | [limits](limits.md) |
| level | none | **open.** It needs conditionals that name their closures | [bug](bugs/bug-level-a-little-low.md) |

Two tests that run only with `-m long` had been mended unnoticed: a slightly wrong tag size in 3D, and the work of a biased gyro, which is now 4.3 times the usual.

## What went wrong in landing them

Each fix passed the tests near it, and together they broke about 25 others, which only the whole suite showed. It takes 350 minutes of CPU, and needed 50 minutes on cores that were shared. Three changes were undone for it, one of them in part
([levels that feel forces](bugs/bug-level-a-little-low.md), `more-barely-seen-tags.patch` and [a gate by the whole fit](nudged-tags.md)). Any change to verdicts, calibration or what is summed should run all of `tests/engines/clustered/fleet` before it lands.

The second readers found three judges that had been eased by accident, and refused one more on purpose. Each of the four looked narrow to its author.
