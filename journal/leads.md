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
| an outcast life may share its 16-bit name with a healthy life of the same robot | by reading: once in 65,280 pairs |
| among hundreds of promoted closures, rounds of drags may swing until their limit | [seen once, after a false start](dragged-closures.md) |

## From the testers and fixers of release 0.6

None of these has been traced, and most were seen once or only read.

- Search seed 9101017: `/v1/robots` puts a peer outside its error bars. Seed 3000 of `used-ids`: a newcomer with no tags is 10 m off just after a meeting.
- Seed 400 of `new-drives` looks like a false alarm: just after a start, the status says that the robot listens, and not that it ignores its log.
- Evidence may leave a belief if its holder is killed [just as a sum is absorbed](bugs/bug-kill-before-a-former-is-noted.md), or if the owner restarted between two conditionals. Sixty runs of the detector with four restarts of owners each did not show the second.
- The quick pose does not cover an abrupt spin with no tag in view.
- In seed 4121 of `used-ids` a restart moves a pose by 0.58 mm. Seed 4007 of `used-ids` leaves a closure with the wrong one of two vehicles. Seed 7401 of `new-drives` says "settled" beside a lost drive's prior, whose path was never shared.
- A larger fleet with a wrong tag size may use up the searches' allowance, and stall. One robot in six took 45% of it.
- In three recorded runs with true data, a status listed a conflict with no rival for some seconds. Each time it named a robot that stopped or reversed in that run.
- After a restart in a fleet with closures and a lost disk, a robot was four times still `catching_up` when the tester stopped waiting, 10 to 20 s later. The cores were busy.
- By reading, a bag with one corrected and one moved mount gets a single verdict. Stamps that jitter by 5 ms widen its odometry's noise 18 times.
- With a robot's stop seen 0.3 s later, schedule 81386 of `second-lives` ends stalled over one closure. With throngs promoted whole, 130160 gave a `protection_m` of 0.095 mm for 0.313.
- While its disk hangs, a robot's radio stops, yet its status lists its peers.
- `run.json`'s command for a shift in place would start another.
- Machines whose recordings differ only after 100 values, or only in links, may still join.
- A spin among position fixes cost a true fix, at 8.4 sigma. A moved tag with a false step was 32 sigma off. Before slips were covered by solving, those were 2.8 and 16.
- Swapped labels with a rough camera gave sigmas of 33 m. A spin whose sightings came 20 s late disputed three sound tags.
- In one virtual run, a settled listener had a tag 29 mm off, at 0.995 of the batch's sigma.
- Closures of 10 cm stay out if their raw piece has a late sighting that an old disk has lost.
- In 3D with ranges alone and no prior, a survey that was 1.7 m wrong was kept. Uneven gaps in pose ids can still change `_is_smooth`.
- Stuck wheels among hundreds of ranges take 3 to 5 s a solve.
- A repeated step from a keyframe raised a conflict in four of nine drives. By reading, `Lateness.note` takes the wrong end of a backward step.
- With one false partial survey, seed 35 of `half_surveyed` misses the truth by 6.1 sigma.
- By reading, the audit does not notice that a retired robot's evidence is missing, and `export` does not say that a robot which it read from disk was stalled.
- By reading, a waiting `/v1/pulse` may not wake when its robot starts anew after damage to the archive, and `Walls` takes an overpass in a flat plan for an open junction.
- Odometry that was held for 1 s among tags left the mine's frame for good in five of nine drives, in virtual time. A late camera disputed sound tags in two of six.
- Two sound odometries in 3D listed a conflict. Odometry that was stamped in batches gave 9 sigma in `/v1/nearby`. Each was run once.
- An older script that replaces a disk once got no map from a robot for 450 s, on busy cores. It passed when it was run again, and may have lost its port.

## Seen in the last checks of 0.7.0

- Two maps that join settled in 42.5 s at e6bb9a72, and in 38 s at 5695e51d, on busy cores. Scripts with false measurements and with a slippery floor missed their times there, and their reruns timed out.
- `mit_tunnels` gave no report in 240 s on busy cores, where 0.6.0 settled in 118 s. It was saving its answers from 34 s on.
