# A mine of 300 km, and 2,000 robots

**Question.** Does a robot's work in a known map of 300 km cost what it does in 60 km? And what would break first with 2,000 robots?

**No. Its work costs 1.4 times as much, and a solve four to six times.** Each figure is from two runs on one core, beside other work.

| | 60 km | 300 km | ratio |
| --- | --- | --- | --- |
| `benchmarks/map_size.py`: seven robots in virtual time, with every tag surveyed | 7,502 tags | 37,511 | 5.0 |
| work after the first minute, ms a robot-second | 22, 23 | 31, 31 | 1.4 |
| a map query that takes a solve, median, ms | 180, 209 | 703, 746 | 3.7 |
| `benchmarks.belief --side 11` and `24`: a made-up map of sums | 450 sums | 2,208 | 4.9 |
| a belief after one piece of the robot's own, ms | 165, 129 | 880, 906 | 6.1 |
| the memory that it keeps, MB | 30 | 137 | 4.5 |

A belief after one new piece costs as much as a cold one, so every solve is of the whole map. Neither benchmark has a large fleet's traffic, and the first has no closures.

**What failed.** I first let six vehicles explore at 20 m/s, to get a real map of sums. They wander, and after 190 km of driving they knew 48 km of the 300.

## What would break first

This is extrapolation from those figures and from [the 8-hour shift](borrowed-machines.md#the-whole-shift-on-fifty-machines), for five times the robots in five times the mine.

1. **Promise 4.** A heal of 400 robots took 39.8 s, and kept the tightest cut busy for 22.7 s. Five times the news would cross a cut that is little wider, over more hops, and be followed by solves of five times the size.
2. **The links, in mid-shift.** Every robot hears of every sum's change. The busiest link averaged 50 kbps at 400 robots, and its load grows with the fleet.
3. **Solves and memory.** A pose that takes a solve cost 0.6 s in hour 1 and 2 s in hour 8, so it would cost 3 and 10. The median robot's 318 MB would pass 1 GB.
4. **The audit's leader.** It holds every closure, and a step took it 26 s. With 23 million closures, three steps would take it over six minutes.

The first three have one cause, which is that every robot holds the whole map at full detail. The remedy is a design in which a robot has its own district exactly and the others in summary, and it would change what promise 4 means.

## Rehearsing 1,000 robots on 100 machines

**Question.** Would a limit, a crash or a timeout waste a run of `benchmarks.full_size run 1000` on 100 machines, of which ten lose power and one is lost? Each row is one run on five cores, over loopback, with no delay between sites.

| rehearsal | what happened |
| --- | --- |
| 1,000 real robots, 10 s at `--speed 0.1` | They started in 26 s. The clock keeps real time from the end of the input, so the fleet then had a twentieth of the cores that it needed. The feed fell 156 s behind, and I stopped it |
| the same for 12 s at 0.04, with a scratch patch that keeps the clock slow | All 804,789 measurements were acknowledged, and 6 s of settling passed with no crash. A robot took 66 ms and sent 25 kB a second. At 60 MB each they reached the memory that I had, as the answers were being saved, and I stopped it. **So 1,000 real answers were not probed or audited** |
| 100 machines of one robot, 125 s at 0.5, with that patch; ten killed and resumed, one of them a seat of the roll call, and one lost | All ten rejoined. The streamed audit ran on 99 machines, which all had the same exit code. The cores were full: roll calls timed out until I raised the seats' priority, two snapshots timed out, which fails a run, and the fleet had not settled in its 25 s. Promises 2, 3 and 5 held. A seat had used 39 s of CPU in 8 minutes |
| 5 machines of ten robots, 150 s in real time; one resumed and one lost | Promises 2 to 5 held, and it settled in 5.6 s. Promise 1 is unchecked for the lost logs, so the exit code is 3, which is the best that such a run can have |
| `audit_scale.py time underfold --set robots=1000 --set duration_s=40`, with made-up answers | **The leader took 31 GiB** |

**The audit would have run out of memory.** If one final answer has wide error bars, the audit estimates the sensors' calibration. That has some 30 columns for each landmark, and the leader sent all of it with each robot's comparison. It grew with the fleet times the map.
It now goes to each desk once, with the map. The findings of 16 robots are the same to four decimals.

| | before, with 2 desks | after, with 5 |
| --- | --- | --- |
| the leader's peak, GiB | 31.2 | 2.6 |
| sent to and from the desks, GB | 13.4 | 0.2 |
| the leader's CPU until then, s | 150 | 89 |

I had read the code for limits, and taken the leader's 0.4 GiB after the solve for its peak. The made-up answers are wide only by accident, since their covariances are the identity. No real rehearsal took that path.

The report of 100 machines also had 27 notes that a machine was too busy, one for each distinct lag. It now has one of each kind, with the worst lag and a count.

**Seen and not traced.** With wheels 2% off and sigmas three times the batch's, a streamed audit finds a robot's poses 2.3 to 2.9 times too wide, where the plain one finds 2.0 to 2.7. Their landmarks agree, and it was so before this change.
A desk carries the calibration's move from the landmarks to the poses, and seems to leave out the force on the poses themselves. That would make it too strict, and not too lenient.

**The radio does not forbid 30 s.** With seed 71304 and no faults, the final network is 80 hops across, and a packet crosses it in 0.7 s. What must differ at the stop is 2,629 tags on the tightest cut, which take 2.8 s. The shift has 64 million measurements.
In four seeds the fleet was split for most of the shift, and the largest group at times had only 35 to 70% of it. In each, the loss of some one machine's robots would split the final network.

**400 robots in a known map of 300 km have no case.** A scenario posts a tag's survey only when a robot sights it, so it can't give the fleet a map beforehand.
