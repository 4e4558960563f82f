# Leads that have no test

Testers and fixers, all models, saw these once, or could not repeat them, or found them by reading. Bugs that repeat are among the known issues.

| lead | what is known |
| --- | --- |
| search seed 4400238 takes about 3 minutes of CPU | it breaks no promise |
| a pin that only a robot's second life knew may be lost | by reading: if its lives have no common pin after it |
| over 8 hours the least sigma fell to 0.9998 of the batch's | [not traced](bugs/bug-growth-over-a-shift.md) |
| the audit's variances along unused 3D axes | unreliable [if it streams, or beside a lone compass](bugs/bug-audit-on-unused-axes.md) |
| with odometry that is rough on one axis, one misread id was kept, at 1,244 sigma | on one input, in 0.4.1 too; [not traced](bugs/bug-misread-by-a-sharp-sensor.md) |
| in 3D, tags 15 cm apart lost 11 true sightings | the same |
| with compass priors alone, a sigma was 0.983 of the batch's | the same |
| a plain restart moved a settled pose by 0.45 mm, near a pin and after an old disk | seen once; 27 aimed tries did not repeat it |
| in 3D, with surveys of plan or height alone of which two are wrong, a true one is rejected | a conflict is listed, and sigmas are 95,000 times the batch's; 2 runs of one input |
| a tag on a moving vehicle is listed as a conflict, and not `disputed` | seen once |
| pose ids that are nanosecond stamps get a sixth shift refused as too high | seen once |
| with a gyro of 80 mrad a step and 1% misread ids, a kept misread left a tag 200 sigma off | 1 of 2 seeds; 0.4.1 keeps 4 misreads there |
| odometry with a heading sigma of 1,000 had 352 good sightings rejected, and did not settle | one run |
| in a catch-up, a local frame was not named after its smallest pose | seen once by each of two testers; 5 reruns did not repeat it |
| search seed 9103758 has 12 of 14 positions inside their ellipses, and misses by 3 sigma | 0.4.2 fails it too. It may be an unlucky draw in so small a map |
| an outcast life may share its 16-bit name with a healthy life of the same robot | by reading: once in 65,280 pairs |
| among hundreds of promoted closures, rounds of drags may swing until their limit | [seen once, after a false start](dragged-closures.md) |

## From the testers and fixers of release 0.6

None of these has been traced, and most were seen once or only read.

- Search seed 9101017: `/v1/robots` puts a peer outside its error bars. Seed 3000 of `used-ids`: a newcomer with no tags is 10 m off just after a meeting.
- Seed 400 of `new-drives` looks like a false alarm: just after a start, the status says that the robot listens, and not that it ignores its log.
- A robot that is wiped and then retires never shares the end of its log, though `earlier/` has it. Its pending closures with another that retires stay out.
- Evidence may leave a belief if its holder is killed [just as a sum is absorbed](bugs/bug-kill-before-a-former-is-noted.md), or if the owner restarted between two conditionals. Sixty runs of the detector with four restarts of owners each did not show the second.
- The quick pose does not cover an abrupt spin with no tag in view.
- A clone that drives on takes a parked original's id. `left_out` still lists `seq`s that count under a new id.
- A larger fleet with a wrong tag size may use up the searches' allowance, and stall. One robot in six took 45% of it.
- A late camera in 3D is missed when its log is played ten times as fast, and found at its own pace.
- A slippery floor is slow because each solve drafts many pieces of path again, in `Path.drafts`, and not because of the search for outliers.
- `export` waits 120 s for a robot that is paused on another machine.
- The audit skips any leg for which `clearance` raises `InputError`, so a client that refused every leg would go unjudged.
- In three recorded runs with true data, a status listed a conflict with no rival for some seconds. Each time it named a robot that stopped or reversed in that run.
- After a restart in a fleet with closures and a lost disk, a robot was four times still `catching_up` when the tester stopped waiting, 10 to 20 s later. The cores were busy.
