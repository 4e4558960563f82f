"""A drive's first pin must wait for its new conditional wherever later path can turn it by 0.5 mrad."""

from driftmap.engines.clustered.path import pins
from tests.virtual.test_search import KNOWN, Trial


def test_no_first_pin_stands_that_later_path_can_turn_by_half_a_milliradian(monkeypatch):
    made, turns = pins.conditional, [0.0]

    def watched(store, issued, forces, stretch, number, last_seq):
        conditional = made(store, issued, forces, stretch, number, last_seq)
        if not (number or conditional.outdated_by):
            turns.append(pins._turn_by_end(stretch.window))
        return conditional

    monkeypatch.setattr(pins, "conditional", watched)
    case = next(case for case in KNOWN if case.world.seed == 5173)
    Trial(case, "clustered", []).fleet.run_until(20.0)
    assert max(turns) < 0.0005, f"a pin stands that may turn by {max(turns):.5f} rad"
