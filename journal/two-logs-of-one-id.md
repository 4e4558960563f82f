# Two logs under one id

## The problem

`(robot, seq)` names a measurement, and a sum lists nothing else about where it came from. Every earlier design assumed that a wiped robot is
given its old log again. A real vehicle has no such log: it gets a new disk or last week's backup, asks where to resume, and drives on.

Three scripts with real processes showed what followed, at f84919f.

| the new drive begins | what happened |
| --- | --- |
| out of range, with a prior and one look at the tags | its prior replaced the first life's. The healthy peer's whole map moved 145 m, 5,145 sigma, and both said "settled". No mark lay within so short a log |
| out of range, for 70 s | the robot stalled on its return, but the longer telling had already won: 2 of the peer's 9 tags vanished, and 7 left the mine's frame |
| in range | it acknowledged every measurement, and then ignored them all |

Only the owner compared its log with the marks, and only afterwards. Holders mixed whatever came.

## Why it can't be prevented

A wiped robot among strangers hears exactly what a new one does. If a new robot may share, so may that one. So both drives can be in shared
sums by the time that they meet, and the cure has to work after the fact, at every holder, with the second owner perhaps dead.

## What was built

1. **Evidence names its author,** a life, in 16 bits. A record has them in the low bits of its revision. A term has them among the names in its
   head, and a custodian copies them to the sum's head the first time. No format changed, and the evidence of earlier releases has no author.
2. **A life publishes marks where a rival would too:** 0, 7, 63 and 511 seqs into the log and into what it adds, and at its first prior and first
   step. It names its parent. These records are never replaced and precede its evidence in its stream, so no holder gets a record before the marks.
3. **Each holder casts out the later of two lives whose marks differ,** with its descendants. That is a function of the records held, and nothing is deleted.
   An outcast's records say nothing, and what they replaced lives on as relics. A sum that it added to is skipped, and the other terms come back as receipts.
4. **A running robot yields** to any log that stands without it, and renounces its lives. So no clock decides while it lives.
5. **Once in sync, it checks a post against the marks before storing it,** and refuses with 409.
6. **`driftmap rename`** moves what is new to another id. One `rename(2)` swaps the log; the notes and the mark go before it, since the old log can do without them.
   A robot now talks to whoever it hears with the fleet's key, so nobody has to be restarted for a new id.

## Options that lost

These were reasoned, and not built.

| option | why not |
| --- | --- |
| an incarnation in the robot's id, drawn for each disk | a backup forks in mid-log, where every restart looks like one. Closures name the plain id. And answers can name only one log for each robot, so the second must be left out anyway |
| use both drives, under hidden names | the same, and after a rename it would count twice |
| the owner alone withholds what it has not checked | it does nothing for strangers, or once the owner is dead |
| compare logs in the handshake, and let the losing side purge | marks would have to precede sums on every link, in open sessions too. They are separate lanes |
| never sum without proof | no disk can prove itself, so every robot's history would stay raw |
| tell the drives apart by the times in sums | free, and it works on old evidence, but a new disk is just when a clock is unset |
| an author in each account | about 7 B in each increment of some 50, where the head pays once for each sum and life |
| keep a retelling out until it is proven the same | the usual case, a log that is posted again, would take shared sums down with it |
| notice a copied folder by its inode | knowing that it is a backup doesn't help among strangers |
| let the senior log win even against a running robot | an older disk from another site would silently displace the fleet's drive. Only the running log can be saved by a new id, so it must be the one to yield |

## Wrong guesses, and what found them

- I kept replaced records only if the replacing life was later by the clock. With a clock years behind, the first drive's raw path was lost. They are now kept whenever two lives have stored the same seqs.
- The parent of a life on a copy of a running disk is also its rival. The first version renounced both, and dropped the whole first drive.
- A robot that was killed just after it stalled had not saved the marks, so the command saw no reason to rename it. It now saves when it stalls or refuses.
- The search's first 24 schedules broke 3. In two, a robot back in range answered its peer's waiting closures from the wrong path in the second before it had the marks, and 13 and 16 good closures were rejected for good.
  Letters from a robot now wait until this one has once been in sync with it. The third renamed a robot whose first life had shared nothing after the backup, so that there was no second log. That was the trigger's mistake.
- By reading: a stranger kept the ends of an outcast's closures, which went on pulling under seqs that now named the first drive's steps (1.5 mm). It now notes which life asked.
- After a copy of a running disk, the fleet's next mark was the first life's newest, so a new drive was acknowledged and ignored until it was as long as all that was lost. Keeping every term's mark
  everywhere would be 3 MB a shift at 400 robots. Neighbours now remember the old marks in memory, and one is flooded when a life turns up that inherited less.
- I first kept replaced records in the archive, beside relics. A start then took them for relics, so a restart changed a belief (seed 9102818). Offering them as relics all the time made that seed lose 35 measurements
  instead, which I did not trace. They are now notes, and unused unless a life is cast out.

## What was left

[Writers and breaks](writers-and-breaks.md) has since closed the first two, and redirects the closures.

- That last drive still shows only at the next mark, about 15 s on, unless it begins with a `start` or a prior. Until then the robot works from two logs at once.
  [Later tests](breaking-second-lives.md) traced and mended the search's seeds 201 and 206, and found more.
- After such a copy only the robot itself can compare the two logs, since they have no mark in common. Holders mix them until it renounces, a second or two after they meet (seed 115), or for good if it
  gave the drive to strangers and died (the second expected failure). Marks at round seqs in every state would close that, for 4 B a term and several more records a life.
- A sum can arrive before its author's marks, and is then used beside the other log for a moment. Its term is a true measurement of the mine, and only its name is wrong. Holding such sums back would shrink beliefs after every ordinary restart.
- A first drive that only an earlier release ever ran has no mark before seq 7.
- If the second owner dies before it hears of the first drive, the clocks decide; and other robots' closures to the new drive name the old id. See `limits.md`.
- Where the old log was posted again for a while and the new drive then began, the cut is after the last mark that agrees, so up to a term may count under both ids. `--from` gives the exact seq.

## Cost

16 robots of `underfold` for 150 s in virtual time, with the authors and marks switched off and on, on three seeds: 2,020, 2,199 and 2,346 kB became 2,068, 2,242 and 2,416, or 2 to 3% more.
Part of that is paid once a life: three or four records of about 12 B. The raw records (49, 127, 154 against 48, 127, 154) and the settling (2.0 to 2.5 s) did not change, and the CPU was within the noise.
