import numpy as np
from scipy.spatial.distance import pdist

from driftmap.gaussian.factor import MINE, Claim, Kind
from tests.gaussian.synthetic import measured, sighted
from tests.outliers.stories import belief_of


def test_lone_sightings_hold_a_path_whose_odometry_is_radians_out(group):
    rng, dim, count = np.random.default_rng(0), group.dim, 1200
    step = np.eye(group.dof)[[0, -1]].T @ [0.1, 0.05]
    path = group.accumulate(np.tile(group.exp(step), (count, 1)))
    tags, sigma = rng.uniform(-6, 6, (9, dim)), np.repeat([0.005, 0.15], [dim, group.dof - dim])
    claims, false = [Claim((0,), Kind.TRUSTED, measured(group, MINE, (0, 0), path[0], 0.01))], set()
    for k in range(1, count):
        odometry = measured(group, (0, k - 1), (0, k), group.exp(step), sigma, rng)
        claims.append(Claim((1, k), Kind.PIECE, odometry))
        for tag in rng.choice(9, 2, replace=False).tolist() if k // 20 % 2 == 0 else ():
            seen = group.to_local(path[k], tags[[tag]]) + rng.normal(size=dim) * 0.1 + 5 * (k % 240 == 0)
            claims.append(
                Claim((2, k, tag), Kind.DOUBTFUL, sighted(group, (0, k), (tag,), seen, np.eye(dim) * 10))
            )
            false |= {claims[-1]} if k % 240 == 0 else set()
    belief = belief_of(group, claims)
    assert belief.rejected == false and np.abs(pdist(belief.map().means) - pdist(tags)).max() < 0.1
