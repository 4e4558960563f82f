"""Lone sightings from so far that each fits both places of a tag that has moved."""

import numpy as np

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from tests.gaussian.synthetic import measured, sighted
from tests.outliers.stories import belief_of

GROUP, SIGMA = GROUPS[2], np.array([0.002, 0.002, 0.0005])
OLD, NEW = np.array([30.0, 0.0]), np.array([31.0, 0.0])


def test_those_of_the_place_that_loses_are_out():
    rng, claims = np.random.default_rng(0), []
    for robot, (place, near_m) in enumerate([(NEW, 0.01), (OLD, 0.02), (OLD, None)]):
        claims.append(Claim((0, robot), Kind.DOUBTFUL, measured(GROUP, MINE, (robot, 0), np.zeros(3), SIGMA)))
        if near_m:
            track = sighted(GROUP, (robot, 0), (1,), place[None], np.eye(2) / near_m)
            claims.append(Claim((1, robot), Kind.PIECE, track))
        for n in range(60):
            step = measured(GROUP, (robot, n), (robot, n + 1), np.zeros(3), SIGMA)
            seen = sighted(GROUP, (robot, n), (1,), rng.normal(place, 0.4)[None], np.eye(2) / 0.4)
            claims += [Claim((2, robot, n), Kind.PIECE, step), Claim((3, robot, n), Kind.DOUBTFUL, seen)]
    belief = belief_of(GROUP, claims)
    assert belief.disputed == {1}
    assert belief.rejected == {claim for claim in claims if claim.name[:2] in ((3, 1), (3, 2))}
