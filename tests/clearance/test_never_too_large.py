"""In seeded mines, a vehicle that uses all the clearance it is given, and all its error, touches no rock."""

from copy import deepcopy

import numpy as np
import pytest

from driftmap import InputError, Walls
from driftmap.clearance import clearance_of
from driftmap.model.beliefs import Estimates
from tests.clearance.mines import UP, Mine, Tunnel, towards
from tests.clearance.probing import can_walk, floors_at

REACH = 2.4477  # Of a 95% ellipse, in sigmas.
AROUND = np.array([towards(angle)[:2] for angle in np.linspace(0, 2 * np.pi, 24, endpoint=False)])


class RigidError:
    """A map that is shifted and turned as a whole. So is a vehicle that steers by any of its tags."""

    def __init__(self, rng, size):
        self.shift = rng.normal(0, 0.2 * size, (2, 2))
        self.turn, self.pivot = 0.01 * size, rng.normal(0, 20, 2)

    def roots(self, spots):
        x, y = np.moveaxis(spots[..., :2] - self.pivot, -1, 0)
        turned = self.turn * np.stack([-y, x], axis=-1)[..., None]
        return np.concatenate([np.broadcast_to(self.shift, (*x.shape, 2, 2)), turned], axis=-1)


def asked(mine, folder, route, tags, error, radius_m, scatter_m=0.0):
    portal, dim = mine.draw(folder / "mine.geojson"), tags.shape[1]
    covariances = np.tile(1e-4 * np.eye(dim), (len(tags), 1, 1))
    covariances[:, :2, :2] = error.roots(tags) @ error.roots(tags).mT
    known = Estimates(np.arange(len(tags)), ["mine"] * len(tags), tags + portal[:dim], covariances)

    def covariances_of(pairs):
        roots = error.roots(tags[pairs]).reshape(-1, 4, 3)
        return roots @ roots.mT + scatter_m**2 * np.eye(4)

    walls, offset = Walls.read(folder / "mine.geojson"), portal[: route.shape[1]]
    found = clearance_of(route + offset, walls, known, lambda _: 0.0, 0.95, radius_m, covariances_of)
    return found, found.points - offset


def floors_under(mine, points):
    floors_m = floors_at(mine, points[:, :2])
    up_m = points[:, 2:] - floors_m if points.shape[1] == 3 else 0 * floors_m
    return np.where((up_m > -1.5) & (up_m < 5.5), floors_m, np.nan)


def least_blind_m(mine, points, tags, tag_floors_m):
    """At each point, the way since a tag was last truly in sight."""
    floors_m, ranges_m = floors_under(mine, points), np.linalg.norm(points[:, None, :2] - tags[:, :2], axis=2)
    at, tag = np.nonzero(ranges_m <= 15)
    leeway_m = 2 + 2 * mine.grade * ranges_m[at, tag, None]
    floors_m = np.where(np.abs(floors_m[at] - tag_floors_m[tag, None]) <= leeway_m, floors_m[at], np.nan)
    sighted = set(at[can_walk(mine, points[at, :2], floors_m, tags[tag, None, :2], probes=30)].tolist())
    in_rock = np.isnan(floors_under(mine, points)).all(axis=1)  # What follows a crash is beside the point.
    since_m = [max(0.0, ranges_m[0].min() - 15) * (not in_rock[0])]
    for at, step_m in enumerate(np.linalg.norm(np.diff(points, axis=0), axis=1), 1):
        since_m.append(0.0 if at in sighted or in_rock[at] else since_m[-1] + step_m)
    return np.array(since_m)


def points_that_hold(seed, folder):
    """How many points of the seed's route are given room, having checked that they truly have it."""
    mine = Mine(rng := np.random.default_rng(seed))
    (tags, tag_floors_m), route = mine.tags(), mine.route()[:, : rng.choice([2, 3, 3])]
    error, radius_m = RigidError(rng, rng.choice([0.01, 1])), rng.choice([0, 1.0])
    try:
        found, points = asked(mine, folder, route, tags[:, : rng.choice([2, 3, 3])], error, radius_m)
    except InputError as refusal:
        assert "two levels" in str(refusal), seed
        return 0
    floors_m, is_clear = floors_under(mine, points), found.clearances_m >= 0
    is_joined = (np.abs(floors_m[1:, None] - floors_m[:-1, :, None]) < 2).any(axis=(1, 2))
    assert is_joined[is_clear[1:] & is_clear[:-1]].all(), f"seed {seed} leaves its floor"

    drifts_m = REACH * 0.02 * least_blind_m(mine, points, tags, tag_floors_m)
    between = points[:-1] + rng.random((len(points) - 1, 1)) * np.diff(points, axis=0)
    spare_m = radius_m + sum(np.r_[m, np.minimum(m[1:], m[:-1])] for m in (found.clearances_m, drifts_m))
    spots, spare_m = np.vstack([points, between])[spare_m >= 0], spare_m[spare_m >= 0]
    pulls = AROUND @ error.roots(spots)
    strays = REACH * (pulls / np.linalg.norm(pulls, axis=2, keepdims=True)) @ error.roots(spots).mT
    rims = spots[:, None, :2] + strays + spare_m[:, None, None] * AROUND
    holds = can_walk(mine, spots[:, :2], floors_under(mine, spots), rims)
    assert holds.all(), f"seed {seed} touches rock from {spots[~holds][0]}, with {spare_m[~holds][0]:.3f} m"
    return is_clear.sum()


@pytest.mark.parametrize(
    "first", [pytest.param(first, marks=[pytest.mark.long] * (first >= 200)) for first in range(0, 2000, 50)]
)
def test_it_is_never_too_large(first, tmp_path):
    counts = [points_that_hold(seed, tmp_path) for seed in range(first, first + 50)]
    assert np.count_nonzero(counts) > 25


@pytest.mark.parametrize("seed", range(40))
def test_down_the_middle_of_a_plain_tunnel_it_is_within_10_cm(seed, tmp_path):
    """The tunnel winds or spirals, is level or a ramp, and is drawn as untidily as any."""
    mine = Mine(rng := np.random.default_rng(seed))
    main = mine.tunnels[0]
    onward = [each.points[1:] for each in mine.tunnels[1:] if len(each.points) > 8]
    mine.tunnels = [plain := Tunnel(np.vstack([main.points, *onward]), main.width_m).with_face()]
    route = plain.points.copy()
    route[[0, -1]] += 0.4 * (route[[1, -2]] - route[[0, -1]])
    tags = np.linspace(plain.points[:-1], plain.points[1:], 4, endpoint=False).reshape(-1, 3) + 2 * UP
    found, _ = asked(mine, tmp_path, route, tags, RigidError(rng, 0.01), 1.0)
    assert found.least_m == pytest.approx(plain.width_m / 2 - 1.0 - 0.05, abs=0.05) and not found.blind_m


@pytest.mark.parametrize("seed", range(40))
def test_further_tags_cost_no_room_and_get_no_right_drawing_refused(seed, tmp_path):
    """Spares hang beside or over sparse tags. Others hang in a bay and on a level that aren't drawn."""
    mine = Mine(rng := np.random.default_rng(seed))
    way, aside = towards(angle := rng.uniform(0, 6)), towards(angle + np.pi / 2)
    mine.tunnels = [Tunnel(np.outer(range(0, 201, 20), way), 6.0).with_face()]
    few = np.outer(np.arange(2, 195, rng.uniform(8, 45)), way) + 2.9 * aside + rng.uniform(0, 6) * UP
    spares = few + np.outer(rng.choice([0.003, 0.2, 0.9, 2], len(few)), way) + rng.uniform(0, 1) * UP
    in_a_bay = np.outer([170, 174, 178], way) + 5.5 * aside
    route, error = np.outer([5, 140], way), RigidError(rng, 0.02)
    before, after = (
        asked(deepcopy(mine), tmp_path, route, tags, error, 1.0, scatter_m=0.01)[0]
        for tags in (few, np.vstack([few, spares, in_a_bay, few + 20 * UP]))
    )
    assert before.least_m > 0 and (after.clearances_m > before.clearances_m - 0.05).all()
