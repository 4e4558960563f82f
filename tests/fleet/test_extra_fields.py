"""Extra fields, and ids as a table writes them, survive every tool that reads measurements and posts them."""

import json
import pickle
import time

import msgspec
import pytest

import driftmap
from driftmap.formats import open_source
from driftmap.formats.recording import write_recording
from driftmap.robot.admission import same_measurement
from driftmap.view.caller import Entry
from tests.robot.toy import odometry, prior, sighting

ODD = [
    prior(camera="left", landmark="none"),
    sighting(1, 0, landmark=7.0, model=None, **{"exposure (ms)": [1.5, True], "from_": {"rig": 2**70}}),
    odometry(2, 0, 1),
]


def plain(measurements):
    return [{name: value for name, value in each.items() if value is not None} for each in measurements]


def recording(folder, lines):
    (folder / "robots").mkdir(parents=True)
    (folder / "robots" / "0.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    return folder


def stored(client, count):
    give_up_s = time.monotonic() + 60
    while client.post([]) < count - 1:
        assert time.monotonic() < give_up_s
        time.sleep(0.1)
    return json.loads(client.get("/v1/measurements"))


def test_a_recording_is_fed_with_its_extra_fields_and_the_client_reads_them_back(tmp_path):
    with driftmap.Fleet(recording(tmp_path / "day", ODD)) as fleet:
        client = fleet.robot(0)
        assert stored(client, 3) == plain(ODD)
        posted = [*ODD, sighting(3, 1, landmark=8.0, model=None, camera="right")]
        assert client.post(posted) == 3
        read = pickle.loads(pickle.dumps(list(client.measurements())))
        assert msgspec.to_builtins(read) == plain(posted) and read[3].camera == "right"
        assert client.post(read) == 3
        assert msgspec.json.decode(client.get("/v1/measurements"), type=list[Entry])[3].landmark == 8


def test_convert_keeps_them(tmp_path):
    write_recording(open_source(recording(tmp_path / "day", ODD)), tmp_path / "copy")
    lines = (tmp_path / "copy" / "robots" / "0.jsonl").read_text().splitlines()
    assert list(map(json.loads, lines)) == plain(ODD)


@pytest.mark.parametrize(
    ("one", "other", "same"), [(1, True, False), ([{"a": 0}], [{"a": False}], False), ([1], [1.0], True)]
)
def test_true_is_not_one(one, other, same):
    texts = (msgspec.Raw(msgspec.json.encode(prior(flag=flag))) for flag in (one, other))
    assert same_measurement(*texts) == same
