import pytest

from driftmap.engines.clustered.path import pins
from tests.engines.clustered.fleet.table import Table, demo


def crowded():
    return Table(demo(3, 1, duration_s=30, **{"mine.length_m": 30, "rates.closures_per_min": 500}))


@pytest.fixture
def remade(monkeypatch):
    poses, reloaded = [], pins.reloaded
    monkeypatch.setattr(pins, "reloaded", lambda *given: poses.append(given[-1]) or reloaded(*given))
    return poses


def test_conditionals_are_not_made_again_for_every_round_of_a_crowd(remade):
    table = crowded().rest()
    assert len(remade) < 1.5 * table.total("pins")


def test_nor_for_every_query_meanwhile(remade):
    table = crowded()
    table.run_shift()
    for _ in range(16):
        table.run_for(0.25)
        table.snapshot(0)
    assert len(remade) < 1.5 * table.rest().total("pins")
