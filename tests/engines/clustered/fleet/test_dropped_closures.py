"""A closure's term is dropped before its owner has once seen it count as shared."""

from driftmap.engines.clustered.issuing.agreed import Agreed
from driftmap.engines.clustered.sums.delivery import Delivery
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_closures import crowded


def test_it_is_agreed_again_while_the_robots_drive(monkeypatch):
    """As when an earlier life's sum comes just then, and has one of the closures in it."""
    add_closures, dropped = Delivery.add_closures, []

    def add_and_drop(self, terms, *rest):
        add_closures(self, terms, *rest)
        if terms and not dropped:
            dropped.extend([self._robot, int(terms[0][1].cover.ranges[0, 0])])
            self.give_up(terms[0][1].cover.ranges, 2**62)

    monkeypatch.setattr(Delivery, "add_closures", add_and_drop)
    table = Table(crowded(duration_s=90))
    table.run_until(89.0)
    robot, seq = dropped
    assert any(first <= seq <= last for first, last in table.included(robot)[robot])
    table.rest().assert_exact()


def test_no_robot_settles_without_it_whatever_has_dropped_it(monkeypatch):
    add, dropped = Agreed.add, []

    def add_or_drop(self, terms):
        if not dropped:
            dropped.extend(terms)
        else:
            add(self, terms)

    monkeypatch.setattr(Agreed, "add", add_or_drop)
    Table(crowded()).rest().assert_exact()
    assert dropped
