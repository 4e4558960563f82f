"""One life shares a path partly raw and partly summed. Another sums that and more with no pins, and dies."""

import pytest
from msgspec.structs import replace

from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located
from tests.engines.clustered.fleet.test_partial_catch_up import tight

POSES = 280


def after_both_lives(monkeypatch, stretches, pins):
    """`stretches` says by its end whether each of the first life's stays raw."""
    log = located(POSES + 80, 0, at_once=False)
    table = Table({0: [], 1: located(POSES, 1), 2: []})
    table.isolate(2)
    for end, is_raw in stretches.items():
        with monkeypatch.context() as patch:
            if is_raw:
                patch.setattr("driftmap.engines.clustered.path.planner.is_hinged", lambda summand: True)
            table.give(0, [m for m in log[len(table.logs[0]) :] if m.t < end / 20])
            table.rest()
    table.give(1, [replace(tight(pose), peer=0) for pose in pins])
    table.rest().heal()
    table.partition({1})
    table.wipe(0)
    table.give(0, log[len(table.logs[0]) :])
    table.restart(0)
    table.run_for(20.0)
    table.rest().kill(0)
    table.heal()
    table.run_for(10.0)
    return table.rest()


@pytest.mark.parametrize(
    "stretches",
    [
        {120: False, 280: True},
        {120: False, 140: True, 280: False},
        {70: False, 90: True, 120: False, 280: True},
        {70: False, 90: True, 120: False, 140: True, 280: False},
    ],
    ids=["then_raw", "raw_between", "summed_between", "by_turns"],
)
@pytest.mark.parametrize("pins", [(122, 130), (100, 115), (60, 85, 100, 115, 122, 138, 145)], ids=str)
def test_sharp_closures_on_either_side_of_a_cut_are_all_used_exactly(monkeypatch, stretches, pins):
    table = after_both_lives(monkeypatch, stretches, pins)
    table.assert_exact(within_m=0.001, within_rad=2e-4)
    before = [table.snapshot(robot) for robot in table.up]
    for robot in table.up:
        table.reboot(robot)
    table.rest().assert_same(*before)
