"""Running `driftmap` as a user would, and small inputs for it."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

from driftmap import RobotClient

KEY = "a key for this test"
ROOT = Path(__file__).parents[2]
ENVIRONMENT = {**os.environ, "PYTHONPATH": f"{ROOT}:{ROOT / 'src'}", "DRIFTMAP_FLEET_KEY": ""}


def start(*words, key="", cwd=None, program=("-m", "driftmap")):
    return subprocess.Popen(
        [sys.executable, *program, *map(str, words)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        cwd=cwd,
        env={**ENVIRONMENT, "DRIFTMAP_FLEET_KEY": key},
    )


def finish(process):
    """The exit code and everything printed, which is never a traceback."""
    try:
        output, _ = process.communicate(timeout=300)
    finally:
        process.kill()
    assert "Traceback" not in output, output
    return process.returncode, output


def driftmap(*words, **options):
    return finish(start(*words, **options))


def audit_as_if_large(folder, key):
    """Leads the audit of a finished run, by the method for evidence that one machine can't hold."""
    script = """
import pathlib, sys
from driftmap import launch
from driftmap.audit.auditor import Limits
from driftmap.cli.display import Display
launch.audit_again(pathlib.Path(sys.argv[1]), sys.argv[2], Limits(plain_measurements=0), Display())
"""
    return start(folder, key, program=("-c", script))


def eventually(condition, patience_s=120):
    deadline_s = time.monotonic() + patience_s
    while not (result := condition()):
        assert time.monotonic() < deadline_s, "it never happened"
        time.sleep(0.05)
    return result


def read_json(path):
    return json.loads(path.read_text())


def entries(folder):
    """The robots in `fleet.json`, by id, once it is there."""
    eventually((folder / "fleet.json").exists)
    return {entry["id"]: entry for entry in read_json(folder / "fleet.json")["robots"]}


def is_gone(process):
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def corridor(row, steps, seconds=0.0):
    """A robot that knows where it starts drives along y = `row`, and sees a tag on y = -1 at each metre."""
    found = [{"kind": "pose_prior", "pose": 0, "value": [0.0, row, 0.0], "sigma": [0.01, 0.01, 0.001]}]
    for step in range(1, steps + 1):
        motion = {"from": step - 1, "to": step, "value": [1.0, 0.0, 0.0], "sigma": [0.01, 0.01, 0.001]}
        sighting = {"pose": step, "landmark": step, "value": [0.0, -1.0 - row], "sigma": [0.05, 0.05]}
        found += [{"kind": "odometry", **motion}, {"kind": "sighting", "model": "position", **sighting}]
    return [{"seq": seq, "t": seconds * seq / (2 * steps), **each} for seq, each in enumerate(found)]


def write_recording(folder, robots, seconds, faults=(), links=None, steps=10):
    def write(path, items):
        path.write_text("".join(json.dumps(item) + "\n" for item in items))

    (folder / "robots").mkdir(parents=True)
    for row, robot in enumerate(robots):
        write(folder / "robots" / f"{robot}.jsonl", corridor(float(row), steps, seconds))
    write(folder / "faults.jsonl", [{"t": t, "robot": robot, "do": do} for t, robot, do in faults])
    if links is not None:
        write(folder / "links.jsonl", links)
    return folder


def verdicts(folder):
    return {each["promise"]: each["held"] for each in read_json(folder / "report.json")["promises"]}


def cut_power(process, folder):
    """Once its robots have acknowledged something, all of a machine's processes stop at once."""
    robots = entries(folder).values()
    eventually(lambda: all(RobotClient(robot["url"]).status().acknowledged > 3 for robot in robots))
    family = psutil.Process(process.pid).children(recursive=True)
    for robot in robots:
        os.kill(robot["pid"], signal.SIGKILL)
    process.kill()
    eventually(lambda: all(map(is_gone, family)))
