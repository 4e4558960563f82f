"""A planner's query is compared with the best minimum that the audit can find, as a snapshot is."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from driftmap.audit import auditor, batch
from driftmap.audit.checks.queries import examine_queries
from driftmap.audit.observed import Answer, Query
from driftmap.geometry import GROUPS
from driftmap.model import measurements as m
from driftmap.model.answers import PosesJson, estimates_to_json
from driftmap.model.beliefs import Estimates
from tests.audit.worlds import World


@pytest.mark.parametrize("off_m", [0.0, 0.05])
def test_a_query_is_not_held_to_a_poor_minimum_of_the_audits_own(monkeypatch, off_m):
    """A robot drives a closed circle, and the audit's first solve winds it twice around."""
    world, step = World(), GROUPS[2].exp(np.array([0.3, 0, 2 * np.pi / 100])).tolist()
    for n in range(99):
        world.add(m.Odometry, 0, from_=n, to=n + 1, value=step, sigma=[0.01] * 3)
    world.add(m.Closure, 0, pose=99, peer=0, peer_pose=0, value=step, sigma=[0.01] * 3)
    [right] = world.answers()
    twice = GROUPS[2].exp(np.arange(0, 100, 20)[:, None] * [0.3, 0, 4 * np.pi / 100])
    wound = [replace(right, poses=replace(right.poses, means=twice))]
    monkeypatch.setattr(
        auditor, "solve_logs", lambda logs, evidence, hints: batch.solve_logs(logs, evidence, hints or wound)
    )
    means = right.poses.means.copy()
    means[-1, 0] += off_m
    reply = PosesJson(robot=0, peer_age_s=None, poses=estimates_to_json(replace(right.poses, means=means)))
    query = Query(Answer(0, 0, 0, right), "poses", msgspec.json.encode(reply))

    [finding] = examine_queries(auditor.Auditor(world.logs), [query])

    assert finding.compared and finding.worst_m == pytest.approx(off_m, abs=1e-4)


def test_a_path_to_start_from_excuses_no_answer_in_a_worse_minimum():
    world, step = World(), GROUPS[2].exp(np.array([0.3, 0, 2 * np.pi / 100])).tolist()
    for n in range(99):
        world.add(m.Odometry, 0, from_=n, to=n + 1, value=step, sigma=[0.01] * 3)
    world.add(m.Closure, 0, pose=99, peer=0, peer_pose=0, value=step, sigma=[0.01] * 3)
    [right], ids = world.answers(), np.arange(100)
    twice = GROUPS[2].exp(ids[:, None] * [0.3, 0, 4 * np.pi / 100])
    path = Estimates(ids, right.poses.frames[:1] * 100, twice, np.zeros((100, 3, 3)))
    wound = replace(right, poses=replace(right.poses, means=twice[::20]))

    assert not auditor.Auditor(world.logs, paths=lambda _: path).examine(wound).near
