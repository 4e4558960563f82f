# What the search asks while one id names two drives

## The problem

With [the backup's end](bugs/bug-backups-end-falls-with-an-outcast.md) mended, 8 of 60 schedules of `--aim new-drives` still failed. Tracing them showed that the judge asked for more than the manual promises, or any robot could give.
A search that always fails finds nothing, since nobody reads its failures.

## What changed

| seed | the judge | why that is wrong | now | the wider excuse that I did not take |
| --- | --- | --- | --- | --- |
| 7519 | A settled peer lacked what robot 0 had acknowledged | That was the second drive, which peers must drop. It passed only where the first drive happened to be as long | By the first log, robot 0's seqs are owed up to the backup's end, and only a robot that counts an outcast gets that | to owe nothing of robot 0 during the mix-up |
| 7700, 7774 | A robot that ignores its log gave no poses, 0.01 s after a start | The excuse went by the status, which then says only that it is listening | It asks the engine | not to examine a listening robot |
| 42111 | The same robot left out its first measurement, 1.2 s after a start | It had the first drive's sums and no word of their life yet. No client gets that answer, since queries wait | That robot's spot check waits as a query would, and is then made in full | to drop the check |
| 7506 | Closures left the map | They had been read against the second drive, and the first [can't give their poses](limits.md) | Those of a stranger to the first drive, to pose ids that the second has, may leave a robot that counts an outcast | all closures to that id |
| 41020 | A robot lost 218 measurements of robot 0 | They were the second drive's. It was on standby for five measurements of the backup, past the time at which the judge began to read every answer by the first log | For 30 s after the rename, an unsettled answer that has none of the new id, and is right by the second log, is not owed later | a later end of the mix-up for all |
| 44039 | A robot put robot 0 far outside its error bars | It had eight measurements of the second drive, which move no tag. So its map passed by the first log, and the judge never tried the second for the pose | A log by which anything is wrong ends the search only if no other passes whole | to judge the map by one log and the pose by the other |
| 31139 of `used-ids` | A settled robot lacked a closure to an id in reach | It meant the other vehicle, which had been renamed and had died | Both the named and the meant vehicle must be in reach | any closure in `left_out` |
| 33107 and 33112 of `used-ids` | A closure went to the wrong vehicle | The two had left one dock, and their poses of that id were 0.14 and 0.2 m apart. The manual gives a closure that fits both to the one that kept the id | It may, if it fits that vehicle's true pose by its own noise alone, at one in 100,000 | any closure that the belief could not refute |

7544 failed just as 41020 did, and the rule for 41020 would have excused it. But there the standby was waiting for nothing worth having, so the robot was mended first.

## Is it as strict?

The final judge was run on the engine of release 0.6.0. It still fails every schedule that I tried of those which had shown a real bug:

| seed | it finds |
| --- | --- |
| 7503, 7516, 7523 | 151, 7 and 31 measurements of the backup leave |
| 7530 | 269 leave, and three closures for good |
| 7519 | a settled peer lacks a closure of the backup |
| 7701 | a robot stalls for want of four forces |
| 9007 of `used-ids` | a pose moves by 0.444 mm at a restart |

It passes 7506 there, which is the limit. `tests/virtual/test_new_drives_search.py` takes the fix for the backup's end out again, and the search sees that. It also has a peer that lacks the second drive without saying why.
My first version of that test took out only the rule on inherited evidence, and passed: the standby alone hides the loss for 30 s, and in that schedule the rename came sooner.

The test of the silent peer first ran 7519 as drawn, and later found no violation, though the rule was the same. The schedule no longer reached the state, for two reasons.
The peers settled at about 63.2 s and the rename came at 63.8 s, between the judge's looks at 63 and 65 s. I took that for the whole cause, but a look at 63.5 s found nothing either: robot 0 had stopped acknowledging at seq 452, and the peers held the first drive up to 485, so they lacked no seq.
Now the test cuts robot 0 off for 8 s after the swap, holds the rename off, and runs until a peer says "settled". It asserts that the peer holds less than robot 0 has acknowledged, and has the judge look at that one state twice.
The peer passes while it counts an outcast, and must fail at once when it counts none. With a judge that gives the excuse to every robot, the test fails.

## Where the search stands

The aim was 200 fresh schedules of each kind with no violation, and it is missed. Each batch was run after the failures of the one before had been dealt with.

| aim | from seed | schedules | failed | how |
| --- | --- | --- | --- | --- |
| `new-drives` | 41000 | 120 | 3 | two bugs and the judge, all mended |
| | 42000 | 134 | 4 | two bugs and the judge, mended, and one `protection_m` |
| | 43000 | 100 | 2 | 43080 and 43084, [mended since](bugs/bug-five-schedules-with-two-drives.md) |
| `used-ids` | 31000 and 31100 | 120 | 3 | a bug and the judge, mended, and one `protection_m` |
| | 33000 | 150 | 3 | the judge twice, and one `protection_m` |
| | 34000 | 135 | 4 | [a twin's end](bugs/bug-term-names-the-wrong-twin.md), and 34035, 34041 and 34070, mended since |
