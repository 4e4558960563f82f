# A live bridge on the bag reader's rules

**The problem.** A vehicle could be mapped from a bag, but going live took glue that every builder would write anew, and wrongly: the bag reader has 1,900 lines of rules for frames, leaps, stale detections and noise.
Those rules look at a whole drive at once, with medians over seconds before and after each message. A bridge has only the past.

## Reading

| option | verdict |
| --- | --- |
| A second, causal reader. A trial of 45 lines ran live | It lacked static transforms, breaks, stated noise and clock steps. Adding those is each rule written twice |
| Rewriting the bag reader as a causal one | Bags would lose what only hindsight gives, such as the noise by range and the test of a mount |
| **Running the bag reader on the last ten seconds, five times a second** | Built. One class, `Measurer`, now turns a stretch into measurements, all at once or as it grows. Nothing else of the reader had to change but two checks that only a whole bag can fail |

It works because the correction from `map` to `odom` changes slowly. So posting a pose half a second late costs a planner nothing, and buys the look ahead that a leap needs, and the detections of that pose.
Fed 0.05 s, 0.7 s or the whole drive at a time, it gives the bag's measurements to 2 µm, through resets, silences and steps of the clock, and in eight of the nine companies that the bag tests have. Bundles were not tried.

One thing could not be a window. The scatter of a tag that has just come into view is nothing, so its noise would be the floor of 2 cm whatever the camera. The bridge keeps the last 2,000 errors.

## Publishing

In a trial, one loop that posted, asked and published left gaps of up to 496 ms, and 7 over 0.3 s in 45 s. A worker and a timer left 68 ms. So a timer repeats the last correction.
That is wrong after a break, since a reset odometry would put the vehicle back at its start with full confidence. Each correction therefore names its stretch, and the timer stops while the newest odometry is of another.
A gap is the lesser evil there: a planner stops, where a wrong transform drives it into rock. For the same reason a local frame is not called `map` once the robot knows a mine.

`python -m benchmarks.bridge_gaps` drives for ten minutes beside six peers that work at five times real speed, all on three cores of a loaded machine. The target is no gap over 100 ms, by the times at which the transforms were sent.
The first run left **126 ms**. I suspected the listener's hold on the interpreter, but a trace put the one long gap of a shorter run at a full garbage collection, which took 85 ms to visit what the imports had made.
With those objects frozen before the timer starts, ten minutes left **70 ms** among 22,533 transforms, and a traced run of 500 s left 72 ms.

## Restarts

I first hoped to keep no state, and resume from the robot's log. But the log has steps, and not the odometry's own value at the last pose, so every restart would be a break. The bridge has a SQLite file of its own.
It syncs before it posts, so its file is never behind the robot's log. Sequence numbers are given only at the post, since a surveyor's client may post in between.

Messages that are published while the bridge is down are gone, unless the publisher keeps a history. The odometry is cumulative, so one long step can span them, but only if it kept counting, and a vehicle that has rebooted may have any value.
The publisher's DDS id decides that: the same id is the same process. Such a step needed the sideways error that its heading's drift gives, which steps of 0.1 s never did.

## DDS

- **Raw bytes with no type failed.** I meant to announce only a type's name, so as to match any maker's description of its fields. The Python binding refuses a topic without a description.
  So the bridge builds ROS's own, or adopts one that another endpoint on that topic has announced, and still decodes the bytes as a bag's.
- **Two makers.** Debian's Fast DDS 2.9, which announces no description, published a drive and read the transform back. The 141 measurements equalled those of `convert`. The suite runs only Cyclone DDS, with `examples/ros_vehicle.py` as a publisher that shares no code with the bridge.
- **No ROS was run.** Neither Debian 12 nor conda-forge had `rclpy`.

## Bags from the field

The reader of MCAP files is now the format's own library, since `rosbags` refused ROS 1 messages, any topic in another encoding, padding to eight bytes and unfinished files.
A power cut can leave zeros in place of a file's last blocks, which would read as a pose at the origin, so trailing zeros count as not written.

Three passes were quadratic in a drive past ever new tags: interpolating the path, sorting the odometry by arrival, and finding a tag's streams, each once for every tag. The report had found only the first.
With it mended, 80 minutes still took 35 s of CPU, 45% of it in the second. With all three they take 17 s, half of it in decoding.

## Absent peers

Linux holds a datagram to an absent address for 3 s, and charges it to the socket, so with 398 absent peers 5,000 tags took 32 s or more to reach the one that was there. Greeting 16 at a time takes 6 s, as with none.
A second socket for greetings would have another port, which the peer would take for the robot's address. A larger buffer is capped by the system, and would still fill a thin radio with address requests.
