# K53 to K59: the fault search passed broken promises

**Found by** the reader of the code, a model.

**How it showed.** Testers found wrong answers in plain use that thousands of schedules had passed. The search gave a fleet 38 s, passed an answer that it
could not solve for, and judged "settled" by metres alone and once for each evidence. It measured planners' means and never judged them. One unfed disk
excused every robot from settling, one clock jump every age, and one failed disk all of custody. No robot ever parked, and no engine was slow.

**Cause.** Each excuse was added for one true reason, and then applied to the whole run, since that was one line.

**Fix.** `virtual/excuses.py` holds what is left, each for one robot and one check. Every answer is held to 1 cm and 1 mrad of its own evidence, settled or not.
`virtual/twists.py` adds parking, and closures that are trusted or within a robot, over any scenario, with each `seq` kept so that the truth still applies.
Contacts and slow engines have draws of their own, since among the other faults most would have lasted under a second.

**What it found,** in about 1,500 schedules over a changing engine, few of them in 3D.

| seed | what happened |
| --- | --- |
| 0, 79 | after a wipe that is never fed again, a robot was `stalled` for good, with no closure waiting |
| 111808 | the same, but its peers were `catching_up` for ever. That frozen case had always passed |
| 291 | a robot that was wiped four times dropped evidence that it had fetched again |
| 142 | an old disk with closures to its own path gave no poses |
| 392 | closures to its own path crashed a robot, with no fault |
| 1001 | a moved tag bent the map by 3.6 m, at 26 sigma, beyond the conflict that was listed |
| 1051, 1073 | trusted closures stalled a wiped robot, and were in one settled robot's evidence and not in its neighbour's |
| 1234 | after parking and lost archives, a settled map was 11.7 mm off |

Those pass now. Seed 291 came right without being traced, so it may only have become another case. Three more were frozen. The first two have since been fixed, and the last is an expected failure:

| seed | what happens | what is known |
| --- | --- | --- |
| 1291 | a restart moves a settled robot's own poses by 0.7 mm | it needs only an old disk that is not fed again; not traced |
| 5173 | a robot says "settled" without its own closure to a peer that has been two hops away for 6 s | it does not yet count that peer as in reach. It has the closure 25 s later |
| 5335 | a wrong survey of a tag that nobody has sighted is believed, at 462 sigma | nothing contradicts it, so no engine could tell. The test of coverage excuses one such place in 100, and this map has 10 |

After 0.4.0, 1,320 more schedules ran over 26 commits, and 7 failed. Four were fixed, and 12000190 (a tag 16 cm off, just after a start on an old disk) passes since
the fixes to hinges, untraced. One is open: a slip against one survey. The last, 12001317, believes a wrong survey at 420 sigma while a split keeps most sightings away.
It looks like 5335, and was not traced.

**Wrong guesses.**
- That a planner's means must equal the snapshot's to 0.1 mm. Own poses are refitted in a window that depends on the question, and 20 of 40 schedules differed
  by up to 0.3 mm, or 0.25% in sigma. Nothing promises more than 1 cm, so both are held to the batch.
- That a planner's error bars must be nearly the snapshot's. In a conflict the snapshot covers a pose by its nearest variable and a lever, and the joint by the move
  itself, which gave 0.57 of the sigma. Landmarks are still compared, and poses are left to the truth.
- That an age is at least the time since the robot's start. With its own clock an hour off, a new life has nothing to go by. The floor holds only for what this life heard.
- That seed 6379 showed a wrong answer, 37 mm from its own evidence's solution in 3D. The robot was fetching the map, and would have answered 503.
- That any listed conflict means that the truth is covered. A second slip, which nothing contradicts, may lie beside it.

**Cost.** A seed may be another case than before, so those that documents name are frozen in `tests/virtual/named_seeds.json`. Eleven of them take one or two
minutes each, most of them in 3D, and run only with `-m long`.
The quick test runs seeds 0 to 8, as before. For an hour it ran 28 to 36, and then 27 to 35: seed 36 broke no promise, but left no answer to examine,
which the test requires.

**Left.** Computation takes no time, and a fleet has at most 8 robots, so no crowd forms. "A few seconds" is 6. A robot whose disk is behind its evidence may leave
out the poses that the lost measurements would have moved. That was a flat 400. The search now works out which are correlated with the last one, by its own algebra: 16 to 221 in 68 schedules,
in which the engine left out up to 111. A disk fault on one robot still excuses overlapping sums on all, since it may have been the custodian of anyone's terms.

**Tests.** `tests/virtual/test_closed_excuses.py` plants a bug for each excuse. Put into release 0.3.0, 15 of the 16 passed its search. Three of them needed other arguments or times there, as it
has no parking. The sixteenth needs a slow engine, which it never drew. Two plants were at first so gross that the old search caught them by another check, and have been made finer.
