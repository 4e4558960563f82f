"""What the report of a run on many machines says about one that fails."""

import shutil
import signal

import psutil
import pytest

from tests.fleet.days import stored
from tests.fleet.support import KEY, driftmap, entries, eventually, finish, is_gone, start, verdicts


def test_a_machine_that_is_lost_during_the_audit_leaves_every_promise_unchecked(machines, tmp_path):
    options = "--engine", "clustered", "--settle", 5, "--patience", 10
    for process in [machines(index, *options) for index in range(3)]:
        finish(process)
    assert False not in verdicts(tmp_path / "0").values()

    other = start("audit", tmp_path / "1", key=KEY)
    code, output = driftmap("audit", tmp_path / "0", key=KEY)

    assert finish(other)[0] == 0
    assert code == 3 and "the answers of machine 2 could not be read" in output
    assert verdicts(tmp_path / "0") == dict.fromkeys(range(1, 6))


@pytest.mark.xfail(reason="the other machines know only what was acknowledged by the last roll call")
def test_a_loss_since_the_last_roll_call_is_not_called_saved(machines, tmp_path):
    processes, folder = [machines(index) for index in range(3)], tmp_path / "2"
    entries(folder)
    processes[2].send_signal(signal.SIGSTOP)  # Its feeder and robots go on, unreported.
    family = psutil.Process(processes[2].pid).children(recursive=True)
    eventually(lambda: stored(folder, 4), patience_s=10)
    processes[2].kill()
    eventually(lambda: all(map(is_gone, family)))
    shutil.rmtree(folder / "robots" / "4")

    processes[2] = machines(2)

    for process in processes:
        finish(process)
    assert verdicts(tmp_path / "0")[1] is not True
