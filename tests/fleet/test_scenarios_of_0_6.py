"""A stored scenario that lacks today's settings is made as its release made it."""

import json

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import kept_source
from tests.fleet.days import work


def test_a_fleet_keeps_its_routes_and_its_vast_drawing(tmp_path):
    (drawing := tmp_path / "mine.geojson").write_text('{"type":"LineString","coordinates":[[0,0],[6000,0]]}')
    settings = {"mine.centre_lines": str(drawing), "duration_s": "20", "rates.closures_per_min": "2000"}
    as_then = settings | {"mine.units": "m", "rates.in_pairs": "false"}
    fed = work(out := tmp_path / "out", "demo", robots=2, overrides=as_then)
    folder = RunFolder(out)
    scenario = json.loads((folder.input / "scenario.json").read_text())
    del scenario["mine"]["units"], scenario["rates"]["in_pairs"]
    (folder.input / "scenario.json").write_text(json.dumps(scenario))
    folder.manifest.write_text(json.dumps(json.loads(folder.manifest.read_text()) | {"driftmap": "0.6.0"}))

    assert list(kept_source(folder).measurements(1)) == list(fed.measurements(1))
