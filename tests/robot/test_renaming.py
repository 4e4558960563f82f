"""Real robots with no simulator. One is restored from a backup, drives on out of range, and gets a new id."""

import itertools
import multiprocessing
import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack, closing

import pytest
from msgspec.structs import replace

from driftmap.client import RobotClient, RobotError
from driftmap.engines.clustered import ClusteredEngine
from driftmap.robot.renaming import rename
from driftmap.robot.sqlite_disk import SqliteDisk, owner_of, read_log
from tests.engines.clustered.fleet.table import renumbered
from tests.engines.clustered.fleet.test_new_disks import drive, later
from tests.ports import robot_port

FIRST, SECOND, KEPT = drive(200, 1), later(drive(150, 5, 30.0), 60.0, poses=1000), 301


def driftmap(*words):
    return subprocess.run(
        [sys.executable, "-m", "driftmap", *map(str, words)], capture_output=True, text=True
    )


def until(condition):
    give_up_s = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < give_up_s
        time.sleep(0.2)


def held(client):
    return {robot: ranges.tolist() for robot, ranges in client.snapshot().evidence.included.items()}


class Robots(ExitStack):
    def port(self):
        return self.enter_context(robot_port())

    def start(self, robot, folder, port, **peers):
        named = [f"--peer={name[1:]}=127.0.0.1:{at}" for name, at in peers.items()]
        words = "robot", robot, "--folder", folder, "--port", port, *named
        process = subprocess.Popen([sys.executable, "-m", "driftmap", *map(str, words)])
        self.callback(stop := lambda: (process.kill(), process.wait()))
        client = self.enter_context(closing(RobotClient(f"http://127.0.0.1:{port}")))
        client.status()
        return client, stop


@pytest.fixture(scope="module")
def stalled(tmp_path_factory):
    """The folder of the robot, which is stopped, and its peer, which names only its old address."""
    root = tmp_path_factory.mktemp("robots")
    folder, backup = root / "disk", root / "backup"
    with Robots() as robots:
        old, near, far = (robots.port() for _ in range(3))
        peer, _ = robots.start(1, root / "peer", near, r0=old)
        for part in FIRST[:KEPT], FIRST[KEPT:]:
            robot, stop = robots.start(0, folder, old, r1=near)
            robot.post(part)
            until(lambda: held(peer) == {0: [[0, part[-1].seq]]})  # noqa: B023
            stop()
            backup.exists() or shutil.copytree(folder, backup)
        shutil.rmtree(folder)
        backup.rename(folder)
        second = renumbered([*FIRST[:KEPT], *SECOND])[KEPT:]
        robot, stop = robots.start(0, folder, far)
        robot.post(second[:-50])
        until(lambda: robot.status().settled)
        stop()
        robot, stop = robots.start(0, folder, old, r1=near)
        until(lambda: robot.status().state == "stalled")
        with pytest.raises(RobotError, match="driftmap rename") as refused:
            robot.post(second[-50:])
        assert refused.value.status == 409
        done = driftmap("rename", folder, 7)
        assert done.returncode == 2 and "another robot process is using" in done.stderr
        stop()
        yield robots, folder, peer, near


def test_under_its_new_id_and_at_a_new_address_it_is_heard_and_both_drives_count(stalled, tmp_path):
    robots, original, peer, near = stalled
    folder, log = shutil.copytree(original, tmp_path / "disk"), list(read_log(original))
    assert held(peer) == {0: [[0, len(FIRST) - 1]]}

    done = driftmap("rename", folder, 7)

    assert f"post from seq {len(SECOND) - 50}" in done.stdout, done
    assert list(read_log(folder / "robot-0")) == log
    assert "already" in driftmap("rename", folder, 7).stdout
    robot, _ = robots.start(7, folder, robots.port(), r1=near)
    robot.post(SECOND[-50:])
    both = {0: [[0, len(FIRST) - 1]], 7: [[0, len(SECOND) - 1]]}
    until(lambda: held(peer) == held(robot) == both and robot.status().settled)


def die_at(count, folder):
    """Before that many of the calls that order its writes."""
    calls = itertools.count()

    def deadly(call):
        return lambda *given: os._exit(9) if next(calls) == count else call(*given)

    os.fsync, os.replace, os.ftruncate = map(deadly, (os.fsync, os.replace, os.ftruncate))
    rename(folder, 7, ClusteredEngine)


def test_a_kill_at_any_point_leaves_one_whole_log_and_the_command_can_be_repeated(stalled, tmp_path):
    before, owners = list(read_log(stalled[1])), set()
    after = [replace(m, seq=m.seq - KEPT) for m in before[KEPT:]]
    rename(shutil.copytree(stalled[1], tmp_path / "warm"), 7, ClusteredEngine)
    for count in itertools.count():
        folder = shutil.copytree(stalled[1], tmp_path / str(count))
        child = multiprocessing.get_context("fork").Process(target=die_at, args=(count, folder))
        child.start()
        child.join()
        if not child.exitcode:
            break
        assert child.exitcode == 9
        owners.add(owner := owner_of(folder))
        SqliteDisk(folder, owner).close()
        assert list(read_log(folder)) == {0: before, 7: after}[owner]
        rename(folder, 7, ClusteredEngine)
        assert (list(read_log(folder)), list(read_log(folder / "robot-0"))) == (after, before)
    assert owners == {0, 7}


def test_the_new_log_is_drafted_beside_a_linked_one(stalled, tmp_path, monkeypatch):
    folder, elsewhere, move = (
        shutil.copytree(stalled[1], tmp_path / "disk"),
        tmp_path / "elsewhere",
        os.replace,
    )
    elsewhere.mkdir()
    for file in folder.glob("log.sqlite*"):
        file.rename(elsewhere / file.name)
    (folder / "log.sqlite").symlink_to(elsewhere / "log.sqlite")

    def within_one_file_system(source, target):
        assert source.is_relative_to(elsewhere.resolve()) == target.is_relative_to(elsewhere.resolve())
        move(source, target)

    monkeypatch.setattr(os, "replace", within_one_file_system)
    rename(folder, 7, ClusteredEngine)
    assert (folder / "log.sqlite").is_symlink() and owner_of(folder) == 7
