"""Switches the robots' tracing on just before the stop, and samples their processes from then on."""

import contextlib
import shutil
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from benchmarks.timeline.tracing import SWITCH, scheduled_s
from driftmap.fleet.folder import FleetFile, RunFolder
from driftmap.model.errors import InputError

FOLDER_NAME, SAMPLES_NAME = "trace", "samples.json"
LEAD_S, PERIOD_S = 4.0, 1.0


class Samples(msgspec.Struct):
    fleet: FleetFile  # As the sampling began.
    totals: dict[int, list[tuple[float, float, float]]] = {}  # By pid: when, CPU, and the wait for a core.


@contextlib.contextmanager
def sampling(out: Path, duration_s: float, settle_s: float) -> Iterator[Path]:
    """Gives the folder to trace into. It becomes part of the run's when the block ends."""
    with tempfile.TemporaryDirectory() as name:
        folder, has_ended = Path(name), threading.Event()
        arguments = RunFolder(out), folder, duration_s, settle_s, has_ended
        (sampler := threading.Thread(target=_sample, args=arguments)).start()
        try:
            yield folder
        finally:
            has_ended.set()
            sampler.join()
            shutil.copytree(folder, out / FOLDER_NAME, dirs_exist_ok=True)


def _sample(run: RunFolder, folder: Path, duration_s: float, settle_s: float, ended: threading.Event) -> None:
    while (fleet := _fleet_near_its_stop(run, duration_s)) is None:
        if ended.wait(PERIOD_S):
            return
    (folder / SWITCH).touch()
    samples, fed_s = Samples(fleet), time.time()
    while not ended.is_set() and (began_s := time.time()) < fed_s + settle_s:
        now = run.read_fleet()
        fed_s = began_s if now.feeding else fed_s
        for robot in now.robots:
            with contextlib.suppress(OSError):  # It is down, or one of its threads has just ended.
                tasks = [scheduled_s(task) for task in Path(f"/proc/{robot.pid}/task").iterdir()]
                samples.totals.setdefault(robot.pid, []).append(
                    (time.time(), *map(sum, zip(*tasks, strict=True)))
                )
        samples.fleet.robots = now.robots
        ended.wait(began_s + PERIOD_S - time.time())
    (folder / SWITCH).unlink()
    (folder / SAMPLES_NAME).write_bytes(msgspec.json.encode(samples))


def _fleet_near_its_stop(run: RunFolder, duration_s: float) -> FleetFile | None:
    with contextlib.suppress(InputError):
        fleet = run.read_fleet()
        if not fleet.stopped and time.time() > fleet.started_at + fleet.pace.elapsed_s(duration_s) - LEAD_S:
            return fleet
    return None
