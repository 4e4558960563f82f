# Odometry from keyframes is turned into steps before a robot sees it

**The problem.** A visual or lidar front end measures each pose from its last keyframe. That is a tree, and a robot sums only a chain. Three vehicles made 103,000 raw records a vehicle-hour, and fell behind within a minute.

## The options

| option | result |
| --- | --- |
| eliminate the other poses inside the engine | Exact, but the fit, the screening, the pins and the answers all take every pose to be in the chain. Not built |
| take differences of consecutive steps | It keeps every pose and `seq`. But the errors are then n₂ − n₁, and independent steps cover that only with four times a step's variance. With ten poses to a keyframe the drift is stated 6 times too wide. On paper only |
| differences, with the drift shared out and the jitter put into the sightings | It keeps the ids too, and the drift is right. But the poses between keyframes are then stated tighter than their jitter. On paper only |
| **keep the keyframes, and move all else to them** | The poses between are lost, and `seq`s change. The rest is below |

The moved log's batch solution is 10 to 14 mm from the original's in 150 m, so a robot can't do this and keep promise 4. It is a converter, and its output is the evidence.
For the same reason `RobotClient.post` and a replayed recording don't do it unasked: what was acknowledged must read back unchanged. A scenario's vehicles and `driftmap convert` do.

## The noise

All that was measured from one pose shares the error of its step. If each takes wᵢ times that covariance and Σ 1/wᵢ ≤ 1, independent measurements are nowhere tighter than the true joint one.
The n that come within five steps take 1.25 n each. A late one, or a peer's closure, takes 10, which needs no count and so no state. More than two of those on one pose, beside timely ones, pass the bound.

Two robots, 60 s, a keyframe each metre, against the batch solution of the unconverted logs:

| | seeds | tags' sigmas, over the original's | tags in their 95% ellipse, converted and not |
| --- | --- | --- | --- |
| 2D | 12 | 1.001 to 1.11 | 99.3%, 99.3% |
| 3D with tilts | 6 | 1.003 to 1.12 | 95.3%, 95.3% |

It takes 60 µs a measurement in posts of 30. The steps from one keyframe are taken to be independent, as a log states them. A bias that grows over a long stand, such as a gyro's, ends up in the sightings, and was not tried.

## Restarts

A file of the converter's own would be a third disk to lose. So each posted measurement carries the `seq` that it had, and a new poster reads the end of the robot's log. Its client offers the last 4,096 again, which brings back the poses that late sightings may name.
Which poses are keyframes is then taken from the robot's log, since a pause may have kept one.

## The engine counted poses

We expected the converted log to be summed like any other. It left 570 to 880 records a vehicle-hour, and took nearly four times the CPU. Two robots in 60 m, with closures:

| cause | cure | after it |
| --- | --- | --- |
| A vehicle that turns on the spot makes no keyframe. Its newest pose was issued as if it had stopped, and closures there were promoted | the newest pose waits up to 60 s | 882 to 333 records a vehicle-hour |
| The step out of such a turn is unlike its neighbours, and was doubted as a skid that few poses follow | count the images after it | no raw path; 128 in a shift twice as long, where plain steps leave 201 |
| A fit began with 200 poses, which had 9,000 sightings | count images there too | 124 to 51 s of CPU, against 34 for plain steps |

On fresh seeds, with two robots in 120 m for ten minutes, by quarter:

| raw records a vehicle-hour | first | second | third | last | from the batch |
| --- | --- | --- | --- | --- | --- |
| keyframes, no closures | 73 | 0 | 0 | 0 | 0.05 mm |
| the same in 3D, 60 m for five minutes | 271 | 0 | 0 | 0 | 0.09 |
| keyframes, 25 closures a minute | 499 | 97 | 109 | 24 | 0.39 |
| plain steps, the same seed | 365 | 0 | 24 | 36 | 1.0 |

## What is left

- A bag and the bridge have poses and no keyframes, so they always gave steps. They widen each for its jitter, which is the second option above. Such a bag left about 1,400 records a vehicle-hour, and none once its true drift was set.
  Fewer poses did not help, since the drift that is assumed, 0.01 rad in a second, is too loose by itself.
- A data set's edges from keyframes are read as closures, and are not converted.
- Ranges alone can't be moved, so they keep their poses, and stay raw.
