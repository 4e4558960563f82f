"""Pulls that reach beyond their owner's digest: to landmarks past its path's ends, or to others' pins."""

from collections.abc import Sequence
from dataclasses import replace
from functools import reduce
from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import connected_components

from driftmap.engines.clustered.summaries.triangle import Normal
from driftmap.graph.factor import PoseKey
from driftmap.graph.gradients import summed_by_landmark
from driftmap.model.arrays import Floats, Ints


class Loose(NamedTuple):
    """A gradient on some landmarks, along the axes of its `pin`, or with none, of its owner's frame."""

    owner: int
    seqs: Ints  # The owner's closures, which leave the evidence while the pull waits for a variable.
    pin: PoseKey | None  # The pose that bears the net force. Without one, there is none to bear.
    ids: Ints
    gradient: Floats  # (len(ids), dim)


def difference(gained: Sequence[Loose], lost: Sequence[Loose]) -> list[Loose]:
    """The first pulls less the second. A run that has grown keeps most of its landmarks, so those are one."""
    groups: list[list[Loose]] = [[pull] for pull in gained]
    for pull in lost:
        undone = pull._replace(gradient=-pull.gradient)
        grown = (group for group in groups[: len(gained)] if group[0].pin == pull.pin)
        if group := next((group for group in grown if np.isin(pull.seqs, group[0].seqs).any()), None):
            group.append(undone)
        else:
            groups.append([undone._replace(seqs=pull.seqs[:0])])
    return list(map(_summed, groups))


def _summed(pulls: Sequence[Loose]) -> Loose:
    """With the closures that only the first has."""
    ids, gradient = summed_by_landmark((pull.ids, pull.gradient) for pull in pulls)
    seqs = reduce(np.setdiff1d, (pull.seqs for pull in pulls))
    return pulls[0]._replace(seqs=seqs, ids=ids, gradient=gradient)


def absorbed(normal: Normal, pulls: Sequence[Loose]) -> tuple[Normal, list[Loose]]:
    """The Gaussian with those pulls that fall on one rigid part of it, and the other pulls."""
    group, gradient, rest = normal.group, normal.gradient.copy(), []
    bodies = connected_components(normal.couplings > 0, directed=False)[1]
    for pull in pulls:
        matches = normal.ids == pull.ids[:, None]
        matches &= bodies == np.bincount(bodies, matches.sum(axis=0)).argmax()
        if pull.pin or not matches.any(axis=1).all():
            rest.append(pull)
            continue
        nodes = matches.argmax(axis=1)
        # What rounding has left unbalanced would otherwise bend the whole tunnel.
        motions = group.generators(normal.points[nodes] - normal.points[nodes[0]]).reshape(-1, group.dof)
        unbalanced = motions @ np.linalg.lstsq(motions, pull.gradient.ravel(), rcond=None)[0]
        gradient[nodes] += pull.gradient - unbalanced.reshape(-1, group.dim)
    return replace(normal, gradient=gradient), rest
