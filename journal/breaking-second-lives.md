# Trying to break two logs of one id

Somebody who had written none of [that design](two-logs-of-one-id.md) tested it as a user would meet it. The worst outcome would be a false outcast or a
false 409, so that came first. The same log, posted again, never gave one. A new drive did: there were seven bugs, and one dropped a whole first drive.

## What held

| tried | result |
| --- | --- |
| real processes, in 2D and in 3D: a wipe, backups of a running and of a stopped robot, lost notes, a lost archive, and eight kills in one second post. The log came again in batches of 7 to 5,000, indented, with its keys reversed, defaults spelled out, `1.0` for ids, an extra field, and `t` 54 years on | no refusal in 14 cases; every tag within a micrometre of where it was |
| folders of f84919f, stopped and killed, with one robot of three gone; then an old backup, and two wipes | every measurement; the tags moved 0 and 0.0004 mm |
| `run` under f84919f; `--from` with one robot wiped and one retired; `--from` again, with a backup two shifts old, lost notes, and the retired robot back | all five promises held each time; worst 1.66 mm |
| two folders from a shift of 400 robots under f84919f, at minute 15 and hour 4 (7,387 and 7,496 tags) | the same evidence and verdicts; every tag's and pose's mean the same to the last digit. 5 of 14,020 poses have error bars more than 1% wider, 21% at most, and none is narrower |
| 68 schedules in virtual time, each of 12 to 35 events with one log: wipes, old backups, power loss, lost notes and archives, clocks up to 30 years off, splits | no outcast, no 409, and all at the batch solution |
| three drives under one id in 3D, on real processes, with two renames, and then the first log again | all four logs whole at every robot |
| `rename` with 14 kinds of bad or needless input | a line that names the cause, or nothing to do; the robot then ran as before |
| `driftmap check chaos`, 6 robots, 90 s, seed 73519 | 1,941 calls, 12 kills, 3 wipes, 3 restores: no finding |
| the same after the last mend, seed 90417 | 2,075 calls, no loss and no wrong answer, but **three 503s that the checker does not excuse**: see the end |
| `search --aim new-drives` after the last mend, seeds 7300 to 7311 | 11 held, and 7311 broke: see the end |

A power loss was only tried in virtual time, and so were wrong clocks.

## What broke

Most came from a generator of two drives, which draws their lengths, the dock, summed or raw path, the kind of backup, the company and the clock.
The tests until then had nearly always begun the new drive 30 m from the first, and had seldom restarted a stalled robot.

| what happened | why | the mend |
| --- | --- | --- |
| a robot crashed on an empty conditional (seed 201), and a peer's pose was 17 mm off (206) | after a copy of a running disk, it took its new path for the one that the sums had under those seqs | no sum holds a `start` or a prior, so one under a summed seq proves another log. It is refused before it is stored, if the robot is in sync |
| `rename` cut at seq 512 instead of 1,193, so that 681 measurements counted twice | the whole new drive had been refused, so no life had begun one | a log that is only too short is cut at its end |
| a longer new drive from the same dock replaced the first at every peer. After a rename a sigma was 0.59 of the batch's, and a pose or tag 62 mm off | the [fuller telling](receipts.md) may bring back a skipped sum, and did not ask why it was skipped | only sums that an overlap displaced may come back |
| with its clock behind, a restarted robot renounced only its newest life, and peers mixed both drives and said "settled" | with no mark in common, the clock said which lives had strayed | a rival's heir is later, by any clock |
| peers waited for good, and one lacked the first prior | the outcast issued its own term again over the first drive's, and then withdrew that with its own | it stops insisting, and a term that it adopts cancels a withdrawal. The test needs both |
| **a stalled copy that was restarted made every peer drop the whole first drive** | its parent's marks lay beyond its log, so none differed, and it renounced that parent too | such a life is always a rival. That removed a parameter |
| after a lost archive, `rename` left 695 new measurements under the old id, out of the map | the record of the life that began the drive was gone | the cut is never after a seq that is known to differ |

**Wrong guesses.** I first looked for a misplaced prior only while marks lay ahead. Seed 206 still failed: a robot at rest holds back its mark until it is
done, so its sums went to seq 428 and its mark to 234. And three of my tests passed without their fix, since their drives began too far apart, or had a mark in common.

**Not built.** A mark every second would also catch a drive that goes on by odometry. By estimate it would be 1.6 kB a second on every link at 400 robots.
The mends send nothing more. Their CPU was not measured; they read the log only when the robot's summed ranges or its measurements off the path change.

## What was left

[Writers and breaks](writers-and-breaks.md) has since closed these, and [troubled disks](troubled-disks.md) the 503s.

- **A false 409.** A new disk is tried out of range and switched off, and the fleet casts out its drive. The first disk, put back, still yields to it and needs a new id.
  Nothing is lost, but peers' closures then name the wrong drive. A verdict that the fleet reached without the robot should stand; but then a dead second drive with its clock behind would win for good.
- After a copy of a running disk, a drive that goes on by odometry from the last pose shows only at the next mark. Holders can't tell the drives apart without the robot.
- If the new drive's robot also loses its archive, its later life has no parent. Should it then die, strangers keep part of that drive under the old id.
- After such a loss, or a power loss in the drive's first seconds, `rename` may cut in the wrong place if the first drive has raw path there: 37 seqs late in the test, and once 273 early. `--from` gives the exact seq.
- Seed 7311: the first drive had shared nothing beyond its backup, so no seq was told twice, and holders spared nothing that the second life replaced. When the rename cast that life out,
  the conditional of the first pose went with it, and so the prior. It fails without the rule for a misplaced prior, and without giving way, too.

The 503s have no test. A wiped robot gave a snapshot 0.9 s after its start, while a peer was paused, and 4 s later refused three queries because it was fetching the map.
The manual allows that refusal after a wipe, but the checker no longer counted the robot as restarting. Neither was changed.

By reading, and with no test: authors have 16 bits, so an outcast shares its name with any one other life of its robot, or record of an earlier release, once in 65,280 times.
