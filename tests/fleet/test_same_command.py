"""The command that began a shift is given again, on an input or a folder that may have changed."""

import json
import shutil

import pytest

from driftmap import Fleet, FleetError, InputError
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders import inputs
from driftmap.fleet.folders.manifest import Manifest
from tests.fleet.days import begin, drive, record, stored, work


@pytest.mark.parametrize("edit", [{"sigma": [0.02] * 2}, {"landmark": 99}, {"trusted": True}, {"pose": 1}])
@pytest.mark.parametrize("is_further", [False, True])
def test_no_fleet_resumes_on_an_edited_recording(tmp_path, edit, is_further):
    fleet, today, log = tmp_path / "fleet", tmp_path / "today", drive(1)
    if after := fleet if is_further else None:
        work(fleet, record(tmp_path / "first", {0: drive(2)}))
    work(fleet, record(today, {0: log}), after, settle_s=None, finished=False)
    log[50]["t"] += 1e-7  # As another release may round it.
    assert begin(fleet, record(today, {0: log}), after, settle_s=None).resumes
    log[50] |= edit
    with pytest.raises(InputError, match=r"other measurements|would count twice"):
        begin(fleet, record(today, {0: log}), after, settle_s=None)


def test_a_malformed_day_is_refused_and_one_that_has_gone_is_resumed(tmp_path):
    fleet, today = tmp_path / "fleet", tmp_path / "today"
    work(fleet, record(tmp_path / "first", {0: drive(1)}))
    work(fleet, record(today, {0: drive(2)}), fleet, settle_s=None, finished=False)
    file = record(today, {0: drive(3)}) / "robots" / "0.jsonl"
    file.write_bytes(file.read_bytes()[:-20])
    with pytest.raises(InputError, match="line 181"):
        begin(fleet, today, fleet, settle_s=None)
    shutil.rmtree(today)
    assert begin(fleet, today, fleet, settle_s=None).resumes


def test_a_drawing_that_lies_elsewhere_is_another_mine_and_a_moved_tag_is_not(tmp_path):
    def drawn(end_m, moved, north_m=0):
        lines = [[[500, north_m], [650, 0]], [[650, 0], [650, end_m]]]
        features = [{"type": "Feature", "geometry": {"type": "LineString", "coordinates": c}} for c in lines]
        (tmp_path / "lines.geojson").write_text(
            json.dumps({"type": "FeatureCollection", "features": features})
        )
        (day := tmp_path / "mine.toml").write_text(
            f'robots = 2\nduration_s = 5\nmine.centre_lines = "lines.geojson"\ntags.moved = {moved}\n'
        )
        return day

    fleet = tmp_path / "fleet"
    work(fleet, drawn(-50, 1))
    work(fleet, drawn(-50, 1), fleet)
    work(fleet, drawn(-50, 0), fleet)
    with pytest.raises(InputError, match="tags are elsewhere"):
        begin(fleet, drawn(-50, 0, north_m=90), fleet)


def test_an_empty_disk_is_fed_from_the_input_as_it_was_corrected(tmp_path):
    fleet, today, log = tmp_path / "fleet", tmp_path / "today", drive(1)
    glitched = [*log[:50], log[50] | {"value": [1e12, 0.0]}, *log[51:]]
    work(fleet, record(today, {0: glitched}), most={0: 50}, settle_s=None, finished=False)
    work(fleet, record(today, {0: log}), settle_s=None, finished=False)
    before = stored(fleet, 0)
    shutil.rmtree(fleet / "robots" / "0")
    work(fleet, record(tmp_path / "second", {0: drive(2)}), fleet)
    assert stored(fleet, 0)[: len(log)] == before


@pytest.mark.parametrize("days", [2, 3])
def test_an_input_that_was_too_large_to_copy_may_be_refilled(tmp_path, monkeypatch, days):
    monkeypatch.setattr(inputs, "MAX_COPY_BYTES", 0)
    fleet, today = tmp_path / "fleet", tmp_path / "today"
    for day in range(days):
        record(today, {0: drive(day, start_s=1e9 + 86_400 * day)})
        source = work(fleet, today, fleet if day else None, settle_s=None, finished=False)
    stamps = [source.time_of(0, each) for each in stored(fleet, 0) if hasattr(each, "value")]
    assert stamps[::181] == [1e9 + 86_400 * day for day in range(days)]


def test_a_fleet_whose_robot_refuses_the_input_is_not_called_settled(tmp_path):
    (log := drive(1))[50]["sigma"] = [0.0, 0.0]
    with (
        Fleet(record(tmp_path / "day", {0: log}), speed=3) as fleet,
        pytest.raises(FleetError, match="sigma"),
    ):
        fleet.wait_until_settled()


def test_a_recording_that_was_cut_short_does_not_replace_the_whole_copy(tmp_path):
    fleet, today, log = tmp_path / "fleet", tmp_path / "today", drive(1)
    work(fleet, record(today, {0: log}), settle_s=None, finished=False)
    assert begin(fleet, record(today, {0: log[:90]}), settle_s=None).resumes
    assert len((fleet / "input/today/robots/0.jsonl").read_text().splitlines()) == len(log)


def test_the_same_scan_from_a_dock_is_no_repeat(tmp_path):
    seen = {"t": 0.0, "kind": "sighting", "pose": 0, "model": "position", "sigma": [0.01] * 2}
    scan = [seen | {"landmark": 50 + n, "value": [n + 1.0, -2.0]} for n in range(6)]
    for seed in 1, 2:
        prior, *rest = drive(seed)
        day = record(tmp_path / str(seed), {0: [prior, *scan, *rest]})
        work(fleet := tmp_path / "fleet", day, fleet if seed == 2 else None)
    assert len(stored(fleet, 0)) > 2 * len(rest)


def test_a_shift_that_was_stopped_in_its_audit_goes_on(tmp_path):
    fleet, today = tmp_path / "fleet", record(tmp_path / "today", {0: drive(2)})
    work(fleet, record(tmp_path / "first", {0: drive(1)}))
    work(fleet, today, fleet)
    RunFolder(fleet).records.touch()
    Manifest(RunFolder(fleet)).note_finish(in_audit=True)
    claim = begin(fleet, today, fleet)
    assert claim.resumes and not claim.manifest.finished
    claim.manifest.note_finish()  # Its report may since have been moved away.
    with pytest.raises(InputError, match="would count twice"):
        begin(fleet, today, fleet)
