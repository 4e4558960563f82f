"""A data set or a recording takes a scenario's duration and partitions."""

import pytest

from driftmap.audit.network import groups_of
from driftmap.formats import open_source, write_recording
from driftmap.model.errors import InputError

STEP = "EDGE_SE2 {} {} 1 0 0 100 0 0 100 0 1000\n"


@pytest.fixture(params=["data set", "recording"])
def path(request, write, tmp_path):
    line = write("line.g2o", "".join(STEP.format(i, i + 1) for i in range(39)))
    if request.param == "data set":
        return line
    write_recording(open_source(line, robots=4, overrides={"radio.loss": 0.1}), tmp_path / "saved")
    return tmp_path / "saved"


def groups_at(source, t):
    return sorted(groups_of(source.robots, [event for event in source.links() if event.t <= t]))


def test_a_duration_stretches_the_times_and_nothing_else(path):
    plain, long = (open_source(path, robots=4, overrides=x) for x in ({}, {"duration_s": "120"}))
    assert (plain.duration_s, long.duration_s) == (3, 120)
    for old, new in zip(plain.measurements(2), long.measurements(2), strict=True):
        assert new.t == pytest.approx(40 * old.t) and getattr(new, "value", 0) == getattr(old, "value", 0)


def test_partitions_cut_robots_off_or_make_fragments_until_they_end(path):
    cuts = '[{from_s=10.5, until_s=20, robots=[1]}, {from_s=-30, until_s="end"}]'
    source = open_source(path, robots=4, overrides={"duration_s": 400, "partitions": cuts})
    whole = [[0, 1, 2, 3]]
    assert [groups_at(source, t) for t in (10, 10.5, 20, 369)] == [whole, [[0, 2, 3], [1]], whole, whole]
    assert (groups_at(source, 370), groups_at(source, 400)) == ([[0, 1], [2, 3]], whole)
    lasting = open_source(
        path, robots=4, overrides={"partitions": '[{until_s="never"}]', "radio.flapping": 1}
    )
    assert groups_at(lasting, 3) == [[0, 1], [2, 3]]


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"partitions": "[{robots=[9]}]"}, r"partitions\[0\].robots: the input has no robot 9"),
        ({"partitions": "[{from_s=2, until_s=1}]"}, "before from_s"),
        ({"partitions": "[{robots=[1]"}, "partitions"),
        ({"duration_s": "0"}, "duration_s"),
    ],
)
def test_a_mistake_is_refused_as_the_input_is_opened(path, settings, cause):
    with pytest.raises(InputError, match=cause):
        open_source(path, robots=4, overrides=settings)
