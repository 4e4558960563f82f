"""One id at two places: what the path issues, and what the evidence says of it."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from driftmap.engines.clustered.anonymous import rows_of
from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.path import screening
from driftmap.gaussian.factor import Body, Claim, Kind
from driftmap.model.measurements import Sighting
from tests.engines.clustered.drives import chain_of, drive


def with_twin(log, tag, twin):
    return [
        msgspec.structs.replace(m, landmark=tag) if isinstance(m, Sighting) and m.landmark == twin else m
        for m in log
    ]


@pytest.mark.parametrize("dim", [2, 3])
def test_of_twins_that_are_in_view_together_only_one_is_kept(dim):
    log = drive(dim, 100, start_m=10.2)
    seen = [m for m in log if isinstance(m, Sighting)]
    chain = chain_of(dim, with_twin(log, 1, 2))
    found = screening.snooped(chain, np.ones(len(chain.steps), bool), np.ones(len(seen), bool))
    dropped = [m.landmark for m in seen if m.seq in found.false]
    assert dropped in ([1] * 100, [2] * 100) and not len(found.steps) and found.moved is None
    assert not screening.interleaved(chain_of(dim, log)).any()


def test_a_window_is_not_bent_by_a_sum_that_has_a_tag_on_another_wall():
    chain = chain_of(2, drive(2, 100, start_m=10.2))
    alone, elsewhere = Window.of(chain), Window.of(chain_of(2, drive(2, 100, seed=1, start_m=10.2))).message()
    surroundings = SimpleNamespace(near=lambda _: elsewhere)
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
    belief = SimpleNamespace(anonymous={lost: (7,)}, private={lost: (-1,)})
    assert rows_of(parts, belief) == [(0, 1, 39, 7, -1), (0, 50, 59, 7, -1), (1, 5, 25, 7, -1)]
