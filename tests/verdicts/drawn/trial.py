"""Plays a drawn fleet to rest, and holds what its first and last robots tell against the truth."""

import json
from dataclasses import dataclass, field

import numpy as np
from scipy.stats import chi2

from driftmap.audit import batch
from driftmap.robot.queries import NearbyQuery
from tests.engines.clustered.fleet.table import Table
from tests.verdicts.drawn import mistakes
from tests.verdicts.drawn.rigs import DrawnMine, Rig
from tests.verdicts.told import DISPUTED, MISSED, REJECTED, TOO_WIDE, Told, sigmas_off

MOST_SIGMAS = 6.0
MOST_WIDTH = 1.5  # Of a sound fleet's error bars, over the batch's.
UNSETTLED = "it does not settle"


@dataclass
class Outcome:
    failures: list = field(default_factory=list)
    worst_sigmas: float = 0.0
    coverage: float | None = None  # The share of places inside their 95% ellipses.
    is_hidden: bool = (
        False  # Even with no noise, the mistake leaves under six sigma in the batch's residuals.
    )


class Trial:
    def __init__(self, seed):
        self.seed, self.kind = seed, mistakes.KINDS[seed % len(mistakes.KINDS)]
        self.rig = mistakes.suited(Rig.drawn(np.random.default_rng([seed, 0])), self.kind)

    def __str__(self):
        return f"{self.seed} {self.kind} {self.rig}"

    def mine(self, is_exact=False):
        mine, rng = DrawnMine(self.seed, self.rig, is_exact), np.random.default_rng([self.seed, 1])
        if self.kind in mistakes.BEFORE:
            mistakes.BEFORE[self.kind](mine, rng)
        mine.work()
        if self.kind in mistakes.AFTER:
            mistakes.AFTER[self.kind](mine, rng)
        mine.give_form()
        return mine

    def run(self):
        mine, outcome = self.mine(), Outcome(is_hidden=self._is_hidden())
        table = Table(mine.logs())
        table.run_shift()
        if table.settle(30.0) is None:
            outcome.failures.append(f"{UNSETTLED}: {[table.status(robot).reason for robot in table.up]}")
        tellers = [Told(mine, table, robot) for robot in sorted({0, self.rig.robots - 1})]
        misses = {f"{what} on robot {x.robot}": off for x in tellers for what, off in _misses_of(x)}
        worst = max(misses, key=misses.get)
        outcome.worst_sigmas = misses[worst]
        outcome.coverage = float(np.mean(np.square([*misses.values()]) < chi2.ppf(0.95, self.rig.dim)))
        if misses[worst] > MOST_SIGMAS and not outcome.is_hidden:
            outcome.failures.append(f"{MISSED} by {misses[worst]:.1f} sigma, at {worst}")
        if self.kind == mistakes.NONE:
            outcome.failures += _costs_of(tellers[0])
        return outcome

    def _is_hidden(self):
        if self.kind == mistakes.NONE or self.kind in mistakes.OF_NOISE:
            return False
        logs = self.mine(is_exact=True).logs()
        return 2 * batch.solve(logs.get, batch.everything(logs.get, logs)).cost < MOST_SIGMAS**2


def _misses_of(told):
    """How many sigmas each tag and own pose is off, in the mine's frame and as a planner is told of it."""
    mine, dim = told.mine, told.mine.group.dim
    tags = mine.tags_at(np.inf)
    path = {mine.pose_id(index): pose for index, pose in enumerate(mine.poses[told.robot])}
    poses = told.table.engine(told.robot).poses(0, max(path), 1)
    unseen = _moved_unseen(mine)
    for noun, estimates, places in ("tag", told.snapshot.landmarks, tags), ("pose", poses, path):
        rows = zip(
            estimates.ids.tolist(), estimates.frames, estimates.means, estimates.covariances, strict=True
        )
        for name, frame, mean, covariance in rows:
            if frame == "mine" and not (noun == "tag" and name in unseen):
                yield f"{noun} {name}", sigmas_off(mean, covariance, places[name][:dim])
    for origin in poses.ids[:: max(1, len(poses.ids) // 4)].tolist():
        places = mine.group.to_local(path[origin], tags)
        for tag in json.loads(told.table.query(told.robot, NearbyQuery(origin, 10.0)))["landmarks"]:
            if tag["id"] not in unseen:
                off = sigmas_off(tag["mean"], tag["covariance"], places[tag["id"]])
                yield f"tag {tag['id']} from pose {origin}", off


def _moved_unseen(mine):
    """Tags that nobody has seen at their new place."""
    moved = set(np.flatnonzero(np.any(mine.tags != mine.tags_at(np.inf), axis=1)).tolist())
    for sighting in (each for each in mine.of_kind("sighting") if each["landmark"] in moved):
        tag = sighting["landmark"]
        if np.any(mine.tags_at(sighting["t"] - mine.rig.late_s)[tag] != mine.tags[tag]):
            moved.discard(tag)
    return moved


def _costs_of(told):
    """What a fleet with no mistake has lost."""
    lost = told.lost()
    if lost["pose_prior"] or lost["survey"]:
        yield f"{REJECTED}: {dict(lost)}"
    if told.status.disputed:
        yield f"{DISPUTED}: {told.status.disputed}"
    if (ratio := told.finding().median_ratio) > MOST_WIDTH:
        yield f"{TOO_WIDE}: {ratio:.1f} times the batch's"
