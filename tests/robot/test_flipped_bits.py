"""A flipped bit in a cache costs a download at most. In the log it is named, or changes nothing."""

import re
import shutil
from contextlib import closing, suppress

import pytest

from driftmap.exchange import DamagedArchiveError
from driftmap.exchange.storage.sums import Difference
from driftmap.model.errors import InputError
from driftmap.model.messages import Record
from driftmap.model.spans import Held
from driftmap.robot.inline import InlineRobot
from driftmap.robot.sqlite_disk import SqliteDisk
from tests.robot.toy import ToyEngine, body, drive


def live_once(folder, life):
    with closing(SqliteDisk(folder, 0)) as disk:
        robot = InlineRobot(0, life, disk, ToyEngine)
        assert robot.post(body(*drive(5 * life)), 0.0) == 5 * life - 1
        robot.poll(5.0)
        disk.archive.put(Held(Record(7, 0, life, life, 0, bytes(8)), 1, life))
        return disk.archive.secure([Difference(life, 0, 1, b"a")]) and disk.archive.sync()


@pytest.mark.parametrize("name", ["archive.sqlite", "notes.sqlite", "log.sqlite"])
@pytest.mark.parametrize("bit", [0x01, 0x80])
def test_a_damaged_schema_ends_in_no_traceback(tmp_path, name, bit):
    whole = tmp_path / "whole"
    assert live_once(whole, 1)
    data = (whole / name).read_bytes()
    for word in list(re.finditer(rb"[A-Za-z_]{4,}", data[:4096]))[:: 2 if "archive" in name else 1]:
        folder, at = shutil.copytree(whole, tmp_path / str(word.start())), word.start() + 1
        (folder / name).write_bytes(data[:at] + bytes([data[at] ^ bit]) + data[at + 1 :])
        with suppress(*[InputError] * name.startswith("log")):
            with suppress(DamagedArchiveError):  # The process then begins another life.
                live_once(folder, 2)
            assert live_once(folder, 3), word
