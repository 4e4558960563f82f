"""One id at two places: what the path issues, and what the evidence says of it."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.evidence.anonymous import rows_of
from driftmap.engines.clustered.sensors.screening import screening
from driftmap.engines.clustered.sums.discord import clash
from driftmap.engines.clustered.sums.restating import share_of
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.gaussian.factor import Body, Claim, Kind
from driftmap.model.measurements import Sighting
from tests.engines.clustered import tunnel
from tests.engines.clustered.drives import chain_of, drive


def with_twin(log, tag, twin):
    return [
        msgspec.structs.replace(m, landmark=tag) if isinstance(m, Sighting) and m.landmark == twin else m
        for m in log
    ]


@pytest.mark.parametrize("dim", [2, 3])
def test_twins_that_are_in_view_together_are_told_from_a_move_and_from_misreadings(dim):
    log = drive(dim, 100, start_m=10.2)
    chain = chain_of(dim, with_twin(log, 1, 2))
    np.testing.assert_array_equal(screening.twinned(chain), chain.sightings.landmarks == 1)
    moved = [m for m in with_twin(log, 1, 2) if not is_stale(m, log[m.seq])]
    misread = [*with_twin(log[:5], 1, 2), *log[5:]]
    for other in log, moved, misread:
        assert not screening.twinned(chain_of(dim, other)).any()


def is_stale(renamed, seen):
    """Tag 1 is first at its own spot, and from pose 50 at tag 2's."""
    return isinstance(renamed, Sighting) and seen.landmark == (2 if seen.pose < 50 else 1)


def test_a_window_is_not_bent_by_a_sum_that_has_a_tag_on_another_wall():
    chain = chain_of(2, drive(2, 100, start_m=10.2))
    alone, other = Window.of(chain), Window.of(chain_of(2, drive(2, 100, seed=1, start_m=10.2)))
    elsewhere = other.unpinned().settled.last.message()
    surroundings = SimpleNamespace(near=lambda *_: elsewhere)
    assert Window.of(chain, surroundings).near is elsewhere
    elsewhere.points[1] += 5.0
    np.testing.assert_allclose(Window.of(chain, surroundings).points, alone.points)


def test_a_sums_track_has_one_name_and_a_new_row_only_past_another_holder_of_its_tag():
    lost, won, other = (
        Claim((n,), Kind.SUM, body=Body(np.array(tags), np.zeros((2, 2))))
        for n, tags in enumerate([(4, 7), (7, 8), (8, 9)])
    )
    parts = [
        (np.array([[0, 1, 9], [0, 11, 19], [0, 30, 39], [0, 50, 59], [1, 5, 25]]), [lost]),
        (np.array([[0, 20, 29]]), [other]),
        (np.array([[0, 40, 49]]), [won, lost]),
    ]
    belief = SimpleNamespace(anonymous={lost: {7: -1}})
    assert rows_of(parts, belief) == [(0, 1, 39, 7, -1), (0, 50, 59, 7, -1), (1, 5, 25, 7, -1)]


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("moved_m", [0.0, 0.1, 0.4, 30.0])
def test_two_tables_clash_if_a_tag_has_moved_between_them(dim, moved_m):
    rng = np.random.default_rng(0)
    before = tunnel.tags(12, dim, rng)
    after = before + moved_m * np.outer(np.arange(12) == 6, np.eye(dim)[1])

    def shape(ids, tags):
        term = tunnel.term(0, 9, tunnel.message(ids, tags[ids], rng))
        return Shape(share_of(0, term), dim, ())

    assert clash(shape(np.arange(9), before), shape(np.arange(4, 12), after)) == bool(moved_m)
