"""A robot drives over tags on the floor, with a sharp bearing and a rough range."""

import numpy as np
import pytest

from driftmap.engines.clustered.chain.window import Window
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, PosePrior, Sighting
from tests.engines.clustered.drives import chain_of
from tests.engines.clustered.fleet.table import renumbered

MOVED, SEEN = [0.03, 0.03, 0.003], [0.2, 0.003]


def over_tags(seed, poses=500):
    group, rng, step = GROUPS[2], np.random.default_rng(seed), np.array([0.1, 0.0, 0.001])
    truth = group.exp(step * np.arange(poses)[:, None])
    aside = [[0.0, rng.choice([-1, 1]) * rng.uniform(0.1, 0.3)] for n in range(poses // 40)]
    tags = [group.from_local(truth[40 * n + 20], np.array(at)) for n, at in enumerate(aside)]
    log = [PosePrior(seq=0, t=0.0, pose=0, value=[0.0, 0.0, 0.0], sigma=[0.01, 0.01, 0.001])]
    for n in range(poses):
        if n:
            value = group.retract(group.exp(step), rng.normal(size=3) * MOVED).tolist()
            log.append(Odometry(seq=0, t=n / 10, from_=n - 1, to=n, value=value, sigma=MOVED))
        for tag, at in enumerate(tags):
            value = group.polar(group.to_local(truth[n], at))[0]
            if value[0] < 6 and (value := value + rng.normal(size=2) * SEEN)[0] > 0:
                log.append(Sighting(seq=0, t=n / 10, pose=n, landmark=tag, value=value.tolist(), sigma=SEEN))
    return renumbered(log), truth


@pytest.mark.parametrize("seed", [163, 193, 231])
def test_its_window_is_the_best_fit_though_odometry_puts_it_on_the_wrong_side_of_one(seed):
    log, truth = over_tags(seed)
    window = Window.of(chain_of(2, log), first_pinned=True)
    assert window.settled.converged and window.settled.last.misfit < 1.2 * window.chain.redundancy
    steps = (GROUPS[2].between(path[:-1], path[1:]) for path in (window.means, truth))
    assert np.abs(np.subtract(*steps)).max() < 0.15
