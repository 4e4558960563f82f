"""Samples one machine's part of a running fleet from outside: CPU, memory, queries and restarts."""

import contextlib
import os
import random
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.full_size.cases import RETURNING_ROBOT
from driftmap import RobotClient, RobotError
from driftmap.fleet.folder import FleetFile, RobotEntry, RunFolder
from driftmap.model.answers import Heading
from driftmap.model.errors import InputError
from driftmap.system.clock import Pace

FILE_NAME = "onlooker.json"
LOAD_PERIOD_S = 5.0
STATE_PERIOD_S, READY_PERIOD_S = 0.05, 0.02
CAUGHT_UP_S = 30.0  # Of the shift: a robot whose engine is no further behind has replayed its log.
MEMORY_SAMPLES = 4  # Robots in each period: reading private memory walks the page tables.
BOX_M = 200.0


class Load(msgspec.Struct):
    """CPU times are running totals."""

    at_s: float  # Wall time, like every `at_s` here.
    shift_s: float  # The median of a few robots' newest poses.
    robots: int
    robots_cpu_s: float
    others_cpu_s: float  # Relays, feeders and the supervisor.
    private_mb: list[float]
    raw_records: list[int] = []
    backlogs_s: list[float] = []


class Query(msgspec.Struct):
    at_s: float
    shift_s: float
    kind: str
    took_s: float
    ages_s: list[float]  # The median, 90th and 99th percentiles over the peers in reach, less the returner.


class Restart(msgspec.Struct, array_like=True):
    """Its spans are real seconds from when the process began."""

    at_s: float
    took_s: float  # Until it takes measurements.
    shift_s: float = 0.0
    is_wiped: bool = False
    answered_s: float | None = None  # Until it has given its map.
    fetched_bytes: int = 0  # By then, of sums and records,
    neighbours: int = 0  # from this many.
    replayed_s: float | None = None  # Until its engine has the whole log again.


class Seen(msgspec.Struct):
    loads: list[Load] = []
    queries: list[Query] = []
    refused: int = 0
    restarts: list[Restart] = []
    pace: Pace = Pace()


class Onlooker:
    """Watches while the fleet in `folder` is being fed. Restarts are timed after that too."""

    def __init__(self, folder: Path, queries_per_s: float, poses_per_s: float, resumes: bool) -> None:
        self._folder, self._queries_per_s, self._poses_per_s = RunFolder(folder), queries_per_s, poses_per_s
        self._key = os.environ["DRIFTMAP_FLEET_KEY"]
        self._seen, self._done = Seen(), threading.Event()
        with contextlib.suppress(OSError, msgspec.DecodeError):  # A run that resumes. Its CPU counts afresh.
            if resumes:
                earlier = msgspec.json.decode((folder / FILE_NAME).read_bytes(), type=Seen)
                self._seen = msgspec.structs.replace(earlier, loads=[])
        self._fleet: FleetFile | None = None
        self._cpu_s: dict[int, float] = {}  # By pid, so that a killed robot's time stays in the total.
        self._robot_pids: set[int] = set()
        self._place: np.ndarray | None = None

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        chores = [
            (self._follow_states, lambda: STATE_PERIOD_S),
            (self._sample_load, lambda: LOAD_PERIOD_S),
            (self._query, self._query_gap_s),
        ]
        for chore in chores if self._queries_per_s else chores[:2]:
            threading.Thread(target=self._repeat, args=chore, daemon=True).start()
        try:
            yield
        finally:
            self._done.set()
            self._save()

    def _repeat(self, chore: Callable[[], None], gap_s: Callable[[], float]) -> None:
        while not self._done.wait(gap_s()):
            with contextlib.suppress(psutil.Error, InputError):
                try:
                    chore()
                except RobotError:
                    self._seen.refused += 1

    def _save(self) -> None:
        if self._fleet:
            (self._folder.path / FILE_NAME).write_bytes(msgspec.json.encode(self._seen))

    def _running(self) -> list[RobotEntry]:
        is_feeding = self._fleet and self._fleet.feeding
        return [robot for robot in self._vehicles() if robot.state == "running" and is_feeding]

    def _vehicles(self) -> list[RobotEntry]:
        """Fixed radios are asked nothing, and their CPU is counted as the vehicles'."""
        return [robot for robot in self._fleet.robots if robot.role == "vehicle"] if self._fleet else []

    def _client(self, robot: RobotEntry) -> RobotClient:
        return RobotClient(robot.url, fleet_key=self._key, patience_s=0)

    def _follow_states(self) -> None:
        if psutil.Process((fleet := self._folder.read_fleet()).pid).ppid() != os.getpid():
            return  # An earlier start left it.
        self._fleet = fleet
        self._seen.pace, has_started = fleet.pace, len(self._robot_pids) >= len(fleet.robots)
        for robot in (robot for robot in fleet.robots if robot.pid not in self._robot_pids):
            self._robot_pids.add(robot.pid)
            if has_started:
                threading.Thread(target=self._time_restart, args=(fleet, robot), daemon=True).start()

    def _time_restart(self, fleet: FleetFile, robot: RobotEntry) -> None:
        with contextlib.suppress(psutil.Error, RobotError), self._client(robot) as client:
            process = psutil.Process(robot.pid)
            # psutil counts from a boot time in whole seconds.
            booted_s = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
            began_s = process.create_time() - psutil.boot_time() + booted_s

            def shift_s() -> float:
                newest = self._fleet or fleet  # Its pace may have changed.
                return newest.pace.shift_t(time.time() - newest.started_at)

            def until(ask: Callable[[], object], gap_s: float) -> float:
                while process.is_running():
                    with contextlib.suppress(RobotError):
                        if ask():
                            return time.time() - began_s
                    time.sleep(gap_s)
                raise psutil.NoSuchProcess(robot.pid)

            def lag_s() -> float:
                status = client.status()
                return shift_s() - (status.newest_pose or 0) / self._poses_per_s + status.backlog_s

            self._seen.restarts.append(restart := Restart(began_s, until(client.status, READY_PERIOD_S)))
            if not fleet.feeding:  # The run's own probe, whose answers must not be disturbed.
                return
            restart.shift_s, restart.is_wiped = shift_s(), lag_s() > shift_s() / 2
            restart.answered_s = until(lambda: client.get("/v1/map"), READY_PERIOD_S)
            links = client.status().links
            restart.fetched_bytes = links["sum_bytes"]["new"] + links["record_bytes"]["new"]
            restart.neighbours = sum(neighbour["up"] for neighbour in links["neighbours"])
            restart.replayed_s = until(lambda: lag_s() < CAUGHT_UP_S, 10 * READY_PERIOD_S)

    def _sample_load(self) -> None:
        if not (self._fleet and (running := self._running())):
            return
        chosen, statuses = random.sample(running, min(MEMORY_SAMPLES, len(running))), []
        for robot in chosen:
            with self._client(robot) as client:
                statuses.append(client.status())
        shift_s = statistics.median(status.newest_pose or 0 for status in statuses) / self._poses_per_s
        at_s, supervisor = time.time(), psutil.Process(self._fleet.pid)
        for process in supervisor, *supervisor.children(recursive=True):
            with contextlib.suppress(psutil.Error):
                self._cpu_s[process.pid] = sum(process.cpu_times()[:2])
        robots_s = sum(cpu_s for pid, cpu_s in self._cpu_s.items() if pid in self._robot_pids)
        private_mb = [psutil.Process(robot.pid).memory_full_info().uss / 1e6 for robot in chosen]
        others_s = sum(self._cpu_s.values()) - robots_s
        load = Load(at_s, shift_s, len(self._vehicles()), robots_s, others_s, private_mb)
        load.raw_records = [status.engine.get("raw_records", 0) for status in statuses]
        load.backlogs_s = [status.backlog_s for status in statuses]
        self._seen.loads.append(load)
        self._save()

    def _query_gap_s(self) -> float:
        share = len(self._fleet.robots) / len(self._fleet.urls()) if self._fleet else 1.0
        return random.expovariate(self._queries_per_s * share)

    def _query(self) -> None:
        """The box is around the robot asked before: asking this one where it is would pay for its solve."""
        if not (running := self._running()):
            return
        robot = random.choice(running)
        with self._client(robot) as client:
            status = client.status()
            if status.newest_pose is None:
                return
            if (place := self._place) is None or random.random() < 0.25:
                kind, path = "whole", "/v1/map"
            else:
                box = np.concatenate([place - BOX_M / 2, place + BOX_M / 2])
                kind, path = "local", f"/v1/map?bbox={','.join(f'{edge:.1f}' for edge in box)}"
            began_s = time.time()
            body = client.get(path)
            took_s = time.time() - began_s
            newest = client.poses(status.newest_pose, status.newest_pose).means
            self._place = newest[0][:2] if len(newest) else place  # A wiped robot may withhold it.
        ages_s = msgspec.json.decode(body, type=Heading).peer_ages_s
        others_s = [ages_s[peer] for peer in status.peers if peer in ages_s and peer != RETURNING_ROBOT]
        counts = others_s and robot.id != RETURNING_ROBOT
        spread_s = np.percentile(others_s, [50, 90, 99]).tolist() if counts else []
        shift_s = status.newest_pose / self._poses_per_s
        self._seen.queries.append(Query(began_s, shift_s, kind, took_s, spread_s))
