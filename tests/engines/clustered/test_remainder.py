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
@pytest.mark.parametrize("spacing_m", [8.0, 25.0])
@pytest.mark.parametrize("step_m", [0.02, 0.2])
@pytest.mark.parametrize("share", [0.1, 0.5, 0.97])
def test_so_they_do_among_tags(dim, spacing_m, step_m, share):
    log = with_prior(dim, drive(dim, 200, step_m=step_m, spacing_m=spacing_m))
    owner = Owner(dim, log, may_sum=False).feed()
    piece = max((x.draft for x in owner.last_step.issued.pieces), key=lambda x: x.last - x.first)
    end = piece.first + int(share * (piece.last - piece.first))
    owner.fed, owner.pins = next(m.seq for m in log if getattr(m, "to", 0) == end) + 1, [end - 1]
    owner.restart(keeps_notes=False)
    owner.step(True)
    assert end - 1 in owner.last_step.issued.variables() and owner.covered() == list(range(len(log)))
    owner.fed = len(log)
    print(dim, spacing_m, step_m, piece.first, end, piece.last, [x.unsure for x in owner.statements() if x.unsure], Judge([owner]).errors())


@pytest.mark.parametrize("changed", [20, 150])
def test_other_measurements_under_its_seqs_are_still_noticed(changed):
    owner = cut_short(2, bent(2, [])[0], 70, [30])
    owner.log[changed] = replace(owner.log[changed], value=[0.3, 0.0, 0.0])
    owner.fed = len(owner.log)
    owner.restart(keeps_notes=False)
    assert owner.path.differs_by() is not None
