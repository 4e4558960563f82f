"""No extra field makes a robot refuse a recording's measurement."""

import json
import pickle
from functools import reduce

import msgspec
import pytest

from driftmap import Fleet
from driftmap.formats import open_source
from driftmap.formats.recording import write_recording
from driftmap.model.source import as_written
from driftmap.robot.admission import parse_batch
from tests.fleet.test_extra_fields import recording, stored
from tests.robot.toy import prior, sighting

DEEP = reduce(lambda inner, _: [inner], range(16), 0)


@pytest.mark.parametrize("scan", [[1.2345] * 2500, DEEP], ids=["large", "deep"])
def test_fields_that_a_robot_would_refuse_are_left_out_with_a_note(tmp_path, scan):
    lines = [prior(scan=[1.2345] * 2200), sighting(1, 0, scan=scan), sighting(2, 0, scan=DEEP[0])]
    source = open_source(recording(tmp_path / "day", lines))
    _, texts = parse_batch(msgspec.json.encode(list(as_written(source, 0))))
    assert [json.loads(bytes(text)) for text in texts] == [lines[0], sighting(1, 0), lines[2]]
    (note,) = source.notes
    assert "0.jsonl, line 2: its extra fields are left out" in note


def test_a_field_with_a_quote_in_its_name_is_fed_too(tmp_path):
    odd = {'wheel 12"': True, "c:\\logs": [1], "a\tb": {"c": 2}, "escaped_fields": 3, "camera": "left"}
    lines = [prior(**odd), sighting(1, 0, escaped_fields={"seq": 7})]
    write_recording(open_source(recording(tmp_path / "day", lines)), tmp_path / "copy")
    with Fleet(tmp_path / "copy") as fleet:
        assert stored(client := fleet.robot(0), 2) == lines
        assert client.post(pickle.loads(pickle.dumps(list(client.measurements())))) == 1
