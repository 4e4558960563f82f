"""A further shift meets a fault, and the operator gives its command again."""

import contextlib
import shutil

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.claim import Claim, Findings
from driftmap.fleet.folders.manifest import Manifest
from driftmap.fleet.plan import Plan
from tests.fleet.days import begin, drive, record, work
from tests.open_bugs import with_control


@with_control
def test_a_retired_log_is_handed_over_to_disks_that_were_fed_again(tmp_path, trigger):
    """In the control, Tuesday is not resumed after the disks are lost."""
    out, called = tmp_path / "out", []
    work(out, record(tmp_path / "monday", {0: drive(1), 1: drive(2)}))
    tuesday = record(tmp_path / "tuesday", {0: drive(3)})
    work(out, tuesday, after=out, settle_s=None, finished=False)
    shutil.rmtree(out / "robots")
    if trigger:
        work(out, tuesday, after=out, settle_s=None, finished=False)

    def gather(summons):
        called.extend(summons.retiring)
        return Findings({})

    plan = Plan(input=str(record(tmp_path / "wednesday", {0: drive(4)})), after=str(out), settle_s=1.0)
    with contextlib.ExitStack() as stack:
        Claim(RunFolder(out), plan, 0, False, gather, stack)
    assert 1 in called, "it is not called to the meeting"


@with_control
def test_a_shift_that_was_killed_in_its_audit_goes_on(tmp_path, trigger):
    """In the control, the audit has yet to write a draft."""
    out, options = tmp_path / "out", {"robots": 2, "overrides": {"duration_s": 2}}
    work(out, "demo", **options)
    work(out, "demo", out, **options)
    Manifest(folder := RunFolder(out)).note_finish(in_audit=True)
    if trigger:
        folder.report.write_text("{}")
    assert begin(out, "demo", out, **options).resumes, "it works another shift"
