"""Exports after further shifts whose inputs are data sets."""

import csv
import json

import pytest

from tests.fleet.days import drive, record, work
from tests.fleet.support import driftmap, read_json


def graph(path, first, bias, tags=((9000, 0), (9001, 4))):
    """A drive past tags, each a key and an x, with a fix of its position on the way."""
    lines = [
        f"EDGE_PRIOR_SE2 {first} 0 0 0 1e4 0 0 1e4 0 1e4",
        f"EDGE_PRIOR_SE2_XY {first + 5} {5 + bias} 0 100 0 100",
    ]
    for k in range(10):
        wobble = bias * (k + 1) / 10
        lines.append(f"EDGE_SE2 {first + k} {first + k + 1} {1 + wobble} 0 0 1e4 0 0 1e4 0 1e4")
        lines += [f"EDGE_SE2_XY {first + k} {key} {x - k + wobble} 2 400 0 400" for key, x in tags]
    path.write_text("\n".join(lines) + "\n")
    return path


def test_an_export_after_a_further_shift_has_the_data_sets_ids_and_no_made_up_tags(tmp_path):
    fleet = tmp_path / "fleet"
    work(fleet, graph(tmp_path / "first.g2o", 1000, 0.001), robots=1)
    work(fleet, graph(tmp_path / "second.g2o", 5000, -0.002), fleet, robots=1)
    driftmap("export", fleet)
    rows = csv.DictReader((fleet / "export" / "landmarks.csv").read_text().splitlines())
    assert [row["id"] for row in rows] == ["9000", "9001"]
    lines = (fleet / "export" / "map.g2o").read_text().splitlines()
    vertices = {int(words[1]): float(words[2]) for words in map(str.split, lines) if words[0] != "#"}
    assert vertices == pytest.approx({5000 + k: k for k in range(11)} | {9000: 0, 9001: 4}, abs=0.05)


def test_a_path_is_one_line_though_each_poses_prior_comes_before_its_step(tmp_path):
    log = []
    for item in drive(1, steps=20):
        if item["kind"] == "odometry":
            log.append(log[0] | {"t": item["t"], "pose": item["to"], "value": [item["to"] / 10, 0.0, 0.0]})
        log.append(item)
    work(tmp_path / "fleet", record(tmp_path / "day", {0: log}))
    assert driftmap("export", tmp_path / "fleet")[0] == 0
    lines = read_json(tmp_path / "fleet" / "export" / "paths.geojson")["features"]
    assert [len(line["geometry"]["coordinates"]) for line in lines] == [21]


def test_tags_that_are_numbered_by_rank_keep_their_ids_from_day_to_day(tmp_path):
    fleet = tmp_path / "fleet"
    work(fleet, graph(tmp_path / "first.g2o", 0, 0.001, [(-3, 8), (-2, 4), (-1, 0)]), robots=1)
    work(fleet, graph(tmp_path / "second.g2o", 0, -0.002, [(-9, 12), (-1, 0)]), fleet, robots=1)
    work(fleet, graph(tmp_path / "third.g2o", 0, 0.003, [(-9, 12), (-3, 8)]), fleet, robots=1)
    driftmap("export", fleet)
    rows = list(csv.DictReader((fleet / "export" / "landmarks.csv").read_text().splitlines()))
    places = {int(row["id"]): float(row["x"]) for row in rows if row["disputed"] == "false"}
    assert len(rows) == 4 and places == pytest.approx({-1: 0, -2: 4, -3: 8, -9: 12}, abs=0.05)


def test_a_data_set_that_an_older_release_read_otherwise_is_exported_whole(tmp_path):
    fleet = tmp_path / "fleet"
    work(fleet, graph(tmp_path / "day.g2o", 0, 0.001), robots=2)
    manifest = read_json(fleet / "run.json")
    manifest["driftmap"], manifest["plan"]["robots"] = "0.1.0", 1
    (fleet / "run.json").write_text(json.dumps(manifest))
    _, output = driftmap("export", fleet)
    assert "release 0.1.0 made other measurements" in output and "in no answer" not in output
    assert sum(len(path.read_text().splitlines()) for path in (fleet / "export").glob("*.tum")) == 11
