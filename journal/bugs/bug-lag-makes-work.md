# K33 (root cause E): lag made more work

**Found by** runs of 400 robots, and traced by the reader of the code, a model. The fixer of stalls, a model, found the third cause in a profile of 120 robots on two cores.

**Causes.**

1. A post that comes late looks like a pause, and in a pause a term is flooded if no sum has it after 18 s. So a custodian that was short of CPU made work for every robot.
   It also had to read each repeat of every letter.
2. An owner that was itself slow counted those 18 s though it had asked only once.
3. A robot solves every 10 s or more, so that its status is true. That was counted from the solve's start. Where a solve took longer, the robot did little else:
   in that profile they were 34 of the engines' 55 parts, and letters waited behind them.

**Fix.** The half of a robot that faces the radio knows which letters its engine has yet to finish. If one comes again after a second, it drops the repeat and tells the sender that
it is busy. The sender then starts its 18 s afresh, for that term and those that need it. It also floods nothing before it has asked three times. Solves for the status are
at least ten times their own duration apart.

**What lost.** Stopping the timer while the custodian's state says that it is working: two robots whose letters are lost would wait for ever. The word that is sent now proves
that the letter has come. And a flag in the lists of links, which 400 lagging robots would flood to each other.

**Cost.** A term stays with its owner for as long as its custodian is busy, as it already did in mid-shift. A slow robot's status is renewed less often.

**Not shown.** 400 overloaded robots were not run again. Twelve robots on one core, at eight times real speed, flooded no term with the fix or without it, so that run says nothing.

**Left.** A late post still cuts a small term. The solves by which a robot judges its ground keep their own gaps, since what it sums depends on them.

**Tests.** `tests/engines/clustered/fleet/test_short_of_time.py`.
