import json
import re

import pytest
from typer.testing import CliRunner

from driftmap.cli import app
from driftmap.formats import open_source, write_recording
from driftmap.model.errors import InputError
from driftmap.model.measurements import Start
from driftmap.robot.admission import decode_measurements, parse_batch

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
    again = CliRunner().invoke(app, ["convert", command[-1], "--seed", "4", "--out", str(tmp_path / "again")])
    assert "--seed is unused" in again.output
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
        (
            "truth.json",
            '{"landmarks":\n{"7":[NaN,1]}}',
            "line 2: JSON is malformed: invalid character, at 'NaN,1",
        ),
        ("truth.json", "", "truth.json: it is empty"),
        ("robots/1.jsonl", f"[{START.strip()}]", "1.jsonl, line 1: this is a JSON array"),
        ("truth.json", '{"landmarks":{"7":[1]}}', "need 2 and 3 numbers"),
    ],
)
def test_a_bad_recording_is_refused_before_anything_starts(write, tmp_path, name, text, message):
    write("robots/0.jsonl", START)
    write(name, text)
    with pytest.raises(InputError, match=re.escape(message)):
        open_source(tmp_path)


def test_a_name_that_is_nothing_lists_the_scenarios():
    with pytest.raises(InputError, match="dmeo is no file, folder or scenario; try one of chaos, deep"):
        open_source("dmeo")


def test_a_drawing_is_told_where_it_belongs(tmp_path):
    (drawing := tmp_path / "mine.geojson").write_text("{}")
    with pytest.raises(InputError, match=r"is a drawing; .* mine\.centre_lines"):
        open_source(drawing)


def path_of(times_s, poses=None):
    """A start, then a step at each further time."""
    poses = poses or range(len(times_s))
    lines = [{"seq": 0, "t": times_s[0], "kind": "start", "pose": 0}]
    for t, pose in zip(times_s[1:], poses[1:], strict=True):
        step = {"kind": "odometry", "from": pose - 1, "to": pose, "value": [1, 0, 0], "sigma": [0.1] * 3}
        lines.append({"seq": len(lines), "t": t, **step})
    return "".join(json.dumps(line) + "\n" for line in lines)


def test_a_recording_on_a_wall_clock_starts_at_its_first_measurement(write, tmp_path):
    write("in/robots/0.jsonl", path_of([1.8e9 + 1, 1.8e9 + 3.1]))
    write("in/robots/1.jsonl", path_of([1.8e9 + 0.5, 1.8e9 + 1]))
    write("in/links.jsonl", '{"t":0,"a":0,"b":1,"up":true}\n{"t":1800000002,"a":0,"b":1,"up":false}')
    write("in/faults.jsonl", '{"t":1800000001,"robot":0,"do":"pause"}')
    write_recording(open_source(tmp_path / "in"), tmp_path / "out")
    for recording in (open_source(tmp_path / "in"), open_source(tmp_path / "out")):
        assert (recording.start_s, recording.duration_s) == (1.8e9 + 0.5, pytest.approx(2.6))
        assert [m.t for m in recording.measurements(0)] == [0.5, 2.6]
        assert [event.t for event in (*recording.links(), *recording.faults())] == [0, 1.5, 0.5]


@pytest.mark.parametrize(
    ("name", "text", "message"),
    [
        ("robots/1.jsonl", path_of([0, 1, 1.8e9]), "1.jsonl, line 3: t goes from 1 to 1800000000"),
        ("robots/1.jsonl", path_of([1.8e9, 1.8e9 + 1, 2]), "1.jsonl, line 3: t goes from 1800000001 to 2"),
        ("robots/1.jsonl", path_of([1.8e9]), "1.jsonl, line 1: t is 1800000000, and 0.jsonl starts at 0"),
        ("faults.jsonl", '{"t":1.8e9,"robot":0,"do":"kill"}', "faults.jsonl, line 1: t is 1800000000"),
        (
            "robots/1.jsonl",
            path_of(range(8), [0, 1, 2, 3, 4, 1, 2, 3]),
            "1.jsonl, line 6: robot 1's odometry goes back to pose 0 after pose 4",
        ),
    ],
)
def test_a_clock_that_is_set_or_a_path_that_restarts_is_refused(write, tmp_path, name, text, message):
    write("robots/0.jsonl", START)
    write(name, text)
    with pytest.raises(InputError, match=re.escape(message)):
        open_source(tmp_path)


@pytest.mark.parametrize(
    ("text", "robots", "note"),
    [
        (path_of([0, 5, 6, 2, 3]), None, "0.jsonl, line 4: the clock steps back"),
        (path_of([0, 5, 3605]), None, "0.jsonl, line 3: t goes from 5 to 3605"),
        (path_of(range(7), [0, 1, 2, 1, 3, 2, 4]), None, "line 4 and 1 more: odometry joins two old poses"),
        (path_of([0, 1]), 3, "--robots is unused"),
    ],
)
def test_what_is_odd_but_usable_gets_a_note(write, tmp_path, text, robots, note):
    write("robots/0.jsonl", text)
    (told,) = open_source(tmp_path, robots=robots).notes
    assert note in told


def test_a_recording_that_went_through_a_table_reads_the_same(write, streams, tmp_path):
    write_recording(open_source("demo", robots=2, overrides={"duration_s": 3}), tmp_path / "clean")
    blank = dict.fromkeys(["from", "to", "pose", "landmark", "model", "information", "trusted", "loss"])
    for file in (tmp_path / "clean").rglob("*.jsonl"):
        rows = [blank | json.loads(line, parse_int=float) for line in file.read_text().splitlines()]
        write(f"table/{file.relative_to(tmp_path / 'clean')}", "\n".join(map(json.dumps, rows)))
    assert streams(tmp_path / "table") == streams(tmp_path / "clean")
    assert list(open_source(tmp_path / "table").links()) == list(open_source(tmp_path / "clean").links())


def test_a_robot_takes_whole_numbers_with_a_point_while_they_are_exact():
    def body(pose):
        return b'[{"seq":0.0,"t":0,"kind":"start","pose":%s}]' % pose

    for pose, expected in {b"7.0": 7, b"1e3": 1000, b"9007199254740992.0": 2**53}.items():
        measurements, _ = parse_batch(body(pose))
        assert measurements == decode_measurements(body(pose)) == [Start(seq=0, t=0, pose=expected)]
        assert type(measurements[0].pose) is int
    for pose in (b"7.5", b"-1.0", b"9007199254740993.0", b'"7"', b"1e19"):
        with pytest.raises(InputError, match="pose"):
            parse_batch(body(pose))
