"""Odometry may be posted from the new pose to the old, or from a keyframe."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.keyframes.folding import Folder
from driftmap.model.measurements import Odometry
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, logs_in, renumbered
from tests.engines.clustered.owner import with_prior
from tests.open_bugs import open_bug


def with_backward_steps(dim, log, share):
    """Their sigmas are uneven, so it matters in which pose's frame they are."""
    rng = np.random.default_rng(0)

    def turned(m):
        value, sigma = GROUPS[dim].inverse(np.array(m.value)), m.sigma * rng.uniform(1, 4, len(m.sigma))
        return replace(m, from_=m.to, to=m.from_, value=value.tolist(), sigma=sigma.tolist())

    return [turned(m) if isinstance(m, Odometry) and rng.random() < share else m for m in log]


@pytest.mark.parametrize(("dim", "share"), [(2, 0.1), (2, 1.0), (3, 0.5)])
def test_backward_steps_are_path_like_any_other_and_a_repeat_counts_once(dim, share):
    log = with_backward_steps(dim, with_prior(dim, drive(dim, 200, step_m=0.2)), share)
    log = renumbered([*log, next(m for m in log if isinstance(m, Odometry) and m.to < m.from_)])
    table = Table({0: log, 1: []}).rest()
    evidence = table.snapshot(1).evidence
    assert not len(evidence.doubtful) and not table.status(0).conflicts
    assert evidence.rejected.tolist() == [[0, log[-1].seq]]
    table.assert_exact()


AS_MEASURED = open_bug(r"\d+ records for 150 poses", "journal/bugs/bug-keyframes-stay-raw.md")


@pytest.mark.parametrize("is_converted", [True, pytest.param(False, marks=AS_MEASURED)])
def test_steps_from_keyframes_leave_few_records(is_converted):
    def from_keyframe(m):
        keyframe = m.from_ // 5 * 5
        return replace(m, from_=keyframe, value=[m.value[0] + 0.1 * (m.from_ - keyframe), *m.value[1:]])

    log = [from_keyframe(m) if isinstance(m, Odometry) else m for m in drive(2, 150, step_m=0.1)]
    log = with_prior(2, log)
    table = Table({0: renumbered(Folder(0).take(log, is_paused=True)) if is_converted else log}).rest()
    assert table.findings()[0].worst_m < 0.003
    assert (count := table.total("raw_records")) < 30, f"{count} records for 150 poses"


def test_keyframes_at_a_turn_on_the_spot_leave_no_raw_path():
    settings = {"duration_s": 100, "mine.length_m": 60, "rates.keyframe_m": 1, "rates.closures_per_min": 0}
    table = Table(logs_in(open_source("shift", robots=2, seed=1, overrides=settings)))
    table.run_until(99.0)
    assert not any(subject_of(x.topic) is Subject.PIECE for x in table.records)
    table.rest().assert_exact()
