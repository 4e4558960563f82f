"""A pin that only one life knew, between two that both did. Their summed paths end at different poses."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.evidence.raw import items_in
from driftmap.engines.clustered.recovery.bridges import bridges
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.geometry import GROUPS
from driftmap.model.measurements import PosePrior
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered

BEFORE, BETWEEN, AFTER = 180, (190, 196), 199


def conditionals(dim, poses, pins):
    """By pin, of a drive whose first so many poses are summed."""
    group = GROUPS[dim]
    prior = PosePrior(seq=0, t=0.0, pose=0, value=group.identity().tolist(), sigma=[0.01] * group.dof)
    log = [replace(m, t=0.0) for m in drive(dim, 260, spacing_m=4.0, reach_m=8.0)]
    log = [prior, *(m for m in log if getattr(m, "pose", getattr(m, "to", 0)) < poses)]
    table = Table({0: renumbered(log)}).rest()
    table.give(0, [replace(prior, pose=pin, sigma=[100.0] * group.dof) for pin in pins])
    records = (x for x in table.rest().records if x.topic == topic_of(Subject.CONDITIONAL, dim))
    return {(0, x.first): items_in(group, x)[-1] for x in records}


def offset_and_information(conditional, at):
    """Of its pin, if the rest is where the factor `at` has it."""
    factor = conditional.claims[0].factor
    group = GROUPS[factor.landmark_values.shape[1]]
    points = at.landmark_values[np.searchsorted(at.landmarks, factor.landmarks)]
    _, for_pin, _ = group.point_residual(group.identity(), points, np.zeros(group.dim))
    slope = factor.root @ np.vstack([-group.adjoint(group.inverse(at.pose_values[0])), *for_pin])
    moved = np.append(group.difference(factor.pose_values, at.pose_values), points - factor.landmark_values)
    return np.linalg.solve(slope, factor.target - factor.root @ moved), slope.T @ slope


@pytest.mark.parametrize("dim", [2, 3])
def test_it_gets_the_conditional_that_the_other_life_would_have_made(dim):
    every = BEFORE, *BETWEEN, AFTER
    short, long = conditionals(dim, 200, (BEFORE, AFTER)), conditionals(dim, 260, every)
    ((_, made),) = bridges(short, long.values(), {(0, BETWEEN[0])})
    right = conditionals(dim, 200, every)
    for pin, item in zip(every[1:], made, strict=True):
        at = item.claims[0].factor
        (offset, weight), (true_offset, true_weight), (_, unmended) = (
            offset_and_information(x, at) for x in (item, right[0, pin], long[0, pin])
        )
        assert (offset - true_offset) @ true_weight @ (offset - true_offset) < 0.05**2
        assert np.linalg.eigvals(np.linalg.solve(true_weight, weight)).real == pytest.approx(1, abs=0.03)
        assert np.linalg.eigvals(np.linalg.solve(true_weight, unmended)).real.max() > 1.03
