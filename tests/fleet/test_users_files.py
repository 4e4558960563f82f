"""A user's files outlast `--overwrite` and a resume, under whatever name they lie in the folder."""

import contextlib
import shutil

import pytest

from driftmap import InputError
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.claim import Claim
from driftmap.fleet.local.receipts import Receipts
from driftmap.fleet.plan import Plan
from driftmap.history import launch
from driftmap.history.record import Fault, Recorder, Setup
from tests.fleet.days import begin, drive, record, stored, work


def put(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("mine")
    return path


def overwrite(folder, day):
    with contextlib.ExitStack() as stack:
        Claim(RunFolder(folder), Plan(input=str(day), settle_s=1.0), 0, True, None, stack).commit()


@pytest.fixture
def fleet(tmp_path):
    """After two shifts."""
    work(tmp_path / "fleet", record(tmp_path / "one", {0: drive(1)}))
    work(tmp_path / "fleet", record(tmp_path / "two", {0: drive(2)}), tmp_path / "fleet")
    return tmp_path / "fleet"


@pytest.mark.parametrize(
    "name",
    [
        *("receipts", "receipts/fuel.pdf", "receipts/2026", "receipts/2026/1", "shifts/2026-01/rota.csv"),
        *("logs/ventilation.log", "answers/faq.json", "poses/surveyed.json", "samples/ore.csv"),
    ],
)
def test_overwrite_leaves_them_alone(fleet, tmp_path, name):
    file = put(fleet / name)
    for _ in range(2):
        overwrite(fleet, tmp_path / "one")
    assert file.read_text() == "mine"
    assert not (fleet / "robots").exists() and not (fleet / "shifts" / "1").exists()


def test_a_runs_own_receipts_go(fleet, tmp_path):
    receipts, file = Receipts(fleet / "receipts"), put(fleet / "receipts" / "fuel.pdf")
    receipts.keep(0, 41)
    assert receipts.open() == {0: 41}
    overwrite(fleet, tmp_path / "one")
    assert list(file.parent.iterdir()) == [file]


@pytest.mark.parametrize(
    "name", ["robots/0.backup/log.sqlite", "input/three/robots/0.jsonl", "earlier/notes", "map.g2o"]
)
def test_overwrite_stops_at_one_that_is_in_its_way(fleet, tmp_path, name):
    file = put(fleet / name)
    with pytest.raises(InputError, match="is no part of the run"):
        overwrite(fleet, tmp_path / "one")
    assert file.exists() and stored(fleet, 0)


def test_a_resume_leaves_them_alone(tmp_path):
    fleet, today, log = tmp_path / "fleet", tmp_path / "today", drive(1)
    work(fleet, record(today, {0: log[:90]}), settle_s=None, finished=False)
    files = put(fleet / "input" / "notes"), put(fleet / "samples" / "ore.csv")
    assert begin(fleet, record(today, {0: log}), settle_s=None).resumes
    assert all(file.exists() for file in files)
    assert len((fleet / "input/today/robots/0.jsonl").read_text().splitlines()) == len(log)


@pytest.mark.parametrize("change", ["cut", "cut after a kill", "edited"])
def test_the_copy_of_what_a_lost_disk_was_fed_stays(tmp_path, change):
    fleet, today, log = tmp_path / "fleet", tmp_path / "today", drive(1)
    work(fleet, record(today, {0: log}), settle_s=None, finished=False)
    copy = fleet / "input/today/robots/0.jsonl"
    before = copy.read_text()
    shutil.rmtree(fleet / "robots" / "0")
    if change == "cut after a kill":
        RunFolder(fleet).ledger.unlink()
    changed = [*log[:50], log[50] | {"landmark": 99}, *log[51:]] if change == "edited" else log[:90]
    assert begin(fleet, record(today, {0: changed}), settle_s=None).resumes
    assert copy.read_text() == before


@pytest.mark.parametrize(
    "name", ["backups/1/log.sqlite", "fleet", "radio/robots/0.jsonl", "answers/faq", None]
)
def test_a_check_overwrites_only_its_own(tmp_path, name):
    (out := tmp_path / "check").mkdir()
    with Recorder(out, Setup(plan=Plan(), fault_every_s=1.0)) as recorder:
        recorder.keep(0, b"{}")
        recorder.add(Fault(robot=0, do="back_up", asked_s=0.0, answered_s=0.0, done="", error=""))
    put(out / "backups" / "0" / "log.sqlite")
    day = record(tmp_path / "day", {0: drive(1)})
    if name is None:
        launch.write_links(Plan(input="demo").open(), out / "radio")
        work(out / "fleet", out / "radio")
        launch._claim(out, True)
        assert not any(out.iterdir())
        return
    work(out / "fleet", day) if name == "fleet" else put(out / name)
    with pytest.raises(InputError, match="is no part of the check"):
        launch._claim(out, True)
    assert (out / name).exists()
