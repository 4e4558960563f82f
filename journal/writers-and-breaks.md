# The log names its writers, and time tells two drives apart

## The problem

[Two logs of one id](two-logs-of-one-id.md) left seven wrong answers, six of them with an expected failure. They had three causes.

| cause | what it did |
| --- | --- |
| who wrote a log was guessed from the archive, which is a cache | after a lost archive a life had no parent. Strangers kept its part of a new drive, and `rename` cut 37 seqs late or 273 early |
| a copy of a running disk ends where no life has a mark | the robot worked from both logs for 15 s, and holders mixed them for good if it died |
| what rested on a life did not say so | a prior went with a conditional that the outcast had replaced. A peer's closures to the new drive stayed in use under the first drive's name, or were left out for good |

The seventh was a rule: a running robot yielded even to a drive that the fleet had long cast out.

## What was built, and what each part closed

1. **The log has a row for each life that added to it,** in the transaction of its first batch. A parent is then a fact, and a later life
   publishes again what the archive has lost of an earlier one. This closed both rows of the lost archive.
2. **A break is a jump in the path's `t` of 2 s or more.** A restored vehicle has stood still, or its clock has begun anew, so its drive begins with one.
   An old log that is posted again has only the breaks that it had. Each state lists the breaks that are longer than any later one in their direction. They bound
   all the others, and a robot that never stands has none. A life publishes the break with which it began. So every holder can compare the two
   at the very first step, and the robot refuses that step. A checksum that agrees later on overrules a break. This closed both rows of the running copy.
3. **Whatever another life replaces is spared.** The test for whether a seq had been told twice is deleted. This kept the prior. Notes now keep
   the raw records that were live at a restart, once they are replaced.
4. **A holder that casts out a life while its robot is out of reach says so,** and a robot does not yield to such a life. It still does if its clock, when it next stores
   anything, puts that life in the future. This let the first disk come back.
5. **A closure's term names the life that stored the peer's pose,** so it falls with that life. `rename` leaves word of the move, and each owner floods which of its closures
   follow: those made since the drive began, by both `t` and the wall clock, to poses that the backup lacks. `evidence.redirected` lists them, and the audit goes by it.

## Options that lost

These were worked out, and not built, but for the last.

| option | why not |
| --- | --- |
| a checksum in each term's account | two lives seldom cut a term at the same seq, so holders would still have nothing to compare |
| a byte of checksum for every 64 seqs | 200 B/s on every link at 400 robots, or 4%, kept for good; and a shorter drive still passes |
| marks at the last seq rounded down to each power of two | about 11% more bytes, and sure only if the new drive is the longer. It is usually far shorter |
| compare `t` with the newest `t` in the state | it costs nothing, but misses a new shift whose time lies within what was lost |
| a list of all breaks | a robot with a pose every 5 s would have one at each step |
| send every unanswered closure to the new id | those to the lost disk's last 15 s always wait, and would become false ones |
| flood the mark as soon as a robot pauses | a second state from each robot at the stop, about 1.7 s on the busiest link at 400. Its neighbours now get that mark by letter |

## Wrong guesses, and what the search found

- I took a log's own lives to be a life and its ancestors. A sibling that had only restarted then cast out the rival on the log's behalf.
- 5 of 150 fresh schedules broke (`--aim new-drives`, from 70000). In 70057 and 70099 a stranger's closures to the first drive were rejected by the new one, for good.
  A rejection now names its judge too. In 70037 and 70069 the search's excuse for a wrong clock did not follow the log to its new id.
  70022 had nothing to do with the drives: [a closure overtook a joint](separator-sums.md).
- The search had spared running copies a short drive, an early meeting and a death. `--aim failing-drives` has those, with lost archives and power. Its seeds 100 to 149 held.

## A drive with no break

A drive on a running copy whose `t` runs on from the copy's last, within 3 s, has no break. Only the robot could tell it from the first, and holders mixed the two if it died first.

Now a state also marks any multiple of 1,024 that its life has just passed, a *milestone*. A life that inherits a log marks its next two for good. A neighbour that remembers the parent's milestone
floods it, as it did the next mark, and a flooded mark now counts in every holder's verdict. So nothing is kept that grows with the shift but the neighbours' lists of marks.
Those were at first only in memory, so holders mixed the drives once every old neighbour had restarted. They are now notes in the history, which no start reads.
Keeping every milestone in every archive would need no witness, but is 1.4 MB a shift at 400 robots. What remains is [a limit](limits.md), and each holder's status counts it.

## A drive whose log can't say when it began

Closures follow a move only if they were made after the drive began. A robot that refused the whole drive had no such time, so it now notes that of the first post that it refused.
One whose clock was behind the first drive's left no move at all. If its `t` is not behind too, the move now goes by `t`, back to when the first drive's last life began.
Going by `t` always would also serve a clock that is ahead. But with right clocks it would draw along a closure of an earlier shift, whose `t` was higher.

## Cost

Bytes sent by 16 robots of `underfold` in 150 s of virtual time, on seeds 1 to 3. The raw records (49, 127 and 151) did not change. CPU was not measured.

| | kB |
| --- | --- |
| before | 1,690, 1,843, 1,899 |
| with breaks, and the second state at the stop that was then withdrawn | 1,700, 1,860, 1,914 |
| and with peers' names in closures' terms | 1,710, 1,855, 1,967 |

The names add 0 to 30 B to the 11.7 kB of sums that one robot hears.

Milestones were measured later, in the same way: 1,601, 1,642 and 1,832 kB became 1,599, 1,684 and 1,839. We reckon 5 B in a state, or 2% of a link at 400 robots.

## When each robot can tell

A new drive on a copy of a running disk shows by its `t`, which jumps by 3 s or more where the first drive's did not. If `t` just runs on, the robot may need 15 s of driving to tell, and its peers 1,024 measurements.
If its old neighbours are all away, or have lost their notes, only the robot can tell, once the drive is as long as what was lost.
