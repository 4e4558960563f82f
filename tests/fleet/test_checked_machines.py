"""The history checker reaches every machine of a fleet, whichever of them has started again."""

import asyncio
from unittest import mock

from driftmap.fleet.folder import RunFolder
from driftmap.history.saboteur import Saboteur
from driftmap.system.clock import Clock, Pace
from tests.fleet.support import KEY, entries, eventually, finish, read_json


def test_faults_reach_the_machine_that_described_the_fleet_after_it_starts_again(machines, tmp_path):
    def up(index):
        return machines(index, "--robots", 3, "--base-port", 11000, verb="up")

    first, *_ = [up(index) for index in range(3)]
    for index in range(3):
        entries(tmp_path / str(index))
    folder = RunFolder(tmp_path / "0")
    fleet = folder.running_fleet()
    first.terminate()
    finish(first)
    folder.fleet.unlink()
    again = up(0)
    eventually(lambda: folder.fleet.exists() and read_json(folder.fleet)["pid"] == again.pid)

    clock, recorder = Clock(), mock.Mock()
    clock.start(Pace())
    saboteur = Saboteur(fleet, KEY, tmp_path / "backups", 0.0, clock, recorder)
    for robot in range(3):
        assert asyncio.run(saboteur.do(robot, "isolate")), recorder.add.call_args
