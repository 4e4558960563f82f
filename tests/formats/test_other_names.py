"""Files whose names `gzip *` or an editor has added to."""

import gzip
import json

import pytest

from driftmap.formats import open_source
from tests.fleet.days import drive, record


def test_centre_lines_may_be_gzipped(tmp_path):
    line = {"type": "LineString", "coordinates": [[500, 0], [700, 0]]}
    (tmp_path / "lines.geojson.gz").write_bytes(gzip.compress(json.dumps(line).encode()))
    (tmp_path / "mine.toml").write_text('robots = 1\nmine.centre_lines = "lines.geojson.gz"\n')
    assert len(open_source(tmp_path / "mine.toml").centre_lines()) == 1


def test_a_data_sets_truth_may_be_gzipped(tmp_path):
    (tmp_path / "line.g2o.gz").write_bytes(gzip.compress(b"EDGE_SE2 0 1 1 0 0 1 0 0 1 0 1\n"))
    (tmp_path / "line_nodes_groundTruth.dat.gz").write_bytes(gzip.compress(b"0 0 0\n1 0 0\n"))
    assert len(open_source(tmp_path / "line.g2o.gz", robots=1).truth().poses[0]) == 2


@pytest.mark.parametrize("name", ["robots/1.jsonl.txt", "links.jsonl.txt"])
def test_a_file_that_a_recording_ignores_is_noted(tmp_path, name):
    (record(tmp_path, {0: drive(1)}) / name).touch()
    (note,) = open_source(tmp_path).notes
    assert name in note and "ignored" in note
