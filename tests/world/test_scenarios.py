import json
import re

import numpy as np
import pytest

from driftmap.formats import open_source, scenario_names
from driftmap.model.errors import InputError


def opened(tmp_path, text):
    (tmp_path / "mine.toml").write_text(text, encoding="utf-8")
    return open_source(tmp_path / "mine.toml")


@pytest.mark.parametrize("name", scenario_names())
def test_a_built_in_scenario_is_saved_whole_and_read_back(name, tmp_path):
    shift = open_source(name, robots=4, seed=9)
    (tmp_path / "saved.json").write_bytes(shift.scenario_json())
    assert shift.name == name and shift.scenario.description
    assert open_source(tmp_path / "saved.json").scenario == shift.scenario


def test_a_file_extends_a_built_in_scenario_key_by_key(tmp_path):
    scenario = opened(tmp_path, '\ufeffextends = "demo"\r\n[radio]\r\nloss = 0.3\r\n').scenario
    assert (scenario.robots, scenario.radio.loss, scenario.radio.range_m) == (12, 0.3, 120)


def test_overrides_may_be_strings_from_a_command_line():
    settings = {"duration_s": "20", "radio.shared_channel": "true", "mine.origin": "[1e6, 2]"}
    shift = open_source("demo", overrides=settings)
    assert (shift.duration_s, shift.shared_channel, shift.scenario.mine.origin) == (20, True, (1e6, 2))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("[radio]\nlos = 0.1", "unknown key radio.los; did you mean radio.loss?"),
        ("[radio]\nloss = 5", "radio.loss: Expected `float` <= 1"),
        ("[noise]\nodometry_m = 0", "noise.odometry_m"),
        ("duration_s = nan", "duration_s"),
        ("duration_s = inf", "duration_s"),
        ('robots = "many"', "robots: Expected `int`"),
        ("radio = 3", "radio: Expected `object`"),
        ("[[partitions]]\nuntill_s = 3", "untill_s"),
        ("[[partitions]]\nrobots = [24]", "partitions[0].robots: there is no robot 24"),
        ("[[partitions]]\nfrom_s = 9\nuntil_s = 3", "partitions[0].until_s"),
        ("[mine]\nlevels = 2", "mine.levels"),
        ("[mine]\norigin = [1]", "mine.origin"),
        ('[mine]\ncentre_lines = "absent.geojson"', "mine.centre_lines"),
        ('extends = "dmeo"', "extends: 'dmeo' is not one of"),
        ("robots = 3\nrobots = 4", "line 2"),
    ],
)
def test_a_bad_scenario_gets_a_message_that_names_the_key(tmp_path, text, message):
    with pytest.raises(InputError, match=re.escape(message)):
        opened(tmp_path, text + "\n")


def drawn(tmp_path, *lines):
    features = [
        {"type": "Feature", "geometry": {"type": "LineString", "coordinates": line}} for line in lines
    ]
    (tmp_path / "lines.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return opened(
        tmp_path, 'robots = 6\nduration_s = 30\n[mine]\ncentre_lines = "lines.geojson"\n[[partitions]]\n'
    )


def test_a_users_centre_lines_join_where_one_ends_on_another(tmp_path):
    ring = [[200, 0], [260, 40], [260, -40], [200, 0]]
    shift = drawn(tmp_path, [[0, 0], [200, 0]], [[50, 0.4], [50, 80]], ring)
    assert shift.mine.lengths_m == pytest.approx([50, 150, 79.6, 224.2], abs=0.6)
    assert sorted(np.bincount(shift.mine.ends.ravel())) == [1, 1, 3, 3]
    assert shift.true_poses(0, [0])[0] == pytest.approx([0, -0.6, 0], abs=0.02)


def test_centre_lines_in_degrees_become_metres(tmp_path):
    shift = drawn(tmp_path, [[20.0, 60.0], [20.01, 60.0]], [[20.01, 60.0], [20.01, 60.01]])
    assert shift.mine.lengths_m == pytest.approx([558.0, 1114.1], abs=0.5)


def test_robots_in_workings_that_do_not_meet_are_never_linked(tmp_path):
    shift = drawn(tmp_path, [[0, 0], [200, 0]], [[0, 20], [200, 20]])
    side, events = shift.positions(0)[:, 1] > 10, list(shift.links())
    assert events and all(side[event.a] == side[event.b] for event in events)
