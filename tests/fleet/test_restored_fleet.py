"""A whole fleet's backup, copied over the folder of a later shift."""

import shutil

from tests.fleet.days import drive, record, stored, work
from tests.fleet.support import driftmap
from tests.fleet.test_next_shift import QUICK, included


def test_a_robot_that_only_listened_shows_what_the_backup_lacks(tmp_path):
    fleet = tmp_path / "fleet"
    work(fleet, record(tmp_path / "one", {0: drive(1)}))
    shutil.copytree(fleet, tmp_path / "backup")
    driftmap("run", record(tmp_path / "two", {0: drive(2), 1: []}), *QUICK, "--from", fleet)
    assert included(fleet, 1) == {"0": [[0, 362]]}
    shutil.copytree(tmp_path / "backup", fleet, dirs_exist_ok=True)

    code, output = driftmap(
        "run", record(tmp_path / "three", {0: drive(3), 1: drive(4)}), *QUICK, "--from", fleet
    )

    assert code == 2 and "robot 0 has lost seqs 181 to 362" in output, output
    assert len(stored(fleet, 0)) == 181
