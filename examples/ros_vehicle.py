"""A made-up ROS 2 vehicle. It drives past the tags of a CSV file, and prints the correction that it gets.

    python examples/ros_vehicle.py tags.csv [SECONDS]

It publishes `/odom`, its camera on `/tf_static` and its detections on `/tf`, as a real vehicle's drivers do.
Its odometry starts at (100, 200) in the mine, facing north. DDS stays on this machine.
"""

import csv
import os
import sys
import time
from itertools import pairwise

os.environ["CYCLONEDDS_URI"] = """<General><AllowMulticast>false</AllowMulticast>
<Interfaces><NetworkInterface address="127.0.0.1"/></Interfaces></General>
<Discovery><ParticipantIndex>auto</ParticipantIndex><Peers><Peer address="127.0.0.1"/></Peers></Discovery>"""

from cyclonedds.core import Policy, Qos
from cyclonedds.domain import DomainParticipant
from cyclonedds.idl import make_idl_struct
from cyclonedds.idl.types import array, float64, int32, sequence, uint32
from cyclonedds.pub import DataWriter
from cyclonedds.sub import DataReader
from cyclonedds.topic import Topic

SPEED_M_S, PERIOD_S, PATIENCE_S = 1.0, 0.02, 120.0


def message(package, name, **fields):
    return make_idl_struct(name, f"{package}::msg::dds_::{name}_", fields)


Time = message("builtin_interfaces", "Time", sec=int32, nanosec=uint32)
Header = message("std_msgs", "Header", stamp=Time, frame_id=str)
Point, Vector = (message("geometry_msgs", x, x=float64, y=float64, z=float64) for x in ("Point", "Vector3"))
Turn = message("geometry_msgs", "Quaternion", x=float64, y=float64, z=float64, w=float64)
Pose = message("geometry_msgs", "Pose", position=Point, orientation=Turn)
Twist = message("geometry_msgs", "Twist", linear=Vector, angular=Vector)
Placed = message("geometry_msgs", "PoseWithCovariance", pose=Pose, covariance=array[float64, 36])
Moving = message("geometry_msgs", "TwistWithCovariance", twist=Twist, covariance=array[float64, 36])
Odometry = message("nav_msgs", "Odometry", header=Header, child_frame_id=str, pose=Placed, twist=Moving)
Transform = message("geometry_msgs", "Transform", translation=Vector, rotation=Turn)
Stamped = message("geometry_msgs", "TransformStamped", header=Header, child_frame_id=str, transform=Transform)
Transforms = message("tf2_msgs", "TFMessage", transforms=sequence[Stamped])
AHEAD, NONE = Turn(0, 0, 0, 1), [0.0] * 36


def header(frame, time_s):
    return Header(Time(int(time_s), int(time_s % 1 * 1e9)), frame)


def placing(parent, child, time_s, x, y):
    return Stamped(header(parent, time_s), child, Transform(Vector(x, y, 0), AHEAD))


def main(file, seconds=4.0):
    with open(file) as table:  # Each tag, in the odometry's frame.
        tags = {x["id"]: (float(x["y"]) - 200, 100 - float(x["x"])) for x in csv.DictReader(table)}
    node = DomainParticipant(int(os.environ.get("ROS_DOMAIN_ID", 0)))
    qos = Qos(Policy.Reliability.Reliable(10**8), Policy.History.KeepLast(100))
    tf = Topic(node, "rt/tf", Transforms)
    wheels = DataWriter(node, Topic(node, "rt/odom", Odometry), Qos(Policy.Reliability.BestEffort))
    camera, planner = (
        DataWriter(node, tf, qos),
        DataReader(node, tf, qos + Qos(Policy.IgnoreLocal.Participant)),
    )
    mounts = DataWriter(
        node, Topic(node, "rt/tf_static", Transforms), qos + Qos(Policy.Durability.TransientLocal)
    )
    mounts.write(Transforms([placing("base_link", "camera", time.time(), 0.5, 0.0)]))
    began_s, heard, count = time.time(), [], 0
    while (now_s := time.time()) < (heard[0][0] + float(seconds) if heard else began_s + PATIENCE_S):
        x, count = SPEED_M_S * (now_s - heard[0][0]) if heard else 0.0, count + 1  # It waits to be placed.
        still = Moving(Twist(Vector(0, 0, 0), Vector(0, 0, 0)), NONE)
        wheels.write(
            Odometry(header("odom", now_s), "base_link", Placed(Pose(Point(x, 0, 0), AHEAD), NONE), still)
        )
        if count % 10 == 0:
            blur_m = 0.002 * (count % 70 / 30 - 1)
            near = {tag: (ahead - x - 0.5 + blur_m, left) for tag, (ahead, left) in tags.items()}
            seen = [placing("camera", f"tag_{tag}", now_s, *at) for tag, at in near.items() if abs(at[0]) < 9]
            camera.write(Transforms(seen))
        told = [each for each in planner.take(100) if isinstance(each, Transforms)]
        heard += [(each.sample_info.source_timestamp / 1e9, each.transforms[0]) for each in told]
        time.sleep(PERIOD_S)
    if not heard:
        sys.exit("no transform came")
    last, gap_s = heard[-1][1], max(later - earlier for (earlier, _), (later, _) in pairwise(heard))
    at = last.transform.translation
    print(f"{last.child_frame_id} is at ({at.x:.2f}, {at.y:.2f}) in {last.header.frame_id}")
    print(f"{len(heard)} transforms came, at most {1e3 * gap_s:.0f} ms apart")


if __name__ == "__main__":
    main(*sys.argv[1:])
