# `protection_m` was null after any stop out of sight of tags, and too low after wheels stuck in a bend

**Found by** a model, as a regression since 0.5.0, and by a checker, a model, who froze the odometry.

**How it showed.** A stop of two steps left the level null. Wheels that stuck for 12 s while the gyro followed a bend left a pose 11.9 m off, with a level of 0.19 m.

**Cause.** Every stand that nothing checks counted as [a possible lift](bug-lift-beyond-its-protection.md), however short. And a stand had to be still on every axis, though only the wheels stick.

**Fix.** The owner cuts out each *halt*, in which the wheels alone say nothing, and the level doubts those. It marks a halt as a *pause* if it lasted under 8 s, and the speed fell steadily into it and rose steadily out of it.
The level does not doubt a pause. The mark is one bit in a raw piece, which older records lack.

| option | outcome |
| --- | --- |
| doubt no stand of under 8 s | Built and undone. Odometry that froze for 5 to 7 s at speed left 13.6 m, with a level of 0.2 m |
| tell a pause by not cutting it out, with no bit | Not built: at 100 Hz a piece is 3 s, so a stop would be a piece by itself anyway |
| a limit on the deceleration | Not built: at one pose a second, a freeze at 1 m/s is a plausible stop |
| each fall in speed is at most 1.5 times the one before, over the last four quarters of a second | Three of three sound stops at 50 Hz were null, by noise |
| **the same, with two sigmas of slack** | 59 seeded freezes beside a true stop all got a null or true level before the slack, and one more parted its frame. Sound stops at 2 to 50 Hz are bounded |

Verdicts still go by stands on every axis. A turn on the spot is common in a pose graph, and as a cheap rival it could let false closures in. That was not tried.

**What it costs.** A turn on the spot with no tag in view is now a record of its own. If it takes 8 s, or starts abruptly, the level beyond it is null, where it was bounded.
So it is for a vehicle that has just braked to rest in a bend, or crawls through one at 5 cm/s, as it already was on a straight.

**What stays.** A stop of 8 s or more, one that has not ended, and one with under three steps of braking leave the level null until something checks the path. A parked vehicle and one in a cage post the same log.
The 8 s are a judgement of the shortest ride, and no measurement. Wheels that stick for a whole leg, from rest to rest within 8 s, pass for a pause.

**Tests.** `tests/verdicts/test_frozen_odometry.py`.
