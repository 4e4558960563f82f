"""A recording on Unix time keeps what is stamped before its first line."""

import json

import pytest

from driftmap.formats import open_source
from tests.robot.toy import drive, survey

START_S = 1.7e9


def lines(*items):
    return "\n".join(json.dumps(item | {"t": START_S + item["t"]}) for item in items)


def test_a_first_line_that_is_stamped_late_costs_no_pose_its_time(write):
    path = [m | {"seq": m["seq"] + 1} for m in drive(60)]
    source = open_source(write("day/robots/0.jsonl", lines(survey(0, 7) | {"t": 2.0}, *path)).parents[1])
    times_s = [m.t + source.start_s - START_S for m in source.measurements(0, 1)]
    assert times_s == pytest.approx([m["t"] for m in path], abs=1e-5)


def test_events_from_before_the_start_keep_their_order(write):
    for robot in 0, 1:
        write(f"day/robots/{robot}.jsonl", lines(*drive(3)))
    write(
        "day/faults.jsonl", lines({"t": -1, "robot": 0, "do": "restart"}, {"t": -5, "robot": 0, "do": "kill"})
    )
    links = write("day/links.jsonl", lines(*({"t": t, "a": 0, "b": 1, "up": t == -1} for t in (-1, -5))))
    source = open_source(links.parent)
    assert [(event.t, event.up) for event in source.links()] == [(0, False), (0, True)]
    assert [event.do for event in source.faults()] == ["kill", "restart"]
