"""The client's clearance on a robot's map, beside the batch solution and the truth.

Each route is one straight leg in a straight tunnel, so the audit needs none of the client's geometry:
the room is the distance to one wall, less the map's error towards it, less the drift since the last tag.
"""

from collections.abc import Sequence

import numpy as np
from scipy.special import chdtri

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import LEAST_RATIO, Finding
from driftmap.audit.observed import Answer, Leg, Legs
from driftmap.audit.solving.problem import MINE, UNKNOWN
from driftmap.audit.solving.solution import SOLVED_M, Solution
from driftmap.audit.streamed.abstract import whole
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, Estimates
from driftmap.model.source import Truth

_ROUNDING_M = 1e-6
# As the manual has them, whatever the client goes by.
_SIGHT_M, _DRIFT, _BELOW_M, _ABOVE_M = 15.0, 0.02, 1.0, 5.0


def examine_clearances(
    auditor: Auditor, answers: Sequence[Answer], legs_of: Legs, hints: Sequence[Snapshot] = ()
) -> list[Finding]:
    """A finding for each answer that gives a route in the mine's frame, for `promises.error_bars`."""
    findings = []
    for _, snapshot in auditor.parsed(answers):
        if (solution := auditor.solution(snapshot, hints)) is None or solution.last_step_m > SOLVED_M:
            continue
        finding, snapshot, truth = Finding(snapshot.robot), whole(snapshot), auditor.truths([])
        for leg in legs_of(snapshot):
            _note(finding, leg, snapshot.landmarks, solution, truth)
        findings += [finding] * bool(finding.clearances or finding.faults)
    return findings


def _unseen_m(given: Leg, tags: Estimates) -> Floats:
    """How far the vehicle must have driven, by any way, since it could see the tag that it goes by."""
    ranges_m = np.linalg.norm(tags.means[tags.ids.searchsorted(given.tags), :2] - given.points[:, :2], axis=1)
    return (ranges_m - _SIGHT_M).clip(0)


def _in_plain_sight(given: Leg, tags: Estimates) -> Ints:
    """The sound tags that hang beside the route, between its walls and over its floor, if it has one."""
    start, step = given.points[0], given.points[-1] - given.points[0]
    shares = (tags.means - start)[:, :2] @ step[:2] / (step[:2] @ step[:2])
    offsets = tags.means - start - np.outer(shares, step)
    is_seen = (
        (shares >= 0) & (shares <= 1) & (abs(offsets[:, :2] @ given.across - given.aside_m) < given.room_m)
    )
    if len(step) == 3:
        is_seen &= (
            (offsets[:, 2] > -_BELOW_M) & (offsets[:, 2] < _ABOVE_M) & (abs(step[2]) < np.hypot(*step[:2]))
        )
    return tags.ids[is_seen & np.isin(tags.frames, MINE_FRAME) & ~np.isin(tags.ids, tags.disputed)]


def _note(
    finding: Finding,
    given: Leg,
    tags: Estimates,
    solution: Solution,
    truth: Truth | None,
) -> None:
    if (given.tags < 0).any() and len(seen := _in_plain_sight(given, tags)):
        why = f": {given.refusal}" * bool(given.refusal)
        finding.faults.append(f"gives no clearance for a route that passes tag {seen[0]}{why}")
    found = solution.variables.landmarks(given.tags)
    if (given.tags < 0).any() or UNKNOWN in found or not solution.ties.tied(found, MINE).all():
        return  # It claims no room, or else its map is at fault.
    gate, across = chdtri(2, 1 - given.confidence), given.across
    room_m = given.room_m - given.aside_m - np.sqrt(gate) * _DRIFT * _unseen_m(given, tags)

    def excess_m() -> Floats:
        variances = solution.covariances(found, MINE)[:, :2, :2] @ across @ across
        return given.clearances_m - (room_m - LEAST_RATIO * np.sqrt(gate * variances))

    if len(doubted := np.unique(found[(excess_m() > _ROUNDING_M) & ~solution.exact(found, MINE)])):
        solution.sharpen([(variable, MINE) for variable in doubted.tolist()])
    if (over_m := excess_m() * solution.exact(found, MINE)).max() > _ROUNDING_M:
        tag = given.tags[over_m.argmax()]
        finding.faults.append(
            f"gives a route {over_m.max():.3f} m more clearance than the batch, by tag {tag}"
        )
    finding.clearances += len(found)
    if not truth:
        return
    is_known = np.array([x in truth.landmarks and x not in truth.second_places for x in given.tags.tolist()])
    rows = tags.ids.searchsorted(ids := given.tags[is_known])
    errors = np.reshape([truth.landmarks[tag][:2] for tag in ids.tolist()], (-1, 2)) - tags.means[rows, :2]
    is_clear = (
        given.clearances_m[is_known] <= given.room_m - np.abs(given.aside_m - errors @ across) + _ROUNDING_M
    )
    finding.truly_clear = np.append(finding.truly_clear, is_clear)
    # How often the truth may be outside the tags' ellipses is for `coverage` to judge.
    squares = np.einsum("ni,nij,nj->n", errors, np.linalg.pinv(tags.covariances[rows, :2, :2]), errors)
    if len(wrong := ids[~is_clear & (squares < gate)]):
        finding.faults.append(f"gives a route more clearance than it has, though tag {wrong[0]} is as stated")
