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
