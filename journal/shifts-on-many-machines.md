# A further shift on many machines

**Problem.** `--from` was refused with several `--hosts`, so a fleet that is too large for one machine could work only one shift. Three things assumed that one folder holds every disk.

- The day is numbered on from all the logs. A closure names a peer's pose, so each machine must know where every robot's poses end.
- The robots meet before the shift, if one retires or the last fleet was killed.
- The audit's leader reads any robot's log, and earlier shifts can't be made again from the input.

| option | verdict |
| --- | --- |
| Gather the disks on one machine, follow them there, and deal them out again | That is 58 GB through one machine after 8 hours of 400 robots. Not built |
| Make the earlier shifts again from their seeds | It fails for recordings, for posted measurements and for a shift that was ended early. Not built |
| **Each machine follows its own robots, and the machines pool their summaries** | Chosen |

**One round is enough.** A machine offers its summary only after its own checks have passed, so a refusal anywhere is silence to the others, and nobody commits. The price is that they wait out `--patience`, and only the refusing machine says why.
A machine that is stopped between hearing and committing asks again. The others then answer from their control ports with the pooled summary, and pooling that again changes nothing.

**The audit** of a small run fetches the other machines' earlier logs. That of a large one reads them at the desks, as it does any log.

**What failed.** A robot that was wiped between shifts broke promise 1, though it had been fed its log again. The last shift's receipts, which only a fleet of several machines keeps, had stayed in the folder. They are now shelved with its results.

**Tried,** with six robots of `demo` on three loopback addresses: three shifts in a row, into new folders and in place, with both methods of audit. All five promises held.
Fewer robots, a folder of another shift, and one host for three were each refused. With a machine killed in the second shift, the others finished, and promises 1, 3 and 4 were unchecked. It has not run on real machines.

**Left out.** Robots can't retire or move between machines, since the meeting is of one machine's robots. For the same reason, a repeated log is noticed only if it is given to a robot of the same machine.
