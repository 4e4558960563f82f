"""What the report of a run on many machines can't yet say about one that fails."""

import shutil
import signal
from types import SimpleNamespace

import psutil
import pytest

from driftmap.fleet.auditing.gather import Gathered
from driftmap.fleet.plan import Layout, Plan
from driftmap.fleet.record import MachineRecord
from tests.fleet.days import stored
from tests.fleet.support import entries, eventually, finish, is_gone, verdicts


@pytest.mark.xfail(strict=True, reason="a machine that is lost during the audit fails the run")
def test_a_machine_that_is_lost_during_the_audit_is_no_failure_of_the_robots():
    plan = Plan(hosts=["north", "south"])
    gathered = Gathered({index: MachineRecord({index: 5}) for index in range(2)}, [], 0.0, 1.0)

    gathered.lose(SimpleNamespace(plan=plan, layout=Layout(plan, range(2))), 1)

    assert gathered.absent == [1] and not gathered.records[1].failures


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
