"""Neither `add` nor a resumption gives a robot an id, or measurements, that are another's."""

import pytest

from driftmap import Fleet
from driftmap.model.errors import InputError
from tests.fleet.days import begin, drive, record, work


def closure(peer, **more):
    ends = {"pose": 0, "peer": peer, "peer_pose": 0}
    return {"t": 1.0, "kind": "closure", **ends, "value": [1, 0, 0], "sigma": [0.1] * 3, **more}


def test_a_newcomer_gets_no_id_that_a_closure_names(tmp_path):
    with Fleet(record(tmp_path / "day", {0: [*drive(0, 5), closure(1, t=500.0)]})) as fleet:
        assert fleet.add() == 2
        fleet.robot(2).post([closure(3, seq=0)])
        assert (fleet.add(), fleet.add(1)) == (4, 1)


@pytest.mark.parametrize("was_added", [False, True])
def test_a_fleet_does_not_resume_on_a_log_that_has_been_given_another_id(tmp_path, was_added):
    day = record(tmp_path / "day", {0: drive(0), 1: drive(1)})
    work(tmp_path / "out", day, finished=False, settle_s=None)
    if was_added:
        begin(tmp_path / "out", day, settle_s=None).manifest.note_added(7, [0])
        (tmp_path / "out/robots/7").mkdir()
    (day / "robots/1.jsonl").rename(day / "robots/7.jsonl")
    with pytest.raises(InputError, match="were fed other measurements"):
        begin(tmp_path / "out", day, settle_s=None)


@pytest.mark.parametrize("was_killed", [False, True])
def test_nor_does_it_if_the_old_ids_disk_has_been_wiped(tmp_path, was_killed):
    day = record(tmp_path / "day", {0: drive(0), 1: drive(1)})
    work(out := tmp_path / "out", day, finished=False, settle_s=None)
    for file in *out.glob("robots/1/*"), *[out / "used-seqs.json"] * was_killed:
        file.unlink()
    (day / "robots/1.jsonl").rename(day / "robots/7.jsonl")
    with pytest.raises(InputError, match="were fed other measurements"):
        begin(out, day, settle_s=None)
