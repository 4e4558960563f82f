"""A drawn mine may grow between shifts, and the fleet's tags stay where they are."""

import json

import numpy as np
import pytest
from scipy.spatial import KDTree

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import kept_source
from driftmap.model.measurements import Survey
from tests.fleet.days import as_0_4_left_it, begin, stored, work

MINE = [[[500, 0], [600, 0]], [[600, 0], [700, 10]], [[600, 0], [600, 90]]]


def drawn(tmp_path, lines):
    (tmp_path / "lines.geojson").write_text(json.dumps({"type": "MultiLineString", "coordinates": lines}))
    (day := tmp_path / "mine.toml").write_text(
        'robots = 2\nduration_s = 5\nmine.centre_lines = "lines.geojson"\n'
    )
    return day


@pytest.mark.parametrize("is_old", [False, True])
def test_the_next_shift_keeps_every_tag_after_any_edit_and_tags_the_new_tunnel(tmp_path, is_old):
    fleet, old_way = tmp_path / "fleet", {"tags.along": "tunnels"} if is_old else {}
    before = work(fleet, drawn(tmp_path, MINE), overrides=old_way).truth([]).landmarks
    if is_old:
        as_0_4_left_it(fleet)
    assert work(fleet, drawn(tmp_path, MINE), fleet).today.truth([]).landmarks == before
    grown = [MINE[0], [[550, -80], [550, 0]], [[600, 170], [600, 0]], MINE[1]]
    after = work(fleet, drawn(tmp_path, grown), fleet).today.truth([]).landmarks
    assert {tag: after[tag] for tag in before} == before
    assert len(after) - len(before) == pytest.approx(160 / 8, abs=3)
    assert KDTree(places := np.array([*after.values()])).query(places, 2)[0][:, 1].min() > 1
    assert work(fleet, drawn(tmp_path, grown), fleet).today.truth([]).landmarks == after
    log = stored(fleet, 0)
    assert list(kept_source(RunFolder(fleet)).measurements(0)) == log
    assert len({tuple(m.value) for m in log if isinstance(m, Survey) and m.landmark == 0}) == 1 + is_old


def test_a_shift_that_an_earlier_release_began_goes_on_among_its_own_tags(tmp_path):
    fleet, day, unfinished = tmp_path / "fleet", drawn(tmp_path, MINE), {"settle_s": None}
    whole = work(
        fleet, day, most={0: 99, 1: 99}, finished=False, overrides={"tags.along": "tunnels"}, **unfinished
    )
    as_0_4_left_it(fleet)
    claim = begin(fleet, day, **unfinished)
    assert claim.resumes and list(claim.source.measurements(0)) == list(whole.measurements(0))


def test_a_shift_that_began_when_headings_were_the_default_goes_on_among_its_own_tags(tmp_path):
    fleet, day = tmp_path / "fleet", drawn(tmp_path, [[[500, 0], [510, 0]], [[510, 0], [560, 40]]])
    whole = work(
        fleet, day, most={0: 99, 1: 99}, finished=False, overrides={"tags.along": "headings"}, settle_s=None
    )
    run = json.loads((fleet / "run.json").read_text())
    del run["plan"]["overrides"]["tags.along"]
    (fleet / "run.json").write_text(json.dumps(run | {"driftmap": "0.5.0"}))
    claim = begin(fleet, day, settle_s=None)
    assert claim.resumes and list(claim.source.measurements(0)) == list(whole.measurements(0))
