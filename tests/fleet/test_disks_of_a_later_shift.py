"""The fleet's folder is restored from Monday's backup, and a robot's disk is Tuesday's."""

import contextlib
import shutil

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.claim import Claim, Findings
from driftmap.fleet.plan import Plan
from driftmap.model.errors import InputError
from driftmap.model.measurements import Odometry
from tests.fleet.days import drive, record, stored, work
from tests.open_bugs import with_control


def take_disk(out, later):
    shutil.rmtree(out / "robots/0")
    shutil.copytree(later / "robots/0", out / "robots/0")


@with_control
def test_a_later_disk_is_not_fed_its_own_day_again(tmp_path, trigger):
    out, options = tmp_path / "out", {"robots": 2, "overrides": {"duration_s": 2}}
    work(out, "demo", **options)
    work(tmp_path / "later", "demo", out, **options)
    if trigger:
        take_disk(out, tmp_path / "later")
    with contextlib.suppress(InputError):
        work(out, "demo", out, **options)
    steps = [tuple(each.value) for each in stored(out, 0) if isinstance(each, Odometry)]
    assert len(set(steps)) == len(steps), "it is fed Tuesday again"


@with_control
def test_the_robots_meet_if_one_has_a_later_disk(tmp_path, trigger):
    """It holds its peer's Tuesday too. In the control there is no ledger."""
    days = [record(tmp_path / f"day{n}", {0: drive(2 * n), 1: drive(2 * n + 1)}) for n in range(3)]
    out, meetings = tmp_path / "out", []
    work(out, days[0])
    work(tmp_path / "later", days[1], out)
    take_disk(out, tmp_path / "later")
    if not trigger:
        RunFolder(out).ledger.unlink()

    def gather(summons):
        meetings.append(summons)
        return Findings({})

    with contextlib.ExitStack() as stack, contextlib.suppress(InputError):
        Claim(RunFolder(out), Plan(input=str(days[2]), after=str(out), settle_s=1.0), 0, False, gather, stack)
        assert meetings, "they don't meet"
