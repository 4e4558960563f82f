"""Pulls that reach beyond their owner's digest: to landmarks past its path's ends, or to others' pins."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import connected_components

from driftmap.engines.clustered.summaries.triangle import Normal
from driftmap.engines.clustered.wire.contents import Content
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import PoseKey
from driftmap.model.arrays import Floats, Ints


class Loose(NamedTuple):
    """A gradient on some landmarks, along the axes of its `pin`, or with none, of its owner's frame."""

    owner: int
    seqs: Ints  # The owner's closures, which leave the evidence while the pull waits for a variable.
    pin: PoseKey | None  # The pose that bears the net force. Without one, there is none to bear.
    ids: Ints
    gradient: Floats  # (len(ids), dim)


def loose_parts(group: Group, pull: Content, is_pinned: bool, belief: Belief) -> Iterator[Loose]:
    """`is_pinned` says whether the pull's first anchor is a pin, as all its others are."""
    assert pull.claim
    owner = pull.claim.factors[0].anchor[0]
    for place, part in enumerate(pull.claim.factors):
        assert part.pull is not None
        pin, gradient = part.anchor if place or is_pinned else None, part.pull.reshape(-1, group.dim)
        turned = gradient if pin else gradient @ group.rotation(belief.poses([part.anchor])[0]).T
        yield Loose(owner, pull.covered[:, 0], pin, np.array(part.landmarks), turned)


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
