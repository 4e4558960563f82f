"""Days that release 0.3 ran keep their clocks in exports."""

import msgspec
import numpy as np
import pytest

from tests.fleet.days import drive, record, work
from tests.fleet.support import driftmap

STARTS_S = 1.7e9 + 86_400 * np.arange(4)


def test_clocks_that_were_not_noted_are_read_from_the_shelves(tmp_path):
    fleet = tmp_path / "fleet"
    days = [record(tmp_path / f"day{n}", {0: drive(n, start_s=at)}) for n, at in enumerate(STARTS_S.tolist())]
    for number, day in enumerate(days[:3]):
        work(fleet, day, fleet if number else None, engine="loopy")
    for summary in fleet.rglob("shifts.msgpack"):
        noted = msgspec.msgpack.decode(summary.read_bytes())
        del noted["clocks_s"]
        summary.write_bytes(msgspec.msgpack.encode(noted))
    work(tmp_path / "next", days[3], fleet, engine="loopy")

    for folder, count in (fleet, 3), (tmp_path / "next", 4):
        assert driftmap("export", folder)[0] == 0
        stamps_s = np.loadtxt(folder / "export" / "0.tum")[::61, 0]
        assert stamps_s - STARTS_S[:count] == pytest.approx(np.zeros(count), abs=1e-4)
