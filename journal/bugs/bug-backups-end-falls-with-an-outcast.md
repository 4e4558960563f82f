# What an outcast had shared of its backup fell with it

**Found by** the fault search. Of 60 fresh schedules (`--aim new-drives`, from 7500), 17 failed, and 12 of those dropped evidence that had nothing to do with the second drive.

**How it showed.** A robot on a backup shares the backup's end, and then a new drive. When it was cast out, peers lost 31 to 269 measurements of that end until the rename, or for good if there was none.
The robot itself lost all its poses. In 7516 and 7530 closures on that end were lost for good even so, since the life that `rename` runs told the path raw, where the fleet had it summed, and gave no pins.

**Cause.** Evidence fell with the life that had told it, whatever it rested on.

## The rule: cast out by seq

A record or term that has and needs nothing beyond the log that its author inherited keeps counting. That is the whole of [the first attempt](../inherited-evidence.patch), with which 6 of 42 schedules failed.
It was undone, because an outcast's telling then competed with the first drive's, and its owner can never restate anything. Within half an hour a tester, a model, had lost [closures](bug-outcasts-pin-displaces-the-first-drives.md),
and 119 and 704 of the first drive's measurements for good. Letting an outcast's conditionals give way cured only the closures.

What it lacked is a guard. `tellings.fullest` now chooses twice, with and without the outcast's items, and keeps them only if nothing leaves. Three more parts go with it:

- The life that `rename` runs tells again whatever only an outcast has told, so that the second choice can end.
- A refused robot goes on as on an old disk whose log ends where the drives part. It gives the backup's poses, and shares what nobody has of it.
- [The standby](../joining-two-tellings.md) covers all that was in use before the verdict, and outlasts the robot's own refusal.

With these, 8 of the 60 failed, and none dropped such evidence. The rest were mostly [the judge's](../judging-new-drives.md).

| option | why not |
| --- | --- |
| name evidence by a hash chain of the log, and not by life | Reasoned. A backup forks in mid-log, so marks would stay. It would delete about 700 of 2,490 lines, but change every format and `evidence.included` |
| make what a life shares a pure function of its log | Reasoned. Cuts go by the log already. Lives differ by their pauses and by their peers' pins |
| refuse posts on an empty or old disk | A cut-off robot must acknowledge, and an old disk looks like any other |

## What reading the trial critically found

| fault | how it showed | now |
| --- | --- | --- |
| The standby waited for rejections | In 7544 the second drive had rejected 14 closures. They are flooded again only 10 s later, and for their sake a robot answered from the second drive until 9 s after the rename | A rejection that falls with its sum keeps no standby. It adds nothing to the map |
| A refused robot's standby had no end | Alone, a standby ends after 10,000 more measurements, and a refused robot takes none | It ends at rest or after 30 s, alone or not. A stranger's path may then be missing until they meet |
| A refused robot dropped its neighbours' forces | It acknowledged their copies, and saved none of the notes of its closures | It saves the keeper's notes |
| The backup came back only once the robot had caught up | Read, and not seen | It comes back in the step that refuses |
| A query between the verdict and the next step left out the log in silence | 41069 | The status says so from the same moment |
| A robot that heard the verdict before its first solve had no standby | In 41112 it restarted during the heal, and lost 829 of a stranger's measurements until the receipts came | It solves once before the sums fall |

I first took 7544 for slow receipts. Printing what the standby waited for showed 14 single seqs, and no path at all.

**Cost.** Nothing, until an id has an outcast. While any inherited item is held, a belief makes its choice twice, which is no second solve. A refused robot reads its backup once more in each life.
It floods at most that backup's path, once. The standby is one copy of what the robot held.

**What is left.** Closures that were read against the second drive leave with it, which is [a limit](../limits.md). A robot that is killed between the verdict and the receipts starts without the fallen sums, for the seconds until those come. That was read, and not seen.

**Tests.** `test_refused_logs.py`, and the schedules in `test_new_disks_that_fail.py`.
