"""A folder of release 0.5.0 whose input is read otherwise today."""

import json

import pytest

from driftmap import InputError, launch
from driftmap.audit.auditor import Limits
from driftmap.cli.display import Display
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.inputs import _compared_of, has_fed
from driftmap.fleet.folders.manifest import kept_source
from driftmap.formats import open_source
from tests.fleet.days import work
from tests.formats.bag_writer import Drive, write_bag


def worked_by_0_5(out, day, **default_then):
    work(out, day, overrides=default_then)
    run = json.loads((out / "run.json").read_text())
    run["plan"]["overrides"] = {}
    (out / "run.json").write_text(json.dumps(run | {"driftmap": "0.5.0"}))
    return RunFolder(out)


def test_sessions_that_each_start_at_the_origin_are_read_as_they_were_fed(tmp_path):
    firsts, weights = (0, 1000, 2000), "10000 0 0 10000 0 250000"
    lines = [f"VERTEX_SE2 {first + n} {n} 0 0" for first in firsts for n in range(30)]
    lines += [f"EDGE_SE2 {first + n} {first + n + 1} 1 0 0 {weights}" for first in firsts for n in range(29)]
    lines += [f"EDGE_SE2 {ends} 1 0.5 0.1 {weights}" for ends in ("20 1000", "2010 1010")]
    (day := tmp_path / "day.g2o").write_text("\n".join(lines))
    folder = worked_by_0_5(tmp_path / "out", day, lone_edges="forward")
    assert has_fed(kept_source(folder), folder)


def test_answers_are_not_judged_by_other_noise_than_they_were_fed(tmp_path):
    day = write_bag(tmp_path / "day", Drive(0).messages())
    folder = worked_by_0_5(tmp_path / "out", day, sigma_m="0.042")
    with pytest.raises(InputError, match=r"audit it with release 0\.5\.0"):
        launch.audit_again(folder.path, "", Limits(), Display())


def test_a_scenario_that_lacks_a_newer_setting_is_not_generated_again_in_full():
    shift = open_source("demo", robots=2)
    older = json.loads(shift.scenario_json())
    del older["tags"]["model"]
    assert _compared_of(shift, json.dumps(older).encode()) is not None
