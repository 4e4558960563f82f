"""Small random mines in which a few of everything are false, by about what their gates allow or by more."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from driftmap.gaussian.factor import Claim, Kind
from tests.gaussian.synthetic import sighted
from tests.outliers.stories import Laps, survey

PLACES = 24
EVERYTHING = "survey", "prior", "step", "run", "sighting", "move"


class World(NamedTuple):
    claims: list[Claim]
    false: set[Claim]
    tags: dict[int, np.ndarray]


def world(group, seed, mistakes, noise=1.0):
    """Two robots drive most of a ring. Each of the `mistakes` names a kind that is made once."""
    rng, dim = np.random.default_rng(seed), group.dim
    laps = Laps(group, robots=2, poses=int(rng.integers(6, 20)), places=PLACES, seed=seed, noise=noise)

    def off():
        return rng.normal(size=dim) * rng.choice([0.1, 0.3, 1.0, 3.0])

    def shifted(claim):
        error = np.append(off(), rng.normal(size=group.dof - dim) * 0.02)
        values = group.retract(claim.factor.pose_values, error)
        return replace(claim, factor=replace(claim.factor, pose_values=values))

    passed = min(laps.poses + 6, PLACES)
    places = rng.choice(passed, rng.integers(5, min(passed, 16)), replace=False).tolist()
    tags = {at: laps.ring[at, :dim] + rng.normal(size=dim) * 2 for at in places}
    moved = {places[-1]: off()} if "move" in mistakes else {}
    paths, true, false = laps.paths(), [], []
    doubted = rng.permutation(len(paths))[: 1 + mistakes.count("step")].tolist()
    for at, path in enumerate(paths):
        robot, pose = key = path.factor.anchor
        in_view = [tag for tag in tags if (tag - pose - 7 * robot) % PLACES < 1 + seed % 3]
        seen = {tag: tags[tag] + robot * moved.get(tag, 0) for tag in in_view}
        if at not in doubted:
            true.append(laps.seeing(path, seen) if seen else path)
            continue
        step = replace(path, kind=Kind.DOUBTFUL, odometry=True)
        true += [step] * (at == doubted[0]) + [laps.sighting(key, *each) for each in seen.items()]
        false += [shifted(step)] * (at != doubted[0])
        for end in key, *path.factor.poses:  # Each brings a pose.
            bare = sighted(group, end, (), np.empty((0, dim)), np.empty((0, 0)))
            true.append(Claim((9, at, *end), Kind.PIECE, bare))
    surveyed = places[: rng.integers(2, 6)]
    for n, tag in enumerate(surveyed):
        is_false = n < mistakes.count("survey")
        (false if is_false else true).append(survey(group, tag, tags[tag] + off() * is_false))
    true += [laps.prior(1)] * int(rng.integers(2))
    false += [shifted(laps.prior(0))] * ("prior" in mistakes)
    for _ in range(mistakes.count("sighting")):
        tag = int(rng.choice(places))
        false.append(laps.sighting((0, min(tag, laps.poses - 1)), tag, tags[tag] + off()))
    if laps.poses > 12:
        true += laps.true_closures(int(rng.integers(4)))
        for _ in range(mistakes.count("run")):
            false += laps.false_run(int(rng.integers(1, 5)), np.linalg.norm(off()))
    return World(true + false, set(false), {tag: point for tag, point in tags.items() if tag not in moved})


def worst_sigmas(belief, tags):
    """Of those tags, if they are in the mine's frame."""
    found = belief.map()
    at = [i for i, tag in enumerate(found.ids.tolist()) if tag in tags and found.frames[i] == "mine"]
    gaps = found.means[at] - np.reshape(
        [tags[tag] for tag in found.ids[at].tolist()], (-1, found.means.shape[1])
    )
    return np.einsum("ni,nij,nj->n", gaps, np.linalg.inv(found.covariances[at]), gaps).max(initial=0.0) ** 0.5
