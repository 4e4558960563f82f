"""Pulls that reach past the ends of their owner's path, to landmarks that its digest doesn't hold."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import connected_components

from driftmap.engines.clustered.summaries.triangle import Normal
from driftmap.engines.clustered.wire.contents import Content
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.model.arrays import Floats, Ints


class Loose(NamedTuple):
    """A gradient on some landmarks, along the axes of its owner's frame."""

    owner: int
    covered: Ints  # Ranges of the owner's seqs, which leave the evidence while the pull waits for a landmark.
    ids: Ints
    gradient: Floats  # (len(ids), dim)

    @classmethod
    def of(cls, group: Group, content: Content, belief: Belief) -> "Loose":
        assert content.claim
        pull = content.claim.factors[0]
        assert pull.pull is not None
        turn = group.rotation(belief.poses([pull.anchor])[0])
        return cls(
            pull.anchor[0],
            content.covered,
            np.array(pull.landmarks),
            pull.pull.reshape(-1, group.dim) @ turn.T,
        )


def absorbed(normal: Normal, pulls: Sequence[Loose]) -> tuple[Normal, list[Loose]]:
    """The Gaussian with those pulls that fall on one rigid part of it, and the other pulls."""
    group, gradient, rest = normal.group, normal.gradient.copy(), []
    bodies = connected_components(normal.couplings > 0, directed=False)[1]
    for pull in pulls:
        matches = normal.ids == pull.ids[:, None]
        matches &= bodies == np.bincount(bodies, matches.sum(axis=0)).argmax()
        if not matches.any(axis=1).all():
            rest.append(pull)
            continue
        nodes = matches.argmax(axis=1)
        # What rounding has left unbalanced would otherwise bend the whole tunnel.
        motions = group.generators(normal.points[nodes] - normal.points[nodes[0]]).reshape(-1, group.dof)
        unbalanced = motions @ np.linalg.lstsq(motions, pull.gradient.ravel(), rcond=None)[0]
        gradient[nodes] += pull.gradient - unbalanced.reshape(-1, group.dim)
    return replace(normal, gradient=gradient), rest
