# Restarts, and what a belief may depend on

Promise 2 allows a restart 0.1 mm and 0.1% in variance. About one fault schedule in 200 moved a pose by 0.1 to 2.3 mm, and in a
run of 400 robots a restart changed a variance by 0.95%. Comparing every robot's closure ends, forces, verdicts and records
before and after a restart showed five causes. The search now restarts every robot at the end, where it restarted one.

| what differed | why | cure |
| --- | --- | --- |
| ends that had not been there | The log replays its last closures. One that had been promoted was asked again, and admitted this time. | A closure that the evidence has decided is not asked again. |
| a force that had been missing | An answer outlived its sender's notes, and arrived after the digests had been compared. | Digests go both ways, and again when such a closure is decided. |
| left-out sightings | Verdicts only piled up in memory, even after their record had given way to a sum. | A seq has the verdict of whatever covers it now. |
| a conditional | Whether a new one was worth sending was judged at the sums' shape of the moment. | New forces are put on the live one's own shape. |
| a cavity one round older | A power loss rolled unsynced notes back. | A robot syncs them when it is done. |

With these, 24 robots of `underfold` give the same variances to the last digit after a power loss of all. So do 8 real processes
after 19 kills and 4 wipes, where poses had moved by 2.5 mm.

A sixth showed as a query that changed what was sent: the cache of forces did not wait for a closure that a raw record covered,
so it missed the sum's return.

Two cures for the conditional were not built. A note of the forces last checked goes with the notes. Linearising without the
sums would cost accuracy for every pin. With the chosen one, 16 robots of `underfold` sent the same 33 conditionals in 2 minutes.

Forces still live only in the two ends' notes. Flooding them would cost about 10 B a closure, for history. If notes are lost they
are agreed again, to about 0.3 mm, and if that peer is dead they are gone from the robot's own poses.

## Two error bars that were too tight

**0.4 of the batch's sigma, with no fault.** We suspected local frames. The robot was at the truth, and the audit 20 m from it, with
a cost of 65,777 on 753 degrees of freedom. Two paths had each passed one survey. The first guess hung one on its survey at any
angle, and then folded the other over. It now welds bodies before it uses hinges.

**0.98 in a joint covariance** was real. Both robots' conditionals took the same summed closures as stiffness, and promoted closures
tied those pins together. These are the least plain ratios over all of a robot's pins, which answers then widen by 1.05:

| stiffness | least ratio | that robot's worst error |
| --- | --- | --- |
| as it was | 0.916 | 2.9 mm |
| with the closures' poses not given the pin before | 0.940 | 3.1 |
| none | 0.997 | 3.9 |
| no more than the widening puts back (chosen) | 0.957 | 3.4 |

## Torn evidence

A conditional is a record, and the path that it describes is in a sum. Records travel faster, so a partition or a death can leave
a robot with one of each from different moments.

- **The record is newer.** Its needs are unmet, so the prior on that pin was lost. Raw path that ended there was taken for joined,
  and the map was 31 mm off. Where a stretch opens, a renewal now carries the conditional that it replaces. Doing that for every
  pin would add an estimated half to the conditionals' bytes in 3D, so a closure on another pin can still go.
- **The sum is newer.** The old conditional ignores the later path: 26 mm, at a sigma of 180 mm. Not cured. The whole cure for both
  is to make such pins variables of the terms.

## What can't be recalled

A robot forgot a term that a distant custodian held, summed that path again, added a minute more to that sum, and died. The two sums
met afterwards, and 1,333 measurements went with the loser. A robot whose own marks show that its notes are behind now floods what
is uncovered, which left 42: the raw piece that straddles the term's end. Only cuts that depend on the log alone would leave none.
A robot that is alone on an empty or old disk can't tell that it has forgotten anything.

The search had hardly tried this: none of 128 schedules with lost disks made a recall. Half of the long ones now wipe a robot beside
one that never saw the first sums. Of 100 such, 26 made a recall, and 2 lost evidence because the only keeper of the terms had died.
A second keeper would narrow that, at the price of a letter for every term.

Of the first 550 or so fresh schedules in clean plane mines, 4 then lost evidence, and none broke another promise. In two the
owner's path was raw, and it died soon after a lost disk or archive. Probably its new cuts displaced old pieces, and not all of the
new ones arrived. That was not traced.

Two smaller faults of custody: an owner counted overlapping terms of two lives as both shared, and so never issued the loser again;
and `random.Random` gives one stream for the seeds 2 and 2³² + 2, so two test robots drew the same names for their sums.
