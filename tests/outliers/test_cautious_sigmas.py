"""Quiet residuals narrow the widening for curvature only as far as they test the heading."""

import numpy as np
from msgspec.structs import replace

from driftmap.gaussian.factor import MINE, Kind
from driftmap.geometry import GROUPS
from driftmap.model.measurements import PosePrior, Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.outliers.stories import Laps, belief_of


def test_stating_larger_sigmas_for_sightings_shrinks_no_error_bar():
    prior = PosePrior(seq=0, t=0.0, pose=0, value=[0.0, 0.0, 0.0], sigma=[0.02, 0.02, 0.1])
    log = renumbered([prior, *drive(2, 120, step_m=0.5, spacing_m=4.0)])
    cautious = [replace(m, sigma=[3 * x for x in m.sigma]) if isinstance(m, Sighting) else m for m in log]
    plain, wider = (Table({0: each}).rest().snapshot(0).landmarks.covariances for each in (log, cautious))
    assert np.linalg.eigvals(np.linalg.solve(plain, wider)).real.min() > 0.9


def thinnest_over_plain(prior_rad):
    """In a pose graph that is a hundred times quieter than it says, at the pose farthest from the prior."""
    laps = Laps(GROUPS[2], robots=1, poses=180, noise=0.01, drift=(0.02, 0.04))
    prior = laps._claim(Kind.DOUBTFUL, MINE, (0, 0), laps.truth((0, 0)), (0.02, prior_rad))
    belief = belief_of(laps.group, [*laps.paths(), *laps.true_closures(60), prior])
    plain = belief.marginals([(0, 30)])
    widened = belief.widened(belief.poses([(0, 30)])[:, :2], plain, MINE)
    return (np.linalg.eigvalsh(widened[0, :2, :2])[0] / np.linalg.eigvalsh(plain[0, :2, :2])[0]) ** 0.5


def test_a_quiet_pose_graph_is_widened_for_its_prior_and_not_for_its_steps():
    assert thinnest_over_plain(0.002) < 1.06
    assert thinnest_over_plain(0.5) > 2


def test_a_cautious_robot_narrows_no_error_bar_of_an_honest_ones_dead_end():
    laps = Laps(GROUPS[2], robots=1, poses=180, noise=0.01, drift=(0.02, 0.04))
    cautious = [*laps.paths(), *laps.true_closures(60), laps.prior(0)]
    laps.noise, step = 1.0, np.array([4.0, 0.0, 0.0])
    honest = [laps._claim(Kind.PIECE, (1, n), (1, n + 1), step, laps.drift) for n in range(30)]
    honest.append(laps._claim(Kind.DOUBTFUL, MINE, (1, 0), np.zeros(3), (0.02, 0.002)))

    def thinnest(claims):
        belief, end = belief_of(GROUPS[2], claims), [(1, 30)]
        return np.linalg.eigvalsh(
            belief.widened(belief.poses(end)[:, :2], belief.marginals(end), MINE)[0, :2, :2]
        )[0]

    assert thinnest(honest + cautious) > 0.9 * thinnest(honest)
