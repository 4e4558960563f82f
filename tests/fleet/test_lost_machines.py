"""What the report of a run on many machines says about one that fails."""

import shutil
import signal
import time

import psutil
import pytest

from driftmap.fleet.roll import period_s
from tests.fleet.days import stored
from tests.fleet.support import KEY, driftmap, entries, eventually, finish, is_gone, start, verdicts


def test_a_machine_that_is_lost_during_the_audit_leaves_every_promise_unchecked(machines, tmp_path):
    options = "--engine", "clustered", "--settle", 5, "--patience", 10
    for process in [machines(index, *options) for index in range(3)]:
        finish(process)
    assert False not in verdicts(tmp_path / "0").values()

    other = start("audit", tmp_path / "1", key=KEY)
    code, output = driftmap("audit", tmp_path / "0", key=KEY)

    assert finish(other)[0] == 3
    assert code == 3 and "the answers of machine 2 could not be read" in output
    assert verdicts(tmp_path / "0") == dict.fromkeys(range(1, 6))


@pytest.mark.parametrize(("lost", "verdicts_of_saved"), [("robots/4", [False]), ("", [None, False])])
def test_a_loss_since_the_last_roll_call_is_not_called_saved(machines, tmp_path, lost, verdicts_of_saved):
    processes, folder = [machines(index) for index in range(3)], tmp_path / "2"
    entries(folder)
    time.sleep(2 * period_s(3))  # The seats hear that it has joined. The shift starts later still.
    processes[2].send_signal(signal.SIGSTOP)  # Its feeder and robots go on, unreported.
    family = psutil.Process(processes[2].pid).children(recursive=True)
    eventually(lambda: len(stored(folder, 4)) > 5, patience_s=10)
    processes[2].kill()
    eventually(lambda: all(map(is_gone, family)))
    shutil.rmtree(folder / lost)

    processes[2] = machines(2)

    for process in processes:
        finish(process)
    assert verdicts(tmp_path / "0")[1] in verdicts_of_saved
