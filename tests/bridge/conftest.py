"""A ROS 2 vehicle on loopback, with a real robot and a real bridge."""

import os
import subprocess
import sys
import time
from contextlib import ExitStack

import pytest

from driftmap.bridge.definitions import POSE, TRANSFORMS
from driftmap.bridge.graph import Graph
from driftmap.client import RobotClient
from tests.formats.bag_writer import TYPES, built, in_order, store_of

STORE = store_of()


def until(condition, what=lambda: ""):
    give_up_s = time.monotonic() + 120
    while not (result := condition()):
        assert time.monotonic() < give_up_s, what()
        time.sleep(0.05)
    return result


class Vehicle:
    """Its drivers, its planner, and the two processes."""

    def __init__(self, folder, port, stack):
        self.folder, self.url, self._stack, self._port = folder, f"http://127.0.0.1:{port}", stack, port
        self.graph, self.client = Graph(), stack.enter_context(RobotClient(self.url, patience_s=120))
        self._publishers, self.transforms, self.poses = {}, [], []

    def _start(self, *words):
        with (self.folder / f"{words[0]}.log").open("a") as log:
            process = subprocess.Popen([sys.executable, "-m", "driftmap", *words], stdout=log, stderr=log)
        self._stack.callback(process.wait)
        self._stack.callback(process.kill)
        return process

    def start_robot(self, disk="disk"):
        self.robot = self._start("robot", "3", "--folder", self.folder / disk, "--port", str(self._port))
        self.client.status()

    def start_bridge(self, *words):
        (self.folder / "ros.log").write_text("")
        self.bridge = self._start("ros", self.url, *words)

    def said(self):
        return (self.folder / "ros.log").read_text()

    def advertise(self, messages, is_latched=False):
        for topic, kind in {x.topic: built(STORE, x, False).__msgtype__ for x in messages}.items():
            self._publishers[topic] = self.graph.publisher(topic, kind, is_latched or "static" in topic)

    def wait_for_bridge(self, *topics):
        """Until it subscribes to those."""
        from cyclonedds.builtin import BuiltinDataReader, BuiltinTopicDcpsSubscription

        until(lambda: "listening" in self.said(), self.said)
        reader, own = BuiltinDataReader(self.graph._node, BuiltinTopicDcpsSubscription), self.graph._node.guid

        def subscribed():
            found = (x for x in reader.read(100) if x.sample_info.valid_data and x.participant_key != own)
            return {x.topic_name[2:] for x in found if x.participant_key not in self._gone}, found

        self._gone = getattr(self, "_known", set())
        until(lambda: subscribed()[0] >= set(topics), self.said)
        self._known = {x.participant_key for x in reader.read(100) if x.sample_info.valid_data}
        time.sleep(0.3)

    def play(self, messages):
        for each in in_order(messages):
            message = built(STORE, each, False)
            self._publishers[each.topic](bytes(STORE.serialize_cdr(message, message.__msgtype__)))
            time.sleep(0.002)

    def listen(self):
        self.graph.subscribe(lambda topic, _: topic in ("/tf", "/driftmap/pose"))
        for topic, _, data in self.graph.take():
            if topic == "/tf":
                self.transforms += STORE.deserialize_cdr(data, TRANSFORMS).transforms
            else:
                self.poses.append(STORE.deserialize_cdr(data, POSE))
        return self


@pytest.fixture
def vehicle(tmp_path, monkeypatch, free_address, worker_id):
    """Each worker has a domain of its own, whose ports are below those that the system hands out."""
    for kind, text in TYPES.items():
        (file := tmp_path / "share" / f"{kind}.msg").parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)
    domain = (int(worker_id.removeprefix("gw")) if worker_id != "master" else 0) % 32
    monkeypatch.delenv("CYCLONEDDS_URI", raising=False)
    settings = {"ROS_LOCALHOST_ONLY": 1, "ROS_DOMAIN_ID": 8 + domain, "AMENT_PREFIX_PATH": tmp_path}
    for name, value in (settings | {"XDG_STATE_HOME": tmp_path / "state"}).items():
        monkeypatch.setenv(name, os.fspath(value) if isinstance(value, os.PathLike) else str(value))
    with ExitStack() as stack:
        vehicle = Vehicle(tmp_path, free_address()[1], stack)
        stack.callback(vehicle.graph.close)
        yield vehicle
