# A second reading of the steered clock, the announced pause and the vehicles' tests

The reader was a model that wrote none of this. It read every change since be734d71 to the audit, the audit's watch and the feeder, and every test or budget line that those changes altered or deleted.
It ran only what the tables say. It ran no fleet of real processes.

## Is the settle time's zero still honest?

Yes. The zero is the latest of the shift's end, the last acknowledgement and the last fault, as it was. A robot is told of a pause only with or after its last measurement, and an empty post makes no receipt, so it can't move the zero.
But two things make today's figure smaller than an earlier one would be for the same robots, and neither shows in a report.

1. **`run` always announces the pause.** So on real processes promise 4 is now measured only for a client that does. One that doesn't waits for a silence first. The virtual fleets cover that, but not at 400 robots. Nor did the manual say that `run` announces.
2. **Late acknowledgements move the zero.** That was always so, but robots that have been told now compete with the last posts. Its author measured up to 1.8 s.

**Refused: comparing this settle time with an earlier release's, or giving it as promise 4 for any client, without those two facts.** The code is accepted.

## The audit and its watch

| change | what was done | verdict |
| --- | --- | --- |
| the history of radio groups is vectorised | Old and new gave equal labels on 400 drawn histories, with absent robots, dead links and changes at equal times | accepted |
| odometry's noise is judged on a log's first 40,000 poses | Read, and its test was run | accepted, since longer logs could not be judged at all. It is **not as strict** for those: wheels that are rough only in the first half hour excuse wide error bars for the whole shift |
| a settling that nobody watched for 15 s is not timed | Read. It can only turn "held" into "not checked", and a robot that is seen unsettled after 30 s still fails first | accepted. It has no test |
| a returned robot's ages are excused only if it came back with less | Read | accepted, and stricter |
| acknowledgements are no longer thinned, and the test of `begin_again` went with that method | Read. The probes' test of the last receipt equals the old test of any, since times ascend | accepted |
| the watch holds a pulse for up to 2.5 s | Read. It asks for the same snapshots, and a settle time still ends when a right answer arrives. The first pulse is never held, so the backlog at the stop is seen | accepted, with a flaw. A claim to have settled is dated when its pulse was *asked*, so a held one is up to 2.5 s early. The next poll dates it again. A false claim that lasts less than one poll could pass under the limit of 6 s |

## Tests and lines

| change | verdict |
| --- | --- |
| the governor's model lags by 0.5 x⁶ in place of 0.2 + 0.6 x² | accepted. The model is easier, and was changed after the test had failed, as its author says. It is a new test of a model, and guards no promise, so it is no evidence for real fleets |
| the planted survey bug passes keywords through | accepted. We ran it, and the bug is caught |
| the budget's line for `issuing` rises from 48 to 64 kB | accepted. The commit gives the bound, which is 16 kB |
| an unfinished MCAP file is no longer refused | accepted. It is now read as far as it is whole, and new tests hold that, and the refusal of damage within a finished file. We ran those |
| a survey with no height has a huge sigma in place of no information | accepted, and stricter, since a robot must now admit it |
| peers have lists of addresses; the test of a followed name is rewritten | accepted. The new test also follows a name through two changes |
| `query` need not offer calls that have a body | accepted. The only new one is `/v1/clearance` |
| the test of described calls leaves out `/v1/clearance` | accepted. The test of its answer needs Chromium, so without one only its refusals are tested |

## What followed

The authors answered, and we read the changes. The manual now gives both facts about the settle time, which lifts the refusal. A held pulse is dated at its end.
The noise is judged on stretches all along a log, so no one half hour excuses a shift. Its author says that the unwatched settling now has a test.
