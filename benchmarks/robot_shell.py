"""What a robot costs apart from its engine: the log, the exchange, HTTP, and answers of a full-size map.

Run `python benchmarks/robot_shell.py [log] [process]`. The engine is a stand-in that publishes its share of
the 40 records a second that a fleet of 400 floods, and holds the interpreter for 30 ms to "solve".
"""

import multiprocessing
import random
import socket
import sys
import tempfile
import threading
import time
from contextlib import closing
from itertools import count, islice
from pathlib import Path

import driftmap  # noqa: F401  Limits BLAS threads before NumPy loads.

# isort: split
import msgspec
import numpy as np
import psutil

from driftmap.client import RobotClient
from driftmap.engines.base import Outbox
from driftmap.model.beliefs import Estimates, Evidence, Progress, Provenance
from driftmap.model.measurements import Odometry, Sighting
from driftmap.model.messages import Record
from driftmap.robot.inline import InlineRobot
from driftmap.robot.process import reserve_port, serve
from driftmap.robot.settings import Settings
from driftmap.robot.sqlite_disk import LOG_FILE, SqliteDisk

ROBOTS, RECORDS_PER_S, LANDMARKS, SOLVE_S, PHASE_S = 4, 40, 7500, 0.03, 15


class StandIn:
    def __init__(self, setup):
        self.robot, self.measured, self.published, self.solved = setup.robot, 0, 0, -1
        rng = np.random.default_rng(0)
        means, covariances = rng.uniform(0, 5000, (LANDMARKS, 2)), rng.random((LANDMARKS, 2, 2))
        self.map = Estimates(np.arange(LANDMARKS), ["mine"] * LANDMARKS, means, covariances)

    def measure(self, batch, taken_s):
        self.measured += len(batch)

    def absorb(self, change):
        pass

    def step(self, now_s, reachable):
        first, self.published = self.published, self.measured * RECORDS_PER_S // (70 * ROBOTS)
        due = range(max(first, self.published - 10), self.published)
        return Outbox([Record(self.robot, 0, i, i, 0, random.randbytes(240)) for i in due])

    def landmarks(self):
        end_s = time.thread_time() + (SOLVE_S if self.solved != self.measured else 0)
        while time.thread_time() < end_s:
            sum(range(2000))
        self.solved = self.measured
        return self.map

    def evidence(self):
        return Evidence({}, np.empty((0, 2), dtype=np.int64))

    def provenance(self):
        return Provenance(dict.fromkeys(range(400), 0.0))

    def progress(self):
        return Progress("settled")


def batch(index, digits=17):
    """A tenth of a second of driving: two poses and five sightings."""

    def noisy(*values):
        return [round(random.gauss(value, 0.01), digits) for value in values]

    seq, pose, t = 7 * index, 2 * index, index / 10
    steps = [
        Odometry(
            seq=seq + i,
            t=t,
            from_=pose + i,
            to=pose + i + 1,
            value=noisy(0.05, 0, 0),
            sigma=[2e-3, 2e-3, 5e-4],
        )
        for i in range(2)
    ]
    return steps + [
        Sighting(
            seq=seq + i,
            t=t,
            pose=pose + 2,
            landmark=index // 80 + i % 3,
            value=noisy(8, 1),
            sigma=[0.05, 0.01],
        )
        for i in range(2, 7)
    ]


def log_costs(folder, digits, batches=6000):
    bodies, total = [msgspec.json.encode(batch(i, digits)) for i in range(batches)], 7 * batches
    with closing(SqliteDisk(folder, 0)) as disk:
        robot = InlineRobot(0, 1, disk, StandIn)
        start_s = time.process_time()
        for body in bodies:
            robot.post(body, 0.0)
        posted_s = time.process_time()
        for first in range(0, total, 1400):
            robot.front.log.read(first, first + 1399)
        read_s = time.process_time()
        InlineRobot(0, 2, disk, StandIn)
        booted_s = time.process_time()
    print(
        f"{digits} decimals: {sum(map(len, bodies)) / total:.0f} B posted and"
        f" {(folder / LOG_FILE).stat().st_size / total:.0f} B stored a measurement;"
        f" CPU {(posted_s - start_s) / batches * 1e6:.0f} us a batch of 7,"
        f" {(read_s - posted_s) / total * 1e6:.1f} us a measurement read,"
        f" {(booted_s - read_s) / total * 1e6:.1f} us a measurement replayed"
    )


def flood(url, stop):
    def ask():
        with RobotClient(url) as client:
            while not stop.is_set():
                client.get("/v1/map", {"bbox": random.choice([None, f"0,0,200,{random.uniform(100, 200)}"])})

    for _ in range(16):
        threading.Thread(target=ask).start()


def feed(clients, numbers, posts_per_s):
    """70 measurements a second to every robot; returns the first robot's times to acknowledge."""
    start_s, waits_s = time.monotonic(), []
    for i in range(posts_per_s * PHASE_S):
        time.sleep(max(start_s + i / posts_per_s - time.monotonic(), 0))
        due = list(islice(numbers, 10 // posts_per_s))
        for client in reversed(clients):
            measurements, asked_s = [m for number in due for m in batch(number)], time.monotonic()
            client.post(measurements)
        waits_s.append(time.monotonic() - asked_s)
    return waits_s


def start_robots(folder, ports):
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in ports]
    for udp in sockets:
        udp.bind(("127.0.0.1", 0))
    addresses = [udp.getsockname() for udp in sockets]
    for udp in sockets:
        udp.close()
    for i, port in enumerate(ports):
        settings = Settings(
            robot=i,
            folder=str(folder / str(i)),
            engine="__main__:StandIn",
            http_port=port,
            udp_port=addresses[i][1],
            peers={peer: [address] for peer, address in enumerate(addresses) if peer != i},
        )
        process = multiprocessing.Process(target=serve, args=(settings,), daemon=True)
        process.start()
        yield process


def process_costs(folder):
    reserved = [reserve_port() for _ in range(ROBOTS)]
    ports = [port.getsockname()[1] for port in reserved]
    processes = list(start_robots(folder, ports))
    clients = [RobotClient(f"http://127.0.0.1:{port}") for port in ports]
    for client in clients:
        client.status()
    watched, stop = psutil.Process(processes[0].pid), multiprocessing.Event()

    def phase(name, work):
        before_s, start_s = sum(watched.cpu_times()[:2]), time.monotonic()
        waits_s = work()
        share = (sum(watched.cpu_times()[:2]) - before_s) / (time.monotonic() - start_s)
        line = f"{name}: CPU {share * 1e3:.1f} ms/s"
        if waits_s:
            line += "; acknowledged in {:.1f} ms (median), {:.1f} ms (p99)".format(
                *np.percentile(waits_s, [50, 99]) * 1e3
            )
        print(line, flush=True)

    phase("idle", lambda: time.sleep(PHASE_S))
    numbers = count()
    phase("2 posts a second", lambda: feed(clients, numbers, 2))
    phase("10 posts a second", lambda: feed(clients, numbers, 10))
    for name, asked in ("whole map", None), ("again", None), ("200 m box", {"bbox": "0,0,200,200"}):
        start_s = time.monotonic()
        size = len(clients[0].get("/v1/map", asked))
        print(f"{name}: {size / 1e3:.0f} kB in {(time.monotonic() - start_s) * 1e3:.1f} ms")
    flooding = multiprocessing.Process(target=flood, args=(clients[0].url, stop), daemon=True)
    flooding.start()
    phase("the same, with 16 clients asking for maps", lambda: feed(clients, numbers, 10))
    stop.set()
    flooding.join()
    for process in processes:
        process.terminate()
        process.join()


if __name__ == "__main__":
    parts = sys.argv[1:] or ["log", "process"]
    with tempfile.TemporaryDirectory() as scratch:
        if "log" in parts:
            for decimals in 17, 5:
                log_costs(Path(scratch, f"log{decimals}"), decimals)
        if "process" in parts:
            process_costs(Path(scratch))
