import re

import pytest
from typer.testing import CliRunner

from driftmap.cli import app
from driftmap.formats import open_source, write_recording
from driftmap.model.errors import InputError

START = '{"seq":0,"t":0,"kind":"start","pose":0}\n'


@pytest.mark.parametrize("compress", [False, True])
def test_a_saved_scenario_reads_back_the_same(tmp_path, compress):
    settings = {"duration_s": 10, "faults.every_s": 2, "faults.down_s": 1, "outliers.misread_tags": 0.1}
    shift = open_source("demo", robots=3, overrides=settings)
    write_recording(shift, tmp_path, compress=compress)
    recording = open_source(tmp_path)
    assert (recording.robots, recording.duration_s, recording.notes) == (shift.robots, 10, [])
    assert list(recording.measurements(2, 123)) == list(shift.measurements(2, 123))
    assert list(recording.links()) == list(shift.links())
    assert recording.faults() == shift.faults() != []
    assert recording.truth([1]) == shift.truth([1])


def test_convert_saves_a_data_set_and_never_over_another_recording(write, streams, tmp_path):
    path = write("a.g2o", "EDGE_SE2 0 1 1 0 0 4 1 0 4 0 9\nEDGE_SE2 1 2 1 0 0 4 1 0 4 0 9\n")
    command = ["convert", str(path), "--robots", "2", "--out", str(tmp_path / "out")]
    assert CliRunner().invoke(app, command).exit_code == 0
    assert streams(tmp_path / "out") == streams(path, robots=2)
    assert open_source(tmp_path / "out").links() is None
    assert "not empty" in str(CliRunner().invoke(app, command).exception)


def test_links_out_of_order_are_sorted_and_a_misspelt_field_is_reported(write, tmp_path):
    write("robots/3.jsonl", START)
    write("robots/10.jsonl.gz", "\ufeff\r\n" + START)
    write("links.jsonl", '{"t":7,"a":3,"b":10,"up":false}\n{"t":2,"a":3,"b":10,"up":true,"los":0.5}\n')
    recording = open_source(tmp_path)
    assert (recording.robots, recording.duration_s) == ([3, 10], 7)
    assert [event.t for event in recording.links()] == [2, 7]
    assert "line 2: the field 'los' is unknown" in recording.notes[0]


@pytest.mark.parametrize(
    ("name", "text", "message"),
    [
        ("robots/1.jsonl", START * 2, "1.jsonl, line 2: seq is 0 where 1 comes next"),
        ("robots/1.jsonl", START + '\n{"seq":1,', "1.jsonl, line 3"),
        ("robots/0.jsonl.gz", START, "both there"),
        ("robots/rover.jsonl", START, "named after its id"),
        ("links.jsonl", '{"t":0,"a":0,"b":9,"up":true}', "links.jsonl, line 1: robot 9 has no file"),
        ("links.jsonl", '{"t":0,"a":0,"b":0,"up":true,"loss":5}', "must be a fraction"),
        ("faults.jsonl", '{"t":0,"robot":0,"do":"melt"}', "faults.jsonl, line 1: Invalid enum value 'melt'"),
        ("truth.json", '{"landmarks":\n{"7":[NaN,1]}}', "truth.json, line 2"),
        ("truth.json", '{"landmarks":{"7":[1]}}', "need 2 and 3 numbers"),
    ],
)
def test_a_bad_recording_is_refused_before_anything_starts(write, tmp_path, name, text, message):
    write("robots/0.jsonl", START)
    write(name, text)
    with pytest.raises(InputError, match=re.escape(message)):
        open_source(tmp_path)


def test_a_name_that_is_nothing_lists_the_scenarios():
    with pytest.raises(InputError, match="dmeo is no file, folder or scenario; try one of chaos, demo"):
        open_source("dmeo")
