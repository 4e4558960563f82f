# Reading a bag strictly

**The problem.** Testers, who are models, wrote bags as people in the field have described theirs. Fourteen kinds were misread with exit code 0, and seven
ordinary kinds were refused. The reader had been written for one tidy bag: one robot, one clock, one camera and unbroken odometry. It took whatever it could reach.

The 21 finds come from five missing rules. Each has its story under `bugs/`.

| rule | where it lives | bug |
| --- | --- | --- |
| A sensor is the robot's only if it hangs under the robot's body, in the robot's own tree | `frames.py`, `namespaces.py` | [others' sensors](bugs/bug-bags-take-others-sensors.md) |
| A pose is known only between two messages that follow each other on one clock | `odometry.py`, `tracks.py` | [bridged breaks](bugs/bug-bags-bridge-breaks.md) |
| A message counts once, and a number names one point | `together.py` | [doubles](bugs/bug-bags-count-twice.md) |
| A step's noise and axes are its own | `odometry.py`, `drive.py` | [noise and axes](bugs/bug-bags-noise-and-axes.md) |
| Storage has no say in what is read | `files.py`, `storage.py` | [refused bags](bugs/bug-ordinary-bags-refused.md) |

## Decisions

**The order of recording, and not of time.** `rosbags` sorts messages by their time of logging. When a robot's own clock steps back, that time steps with the stamps,
so two stretches arrive shuffled and nothing in the rows can part them. One option was to notice the zigzag and refuse the bag. That needs a threshold, and loses the drive.
All three storages do keep the order of arrival, so the reader now asks for that. The price is that it leans on parts of `rosbags` below `AnyReader`:
a ROS 1 reader's `indexes`, and the MCAP reader's `schemas` and `messages_scan`. The tests write every storage, so a change in those shows at once.
An MCAP file is now scanned whole, where its index could skip chunks that hold only pictures.

**SQLite by two queries.** `rosbags` ignores a write-ahead file, puts the path unescaped into a URI, and needs a definition for every topic. Staging a mended copy would have kept the library in charge,
but bags with pictures run to many gigabytes. The two queries are shorter than the staging would be. The library `mcap` was considered for MCAP, and not taken, since it would be a second reader beside one that is needed anyway.

**A gap is a break.** Wheel odometry usually keeps counting through a gap in its messages, so a bridge is often right. But visual odometry that resumes from its last pose looks just the same,
and bridging that put a tag 137 sigma off. A break costs only the link, which two tags restore. `longest_gap_s` is for the user who knows. Of the six public bags with odometry,
one has a silence of 1.76 s at a usual 0.036 s, and now has two stretches. Another's intervals run from 0.005 to 0.998 s around a median of 0.235 s, which is why a gap must also be five usual intervals.

**One wild stamp is no step of the clock.** Comparing each stamp with the latest so far would make one stamp in the far future put every later message behind. A step needs two messages that are behind the two before them.

**What is kept.** A plain bag gives the same measurements as in 0.5.0, to the byte, so that a fleet that was fed from one can be fed again. That is why a step takes the largest drift of its messages, and not their sum.

## What the next tester broke

A tester, a model, then found seven faults in half an hour. Three were made by this design: a robot's own `/tf` that was relayed to the root passed for a rival's, a detector's list in the odometry's frame
passed for planned places, and a `.bag.active` was dropped in silence. Four were left over: one detection in two frames counted twice, a reset to zero was a step, compressed messages needed the metadata,
and an MCAP file with no footer got no advice. Each has a test now. The lesson is that every rule which leaves something out needs a test of what it must keep.

## Not done

- Two publishers of one transform on one topic, as when a driver and a filter both give `odom` to `base_link`, still zigzag with no note.
- A frame whose z points down, and whose name doesn't say so, can't be told from a level one by its odometry.
- Tags whose stamps are under 1 s off are not noticed here. The engine covers a late camera where the path shows it.
