"""A fleet as a Python object.

The fleet itself is a `driftmap up` of its own: robots must fork from a process without threads, which a
notebook or a test runner is not.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import weakref
from collections.abc import Iterable, Mapping
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Literal, Self

import msgspec

from driftmap.client import RobotClient, RobotError
from driftmap.fleet.errors import FleetError
from driftmap.fleet.faults import Action, request_fault, request_vehicle
from driftmap.fleet.folder import FleetFile, RunFolder
from driftmap.model.errors import InputError

STILL_S = 1.0  # A robot can't know of messages on their way, so the whole fleet must stay as it is this long.
_POLL_S = 0.05


class RunningFleet:
    """The robots of a fleet that is running in `folder`, whoever started it. Use it in one thread."""

    def __init__(self, folder: Path | str, *, fleet_key: str = "") -> None:
        self.folder = Path(folder).absolute()
        self._fleet_key = fleet_key
        self._opened = ExitStack()
        self._clients: dict[int, RobotClient] = {}
        self.urls = dict(sorted(self._described().urls().items()))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections, and stop the fleet if this object started it."""
        self._opened.close()

    @property
    def robots(self) -> list[int]:
        return list(self.urls)

    def robot(self, robot: int) -> RobotClient:
        """A client for one robot. It stays good across the robot's restarts."""
        if robot not in self.urls:
            raise InputError(f"the fleet has no robot {robot}")
        if robot not in self._clients:
            client = RobotClient(self.urls[robot], fleet_key=self._fleet_key)
            self._clients[robot] = self._opened.enter_context(client)
        return self._clients[robot]

    def fault(self, do: Action, *robots: int) -> None:
        """As `driftmap fault`: it returns once the fault has taken effect."""
        request_fault(self._described(), do, [int(robot) for robot in robots], self._fleet_key)

    def add(self, robot: int | None = None, *, near: Iterable[int] = ()) -> int:
        """As `driftmap add`: it returns the new vehicle's id once that answers."""
        number = None if robot is None else int(robot)
        entry = request_vehicle(self._described(), number, [*map(int, near)], self._fleet_key)
        self.urls[entry.id] = entry.url
        return entry.id

    def wait_until_settled(self, timeout_s: float = 120.0) -> None:
        """Wait until the input is played out, and this machine's running robots are settled and stay so.

        This takes the robots' word for it; `driftmap run` checks them against a batch solution.
        Raises `FleetError` if a robot has refused the input.
        """
        deadline_s = time.monotonic() + timeout_s
        versions: dict[int, str] = {}
        since_s = time.monotonic()
        while True:
            now_versions, obstacle = self._beliefs()
            if obstacle or now_versions != versions:
                versions, since_s = now_versions, time.monotonic()
            elif time.monotonic() - since_s >= STILL_S:
                return
            if time.monotonic() > deadline_s:
                raise TimeoutError(
                    f"not settled after {timeout_s:g} s: {obstacle or 'beliefs keep changing'}"
                )
            time.sleep(4 * _POLL_S)

    def _beliefs(self) -> tuple[dict[int, str], str]:
        """The running robots' belief versions, or what keeps the fleet from being settled."""
        fleet, versions = self._described(), {}
        if fleet.refused:
            raise FleetError(f"the input can't be played out: {fleet.refused[0]}")
        if fleet.feeding:
            return {}, "the input is still being replayed"
        for entry in (entry for entry in fleet.robots if entry.state in ("running", "starting")):
            try:
                with RobotClient(entry.url, fleet_key=self._fleet_key, patience_s=0, timeout_s=5) as client:
                    status = client.status()
            except RobotError as error:
                return {}, f"robot {entry.id}: {error}"
            if not status.settled:
                return {}, f"robot {entry.id} is {status.state.replace('_', ' ')}: {status.reason}"
            versions[entry.id] = status.belief_version
        return versions, "" if versions else "no robot is running"

    def _described(self) -> FleetFile:
        return RunFolder(self.folder).running_fleet()


class Fleet(RunningFleet):
    """Starts a fleet as `driftmap up` does, and returns once its robots answer.

    It stops at the end of its `with` block, on `close`, or when this object or process ends. Without `out`,
    it lives in a temporary folder. Bad arguments raise `InputError`, and other failures `FleetError`.
    """

    def __init__(
        self,
        input: Path | str | None = None,
        *,
        robots: int | None = None,
        out: Path | str | None = None,
        engine: str = "clustered",
        speed: float | Literal["max"] = 1.0,
        seed: int | None = None,
        overrides: Mapping[str, object] | None = None,
        overwrite: bool = False,
    ) -> None:
        with ExitStack() as starting:
            scratch = Path(tempfile.mkdtemp(prefix="driftmap-"))
            starting.callback(shutil.rmtree, scratch, ignore_errors=True)
            folder = RunFolder(scratch / "fleet" if out is None else Path(out))
            options = {"out": folder.path, "robots": robots, "engine": engine, "speed": speed, "seed": seed}
            words = [f"--{name}={value}" for name, value in options.items() if value is not None]
            for key, value in (overrides or {}).items():
                words.append(f"--set={key}={value if isinstance(value, str) else _as_toml(value)}")
            words += ["--overwrite"] * overwrite + ([] if input is None else ["--", str(input)])
            stale = _described_in(folder)
            process = starting.enter_context(_start(words, scratch / "up.log"))
            starting.callback(process.terminate)
            _wait_until_up(process, folder, scratch / "up.log", stale)
            super().__init__(folder.path)
            self._opened = starting.pop_all()
        self._process = process
        _started.add(self)
        weakref.finalize(self, self._opened.close)


_started: weakref.WeakSet[Fleet] = weakref.WeakSet()


def _disown() -> None:
    """A forked child may use a fleet, but must neither end it, delete it nor keep it alive."""
    for fleet in _started:
        fleet._opened.pop_all()
        assert fleet._process.stdin
        fleet._process.stdin.close()
        fleet._process.poll()  # It is not this process's to wait for.


os.register_at_fork(after_in_child=_disown)


def _as_toml(value: object) -> str:
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{key} = {_as_toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(_as_toml, value)) + "]"
    return msgspec.json.encode(value).decode() if isinstance(value, str | bool) else str(value)


def _start(words: list[str], log: Path) -> subprocess.Popen[bytes]:
    # The caller's import path goes along, so that an engine of its own is found.
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path), "DRIFTMAP_FLEET_KEY": ""}
    command = [sys.executable, "-m", "driftmap", "up", "--until-stdin-closes", *words]
    with log.open("wb") as output:
        return subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=output,
            env=environment,
            start_new_session=True,
        )


def _described_in(folder: RunFolder) -> FleetFile | None:
    with suppress(InputError):
        return folder.read_fleet()
    return None


def _wait_until_up(
    process: subprocess.Popen[bytes], folder: RunFolder, log: Path, stale: FleetFile | None
) -> None:
    """The `stale` file may have the same `pid`, since those repeat in a container."""
    while process.poll() is None:
        if (fleet := _described_in(folder)) and fleet.pid == process.pid and fleet != stale:
            return
        time.sleep(_POLL_S)
    cause = log.read_text(encoding="utf-8", errors="replace").rpartition("\ndriftmap: ")[2]
    error = InputError if process.returncode == 2 else FleetError
    raise error(cause.removeprefix("driftmap: ").strip())
