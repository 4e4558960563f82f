"""After a start two robots restate the ends that differ, however many others they share."""

import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose

from driftmap.engines.clustered.wire.letters import Restated, decode
from driftmap.model.measurements import Start
from tests.engines.clustered.closures.bench import Bench, convoy, scattered

POSES, CLOSURES = 6000, 400


def logs_in_time_order():
    """The closures' seqs are spread out by their poses, as on a drive, with fillers between them."""
    logs = convoy(2, POSES, scattered(CLOSURES, POSES, first=200))
    for log in logs.values():
        closures = [m for m in log if hasattr(m, "peer")]
        start = closures[0].seq
        log[start:] = [Start(seq=0, t=0.0, pose=0)] * (3 * POSES + len(closures))
        for place, closure in enumerate(closures):
            closure = replace(closure, seq=start + 3 * closure.pose + place)
            log[closure.seq] = closure
    return logs


@pytest.mark.parametrize("loser", [0, 1])
def test_losing_the_last_notes_costs_letters_for_the_last_closures_alone(loser):
    bench = Bench(2, logs_in_time_order())
    bench.measure(POSES - 300, POSES)
    for _ in range(40):
        bench.step()
    notes = dict(bench.notes[loser])
    forces, sent = [bench.settle().forces(robot) for robot in (0, 1)], len(bench.sent)

    bench.start(loser, notes)
    bench.waiting[loser] = [m for m in bench.logs[loser][::-1] if getattr(m, "peer_pose", 0) > POSES - 400]
    bench.settle()

    restated = [
        x for each in bench.sent[sent:] for x in decode(bench.group, each.body) if isinstance(x, Restated)
    ]
    assert 0 < len({(x.says, x.seq) for x in restated}) < CLOSURES / 3
    assert bench.count("working") == 0
    for robot in 0, 1:
        assert_allclose(bench.forces(robot), forces[robot], atol=0.03 * abs(forces[robot]).max())
