"""Days that release 0.3 ran keep their clocks in exports."""

import shutil

import msgspec
import numpy as np
import pytest

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import shifts_before
from tests.fleet.days import drive, record, work
from tests.fleet.support import driftmap

STARTS_S = 1.7e9 + 86_400 * np.arange(4)


def three_old_days(tmp_path, names, as_zero=False):
    """In those folders, as 0.3.0 left them; or `as_zero`, as 0.4.0 did if it ran the third."""
    days = [record(tmp_path / f"day{n}", {0: drive(n, start_s=at)}) for n, at in enumerate(STARTS_S.tolist())]
    for number, name in enumerate(names):
        work(tmp_path / name, days[number], tmp_path / names[number - 1] if number else None, engine="loopy")
    for summary in tmp_path.rglob("shifts.msgpack"):
        noted = msgspec.msgpack.decode(summary.read_bytes())
        clocks_s, _ = noted.pop("clocks_s"), noted.pop("edition", None)
        if as_zero and len(clocks_s) == 2:
            noted["clocks_s"] = [0.0, clocks_s[1]]
        summary.write_bytes(msgspec.msgpack.encode(noted))
    return days


def test_a_folder_that_holds_another_fleet_by_now_lends_no_clock(tmp_path):
    days = three_old_days(tmp_path, ["first", "fleet", "fleet"])
    shutil.rmtree(tmp_path / "first")
    work(tmp_path / "first", days[3], engine="loopy")
    assert shifts_before(RunFolder(tmp_path / "fleet")).clocks_s[0] == 0.0


@pytest.mark.parametrize("as_zero", [False, True])
@pytest.mark.parametrize("names", ["fleet fleet fleet", "first first fleet", "first fleet fleet"])
def test_clocks_that_were_not_noted_are_read_from_the_shelves(tmp_path, names, as_zero):
    fleet, days = tmp_path / "fleet", three_old_days(tmp_path, names.split(), as_zero)
    work(tmp_path / "next", days[3], fleet, engine="loopy")

    for folder, count in (fleet, 3), (tmp_path / "next", 4):
        assert driftmap("export", folder)[0] == 0
        stamps_s = np.loadtxt(folder / "export" / "0.tum")[::61, 0]
        assert stamps_s - STARTS_S[:count] == pytest.approx(np.zeros(count), abs=1e-4)
