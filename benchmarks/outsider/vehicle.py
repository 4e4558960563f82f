"""A ROS 2 vehicle in the mine, with `driftmap ros` between it and its robot. DDS stays on loopback."""

import asyncio
import os
import runpy
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from scipy.spatial.transform import Rotation

from benchmarks.outsider import rotations
from benchmarks.outsider.mine import SIGHTING

PERIOD_S, DRIFT = 0.05, (0.01, 0.002)  # The odometry's error after one second.
# The example has the messages' types, and sets CYCLONEDDS_URI for this process and the bridge.
ros = SimpleNamespace(**runpy.run_path(str(Path(__file__).parents[2] / "examples" / "ros_vehicle.py")))
Located = ros.message("geometry_msgs", "PoseWithCovarianceStamped", header=ros.Header, pose=ros.Placed)


def _parts(pose):
    place, turn = np.zeros(3), np.eye(3)
    place[: len(pose[0])], turn[: len(pose[0]), : len(pose[0])] = pose
    return place.tolist(), ros.Turn(*Rotation.from_matrix(turn).as_quat())


def _said(header, place, turn):
    stamp = header.stamp.sec + header.stamp.nanosec / 1e9
    return {"stamp": stamp, "value": [place.x, place.y, place.z, turn.x, turn.y, turn.z, turn.w]}


class Vehicle:
    def __init__(self, mine, robot, domain, folder, note):
        self._mine, self._robot, self._domain, self._folder, self._note = mine, robot, domain, folder, note
        self._draw, self._bridge = np.random.default_rng([mine.seed, 2]), None
        self._true = self._reckoned = None
        self._node = node = ros.DomainParticipant(domain)
        qos = ros.Qos(ros.Policy.Reliability.Reliable(10**8), ros.Policy.History.KeepLast(1000))
        tf = ros.Topic(node, "rt/tf", ros.Transforms)
        self._wheels = ros.DataWriter(node, ros.Topic(node, "rt/odom", ros.Odometry), qos)
        self._camera = ros.DataWriter(node, tf, qos)
        self._corrections = ros.DataReader(node, tf, qos + ros.Qos(ros.Policy.IgnoreLocal.Participant))
        self._poses = ros.DataReader(node, ros.Topic(node, "rt/driftmap/pose", Located), qos)
        self._survey()

    def _survey(self):
        """Two surveys of its own, so that it knows that the mine has a frame."""
        mine = self._mine
        rows = [["id", "sigma", *"xyz"[: mine.dimension]]]
        rows += [[tag, 0.005, *self._draw.normal(mine.tags[tag], 0.005)] for tag in (5, 15)]
        self._folder.with_suffix(".csv").write_text("\n".join(",".join(map(str, row)) for row in rows))

    def start_bridge(self, url):
        """It kills the last one first."""
        self.kill_bridge()
        settings = {"odometry": "/odom", "tags": "/tf", "dimension": self._mine.dimension}
        settings |= {"sigma_m": SIGHTING[0], "odometry_sigma_m": DRIFT[0], "odometry_sigma_rad": DRIFT[1]}
        settings["surveys"] = self._folder.with_suffix(".csv")
        command = [sys.executable, "-m", "driftmap", "ros", url, f"--folder={self._folder}", "--wait=300"]
        command += [f"--set={key}={value}" for key, value in settings.items()]
        with self._folder.with_suffix(".log").open("a") as log:
            environment = os.environ | {"ROS_DOMAIN_ID": str(self._domain)}
            self._bridge = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        self._note("bridge", do="start")

    def kill_bridge(self):
        if self._bridge:
            self._note("bridge", do="kill", exited=self._bridge.poll())
            self._bridge.kill()
            self._bridge.wait()
            self._bridge = None

    async def drive(self, driven_s):
        """`driven_s()` is None while the fleet rests, and the vehicle's drivers are then silent."""
        last_s, count = 0.0, 0
        while True:
            await asyncio.sleep(PERIOD_S)
            if (now_s := driven_s()) is not None and now_s > last_s:
                self._publish(now_s, now_s - last_s, has_image=count % 4 == 0)
                last_s, count = now_s, count + 1
            for each in (x for x in self._poses.take(1000) if isinstance(x, Located)):
                said = _said(each.header, each.pose.pose.position, each.pose.pose.orientation)
                self._note("ros pose", **said, covariance=list(each.pose.covariance))
            for each in (x for x in self._corrections.take(1000) if isinstance(x, ros.Transforms)):
                header, moved = each.transforms[0].header, each.transforms[0].transform
                sent = each.sample_info.source_timestamp / 1e9
                self._note("ros correction", **_said(header, moved.translation, moved.rotation), sent=sent)

    def _publish(self, driven_s, since_s, has_image):
        mine, stamp = self._mine, time.time()
        true = tuple(part[0] for part in mine.poses(self._robot, np.array([driven_s])))
        place, turn = self._reckoned or (np.zeros(mine.dimension), np.eye(mine.dimension))
        noise = np.multiply(DRIFT, since_s**0.5)
        step = mine.blurred(rotations.between(self._true or true, true), noise, self._draw)
        moved, turned = rotations.pose_of(step["value"])
        self._true, self._reckoned = true, (place + turn @ moved, turn @ turned)
        place, turn = _parts(self._reckoned)
        pose = ros.Placed(ros.Pose(ros.Point(*place), turn), ros.NONE)
        twist = ros.Moving(ros.Twist(ros.Vector(0, 0, 0), ros.Vector(0, 0, 0)), ros.NONE)
        self._wheels.write(ros.Odometry(ros.header("odom", stamp), "base_link", pose, twist))
        tags, seen = mine.in_view(true[0]) if has_image else [], []
        for tag in tags:
            at = self._draw.normal(rotations.into(true[1], mine.tags[tag] - true[0]), SIGHTING[0])
            transform = ros.Transform(ros.Vector(*[*at, 0.0][:3]), ros.AHEAD)
            seen.append(ros.Stamped(ros.header("base_link", stamp), f"tag_{tag}", transform))
        if seen:
            self._camera.write(ros.Transforms(seen))
        poses = {"true": rotations.values_of(*true), "odom": rotations.values_of(*self._reckoned)}
        self._note("vehicle", stamp=stamp, tags=tags, **{key: x.tolist() for key, x in poses.items()})
