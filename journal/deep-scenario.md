# The scenario `deep`

**The problem.** The headline was a flat mine at walking pace, with sound sensors. In a spiral mine at 3 m/s the cost ran away within minutes, and no built-in scenario showed it.
`deep` was fixed before the engine could keep its promises there, and none of its settings was chosen by how the engine did.

| part | choice | why |
| --- | --- | --- |
| layout | a 1:7 spiral with a level at each turn, 30 m apart; on each, an access, a drive along the ore, and a cross-cut every 45 m | `mine.levels` alone stacks lattices, whose main drives are busy on every level. A real mine produces from its deepest few |
| size | 300 m for each vehicle, and n levels for 300 n² m | 100 vehicles get 30 km on 10 levels, 20 get 6 km on 4, and 6 get 1.8 km on 2. With ten levels throughout, the decline alone would be longer than the smallest of these |
| routes | trucks to the portal, loaders between a face and a stockpile, and service vehicles to any face, a third each, with stops of 45 s | the wandering routes halt for 3 s at every junction, which here is every 15 s. Their posts also go one to a tunnel, whatever its traffic, when tunnels outnumber vehicles |
| untagged | a fifth of the length, by whole tunnels drawn at random | a mine would tag its decline first. Leaving turns of it bare is harder, and was kept |
| sensors | `underfold`'s odometry noise for each metre; a tilt a second; for each vehicle a wheel scale and a gyro bias, with sigmas of 1% and 0.1°/s | |
| closures and links | `underfold`'s: 25 a minute with 3% false; 5% of links flap, and 5% are out | |
| radios | a range of 200 m; stations 250 m apart on a backbone of 10 Mbit/s | the ends of some cross-cuts are out of range |

What the generator gives, over seeds 0 to 11:

| vehicles | haulage ways | driving that is on them | time moving | tags | stations | vehicles in one group at the end |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 4.0 to 4.1 km | 59 to 67% | 79 to 81% | 3,000 | 49 to 51 | 98 to 100 |
| 20 | 1.3 km | 53 to 64% | 74 to 77% | 600 | 12 or 13 | 19 or 20 |

It is still kinder than a mine in three ways. Vehicles reach their speed at once, they pass through each other, and all know where they start.

**A first figure,** at dca8198: 6 vehicles for 150 s on three cores, with seed 71, kept all five promises and settled in 18 s. A vehicle took 277 ms of CPU a second and 121 MB, where
`underfold`'s take 50 ms and 73 MB. The median sigma was 1.32 times the batch's, and the paths were 3.1 m from the truth.

**A mistake.** Tilts were switched on as soon as the generator made them, on the strength of the generator's tests. Robots still refused them, so the scenario fed nothing until a screenshot showed an empty map.
A test now runs it with real processes.
