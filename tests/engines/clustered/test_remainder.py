"""A log has lost the end of a raw piece of odometry, and a pin comes inside the part that it has."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, PosePrior
from tests.engines.clustered.drives import drive
from tests.engines.clustered.owner import Judge, Owner, with_prior


def bent(dim, pins):
    """Priors on those poses pull the path aside by about two sigmas."""
    group, steps = GROUPS[dim], [m for m in drive(dim, 200, step_m=0.2) if isinstance(m, Odometry)]
    log, sigma = with_prior(dim, steps), [0.02] * dim + [0.002] * (group.dof - dim)
    aside = (
        group.exp(np.array([0.2 * pose, 0.4 * (pose / 200) ** 2, *[0.0] * (group.dof - 2)])) for pose in pins
    )
    return log, [
        PosePrior(seq=seq, t=0.0, pose=pose, value=value.tolist(), sigma=sigma)
        for seq, (pose, value) in enumerate(zip(pins, aside, strict=True))
    ]


def cut_short(dim, log, kept, pins):
    owner = Owner(dim, log).feed()
    owner.fed, owner.pins = kept, pins
    owner.restart(keeps_notes=False)
    owner.step(True)
    return owner


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("kept", [31, 70, 199])
def test_the_pieces_that_it_is_cut_into_bend_as_the_measurements_would(dim, kept):
    log, priors = bent(dim, [30, 199])
    owner = cut_short(dim, log, kept, [30])
    assert 30 in owner.last_step.issued.variables() and owner.covered() == list(range(len(log)))
    assert not owner.step(True).drafts
    owner.log += [replace(m, seq=len(log) + m.seq) for m in priors]
    assert owner.feed().path.differs_by() is None
    worst, least, most = Judge([owner]).errors()
    assert worst < 0.0002 and least > 0.995 and most < 1.005


@pytest.mark.parametrize("dim", [2, 3])
def test_a_piece_of_single_steps_needs_no_cut(dim):
    log = bent(dim, [])[0][:3]
    owner = cut_short(dim, log, 2, [1])
    assert 1 in owner.last_step.issued.variables() and owner.covered() == list(range(len(log)))
    assert not owner.last_step.drafts


def cut_among_tags(dim, spacing_m, step_m, share):
    """The log ends with a step, so far into the longest piece. The sightings from that pose are lost."""
    log = with_prior(dim, drive(dim, 200, step_m=step_m, spacing_m=spacing_m))
    owner = Owner(dim, log, may_sum=False).feed()
    piece = max((x.draft for x in owner.last_step.issued.pieces), key=lambda x: x.last - x.first)
    end = piece.first + int(share * (piece.last - piece.first))
    owner.fed, owner.pins = next(m.seq for m in log if getattr(m, "to", 0) == end) + 1, [end - 2]
    owner.restart(keeps_notes=False)
    assert end - 2 in owner.step(True).issued.variables() and owner.covered() == list(range(len(log)))
    return owner, end


def assert_at_the_batch(owner, within_m=0.0003):
    owner.fed, fed = len(owner.log), owner.fed
    worst, least, most = Judge([owner]).errors()
    assert worst < within_m and least > 0.999 and most < 1.001
    assert owner.covered() == list(range(len(owner.log)))
    owner.fed = fed


def is_unsure(owner):
    return any(statement.unsure for statement in owner.statements())


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("spacing_m", [8.0, 25.0])
@pytest.mark.parametrize("share", [0.1, 0.5, 0.97])
def test_a_piece_with_tags_is_cut_as_exactly(dim, spacing_m, share):
    owner, _ = cut_among_tags(dim, spacing_m, 0.2, share)
    assert not is_unsure(owner)
    assert_at_the_batch(owner)


def test_where_the_first_poses_hold_has_faded_it_is_unsure_until_the_log_is_whole():
    owner, _ = cut_among_tags(2, 8.0, 0.02, 0.5)
    assert is_unsure(owner)
    assert_at_the_batch(owner, within_m=0.01)
    owner.fed = len(owner.log)
    owner.restart(keeps_notes=False)
    assert owner.path.differs_by() is None and not is_unsure(owner.feed())
    assert_at_the_batch(owner, within_m=1e-5)


def test_nothing_counts_twice_while_the_log_comes_back_among_further_pins():
    owner, end = cut_among_tags(2, 8.0, 0.2, 0.5)
    for more, pin in (1, end - 1), (20, end + 2):
        owner.pins = [*owner.pins, pin]
        assert pin in owner.feed(owner.fed + more).last_step.issued.variables()
        assert_at_the_batch(owner)


@pytest.mark.parametrize("changed", [20, 150])
def test_other_measurements_under_its_seqs_are_still_noticed(changed):
    owner = cut_short(2, bent(2, [])[0], 70, [30])
    owner.log[changed] = replace(owner.log[changed], value=[0.3, 0.0, 0.0])
    owner.fed = len(owner.log)
    owner.restart(keeps_notes=False)
    assert owner.path.differs_by() is not None
