"""Misread ids are rejected inside terms. They must not keep the path around them raw."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.path.candidate import Screener
from driftmap.engines.clustered.sensors.screening import misreads
from driftmap.model.measurements import Sighting
from tests.engines.clustered.drives import chain_of, drive
from tests.engines.clustered.fleet.table import Table, demo, renumbered
from tests.engines.clustered.fleet.test_misreads import misread
from tests.engines.clustered.fleet.test_raw_for_good import STAY_RAW, raw_pieces, stays_raw
from tests.engines.clustered.owner import Nowhere


@pytest.fixture(scope="module")
def misread_shift():
    """And how often a screening found a twin."""
    outliers = {"outliers.misread_tags": 0.03, "outliers.nearby": 1.0, "rates.closures_per_min": 0}
    table = Table(demo(2, 1, duration_s=150, **outliers, **{"mine.length_m": 80, "mine.tunnel_m": 40}))
    with mock.patch.object(
        Screener, "_without_twins", autospec=True, side_effect=Screener._without_twins
    ) as spy:
        return table.rest(), spy.call_count


def test_a_few_misreadings_in_a_row_are_not_taken_for_a_twin_tag(misread_shift):
    """But for one piece, whose last 35 poses have six alike. Only later path could tell those from a twin."""
    table, twins = misread_shift
    table.assert_exact()
    assert twins <= 1 and not table.engine(0).provenance().disputed


@stays_raw
def test_and_leave_no_path_raw(misread_shift):
    assert not raw_pieces(misread_shift[0], 0), STAY_RAW


def rejected(log, known):
    chain = chain_of(2, log)
    looks_misread, may_be_true = misreads.misread(chain, known)
    return chain.sightings.seqs[looks_misread & ~may_be_true].tolist()


def test_one_that_noise_has_put_beside_its_tag_is_rejected_if_the_sums_have_that_id_elsewhere():
    class Elsewhere(Nowhere):
        def holds(self, landmarks):
            return np.ones(len(landmarks), dtype=bool)

    log = drive(2, 200)
    seq = misread(log, 100, 1, 40, further_m=0.3)
    assert rejected(log, misreads.Known()) == []
    assert rejected(log, misreads.Known(Elsewhere())) == [seq]


@pytest.mark.parametrize("in_view_from", [0, 110])
def test_one_with_the_id_of_a_close_neighbour_is_rejected_if_that_is_tracked_meanwhile(in_view_from):
    log = drive(2, 200)
    seen = (m for m in log if isinstance(m, Sighting) and m.landmark == 1 and m.pose >= in_view_from)
    neighbour = [replace(m, landmark=40, value=[m.value[0] + 0.7, m.value[1]]) for m in seen]
    log = renumbered(sorted([*log, *neighbour], key=lambda m: m.t))
    seq = misread(log, 100, 1, 40)
    assert rejected(log, misreads.Known(marks={misreads._pair(1, 40)})) == [seq]
