"""How well one tag whose pose is sighted and surveyed places a parked vehicle, by the share of flipped looks.

python -m benchmarks.one_tag [--seeds 0..50] [--seconds 1]
"""

import argparse

import numpy as np
from scipy.stats import chi2

from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.tag_poses import Bay


def trial(dim: int, seed: int, seconds: float, flips: float) -> list[float]:
    """Whether it is placed, whether 95% bounds hold its position and rotation, its error and its sigma."""
    bay, draw = Bay(dim, seed), np.random.default_rng(seed)
    table = Table({0: renumbered([bay.survey(), *bay.log(seconds, lambda *_: draw.random() < flips)])})
    table.run_until(seconds)
    answer = table.pose(0)
    mean, covariance = np.array(answer.mean), np.array(answer.covariance)
    is_inside = bay.misses(answer.id, mean, covariance) < chi2.ppf(0.95, [dim, 2 * dim - 3])
    error_m = np.linalg.norm(mean[:dim] - bay.truth[answer.id][:dim])
    return [answer.frame == "mine", *is_inside, error_m, covariance[:dim, :dim].trace() ** 0.5]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0..50")
    parser.add_argument("--seconds", type=float, default=1.0)
    given = parser.parse_args()
    seeds = range(*map(int, given.seeds.split("..")))
    print("dim  flips  in mine  position held  rotation held  median error  worst error  median sigma")
    for dim in 2, 3:
        for flips in 0.0, 0.1, 0.3:
            *shares, errors_m, sigmas_m = np.array([trial(dim, x, given.seconds, flips) for x in seeds]).T
            figures = np.median(errors_m), errors_m.max(), np.median(sigmas_m)
            cells = [f"{x.mean():12.1%}" for x in shares] + [f"{x:11.3f} m" for x in figures]
            print(f"{dim:3} {flips:6.0%}", *cells, flush=True)


if __name__ == "__main__":
    main()
