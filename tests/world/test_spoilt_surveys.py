"""A survey's blunder belongs to its tag, and outlasts a blast."""

import json

from driftmap.formats import open_source
from driftmap.model.measurements import Survey

SCENARIO = """
robots = 4
duration_s = 100
mine = {seed = 0, centre_lines = "tunnels.geojson"}
outliers = {wrong_surveys = 1}
control = {survey_spacing_m = 20}
rates = {speed_m_s = 3, poses_per_s = 2, closures_per_min = 0}
"""


def surveys(folder, length_m):
    line = {"type": "LineString", "coordinates": [[0, 0], [length_m, 0]]}
    drawing = {"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": line}]}
    (folder / "tunnels.geojson").write_text(json.dumps(drawing))
    (folder / "mine.toml").write_text(SCENARIO)
    day = open_source(str(folder / "mine.toml"))
    return {m.landmark: m.value for r in day.robots for m in day.measurements(r) if isinstance(m, Survey)}


def test_a_longer_tunnel_changes_no_old_survey(tmp_path):
    old, new = surveys(tmp_path, 300), surveys(tmp_path, 360)
    assert all(old[tag] == new[tag] for tag in old.keys() & new.keys()), "surveys have changed"
