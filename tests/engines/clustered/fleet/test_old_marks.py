"""Earlier releases marked their logs otherwise, or not at all."""

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.identity.checksums import Checksums
from driftmap.engines.clustered.identity.marks import Marks
from driftmap.engines.clustered.issuing import own_records
from driftmap.model.measurements import Survey
from driftmap.robot.disk import MemoryDisk
from tests.engines.clustered.drives import tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_new_disks import Swap, drive, new_id_is_unused  # noqa: F401


@pytest.mark.parametrize("fault", ["kill", "wipe"])
def test_a_log_with_supersedes_is_still_the_robots_own(fault, monkeypatch):
    """Up to release 0.4.2 that was an extra field, which the marks left out."""
    survey = Survey(
        seq=0, t=0.0, landmark=1, value=tag_at(2, 1).tolist(), sigma=[0.01, 0.01], supersedes=True
    )
    log, encoded = renumbered([survey, *drive(100, 1)]), Checksums._encoded
    with monkeypatch.context() as patch:
        patch.setattr(Checksums, "_encoded", lambda self, first, last, _: encoded(self, first, last, last))
        table = Table({0: log[:200], 1: drive(50, 2), 7: []}).rest()
    getattr(table, fault)(0)
    table.restart(0)
    table.give(0, log[200:])
    table.rest().assert_exact()
    assert not table.total("outcasts")


def test_a_surveys_model_that_was_an_extra_field_is_in_no_checksum():
    plain = Survey(seq=0, t=0.0, landmark=1, value=[1.0, 2.0], sigma=[0.01, 0.01])
    logs = [plain], [replace(plain, model="TS16")], [replace(plain, model="pose")]
    old, extra, whole = (Checksums(lambda *_, log=log: log, {}).at(0) for log in logs)
    assert old == extra != whole


def test_a_new_drive_on_a_backup_is_told_from_raw_path_that_has_no_marks_or_authors(monkeypatch):
    """Release 0.3 published it so."""
    with monkeypatch.context() as patch:
        patch.setattr(own_records, "tag_of", lambda life: 0)
        patch.setattr(Marks, "take_chapter", lambda self: None)
        patch.setattr(Marks, "renew", lambda self, last: False)
        patch.setattr(MemoryDisk, "sign_as", lambda self, life: None)
        swap = Swap("raw", "stopped")
    swap.table.isolate(0)
    swap.drive_on(400)
    swap.table.heal()
    swap.assert_first_drive_stands(1)
    swap.assert_stalls()
    swap.assert_new_id_keeps_both_drives()
