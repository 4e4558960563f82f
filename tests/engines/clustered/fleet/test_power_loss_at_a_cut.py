"""A machine loses power just as a term leaves, and its custodian does too."""

from msgspec.structs import replace

from driftmap.engines.clustered.wire import terms
from driftmap.model.measurements import Odometry
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure, located


def convoy_log(robot):
    poses = range(200 + robot, 1600, 20)
    closures = [replace(closure(x, (robot + 1) % 3, x, [0, 0, 0]), t=x / 20 + 0.1) for x in poses]
    path = located(1600, robot, at_once=False, step_m=0.01)
    return renumbered(sorted([*path, *closures], key=lambda m: m.t))


def test_peers_get_the_step_after_that_term_with_the_next_piece():
    """That piece is cut at the start, and waits for its closures while the old term is flooded."""
    table = Table({robot: convoy_log(robot) for robot in range(3)})
    table.run_until(38.0)
    table.letters.clear()
    table.loses = lambda letter: letter.channel == terms.CHANNEL
    while not (letter := next(filter(table.loses, table.letters), None)):
        table.run_for(0.1)
        assert table.now_s < 55
    table.loses, owner, logged = lambda letter: False, letter.sender, table.acknowledged[letter.sender]
    for robot in owner, letter.recipient:
        table.power_loss(robot)
    table.run_for(18.0)
    for robot in letter.recipient, owner:
        table.restart(robot)
        table.run_for(2.0)
    table.run_for(8.0)
    steps = [m.seq for m in table.logs[owner][: logged + 1] if isinstance(m, Odometry)]
    for ranges in (table.included(robot)[owner] for robot in table.up):
        assert [seq for seq in steps if not any(first <= seq <= last for first, last in ranges)] == []
