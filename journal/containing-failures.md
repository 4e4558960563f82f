# Containing a failure of the engine

**The problem.** Any error in the engine ended the process, on the ground that a robot that stops can be restarted. But every robot solves the same evidence, and keeps it
on its disk. So [one odd log](bugs/bug-gate-lost-in-rounding.md) stopped a whole fleet at every start, and with it the saving of measurements and all relaying.

**What can safely go on** depends on what the failed call may have changed.

| what fails | what it may have changed | what the robot does |
| --- | --- | --- |
| a query | nothing | refuses it with 500 |
| a solve in a step | nothing that is shared | goes on with the step as if the map were empty, so path stays raw; says `stalled` |
| anything else: an event, a step, reading a record, a start | anything in memory | drops the engine and its unwritten notes, as a kill would; saves and relays; begins a new life later |

**Options that lost.**

- *Contain only solves,* as the first trial did. Two of the four crashes found so far were in a step's screening and calibration, which that misses.
- *Go on with the same engine after a failed step.* It may have marked measurements as shared that it never sent, or the reverse. That could count them twice.
- *Stay without an engine until someone restarts the robot.* A failure that takes one order of events used to be cured by any supervisor's restart. So the robot
  starts again by itself after 5 s, and doubles the wait up to 10 minutes.
- *Skip only the record that can't be read.* The engine would have to be rebuilt once to find each culprit. Its owner decodes a record before sending it, and datagrams are signed,
  so I found no way for one to arrive. Not built: such a record costs every robot its answers, though no process and no measurement.
- *Refuse with 503.* Clients retry that for 30 s, and judges excuse it as a start.

**No test may pass by it.** Only `serve` contains. In virtual time the original error is raised, so the fault search, sweeps and tests see what they saw before. `run` and `up` read
each robot's output, since the count in the status ends with the process.

**Two traps.** The archive forgets a replaced record after any step that doesn't name it, so a robot without an engine must name them all. And peers may hold its last word that it was done,
so it must go on announcing what it acknowledges.

**What it costs.** A robot whose engine has failed no longer exits, so a supervisor must watch `failures`. It stays in reach, so its peers don't settle while it has anything unshared.
Its archive keeps every replaced record meanwhile. An error in the exchange, such as in merging a sum's increments, still ends the process, and nothing contains a hang.

**Tests.** `tests/engines/clustered/fleet/test_contained_failures.py`, and on real processes `tests/robot/test_process.py` and `tests/fleet/test_run.py`.
