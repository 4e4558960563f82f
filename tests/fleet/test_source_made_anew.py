"""The fleet that a shift began from is replaced by another, and that shift's command is given again."""

import contextlib
import shutil

from driftmap.model.errors import InputError
from tests.fleet.days import begin, drive, record, work
from tests.open_bugs import with_control


@with_control
def test_a_new_fleet_in_the_first_folder_is_noticed(tmp_path, trigger):
    """In the control, the new fleet's log is the longer."""
    first, second, waiting = tmp_path / "first", tmp_path / "second", {"robots": 1, "settle_s": None}
    work(first, record(tmp_path / "old", {0: drive(1, 60)}))
    work(second, None, first, finished=False, **waiting)
    shutil.rmtree(first)
    work(first, record(tmp_path / "new", {0: drive(2, 50 if trigger else 70)}))
    with contextlib.suppress(InputError):
        assert not begin(second, None, first, **waiting).resumes, "it resumes, without the new fleet's map"
