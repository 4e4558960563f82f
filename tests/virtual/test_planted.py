"""Bugs that the fault search has to catch, each on a case that passes without it."""

import random
from dataclasses import replace

import numpy as np
import pytest

from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.evidence import raw
from driftmap.engines.clustered.recovery.backlog import Backlog
from driftmap.engines.clustered.recovery.receipts import Receipts
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.custodian import Custodian
from driftmap.engines.clustered.sums.held import HeldSum
from driftmap.engines.clustered.wire.sums import Head, Share
from driftmap.engines.clustered.wire.terms import Addressed
from driftmap.model.beliefs import Progress
from driftmap.model.ranges import without
from driftmap.robot import boot
from driftmap.robot.errors import OtherLogError
from driftmap.robot.front import Front
from driftmap.virtual.fleet import WALL_START_S
from driftmap.virtual.schedule import Episode, spoiling
from driftmap.virtual.search import describe, shrunk
from driftmap.virtual.traps import TrapDisk
from driftmap.virtual.trial import Case, Trial
from driftmap.virtual.worlds import World

SETTINGS = {
    "duration_s": 24,
    "mine.length_m": 60,
    "control.survey_spacing_m": 16,
    "noise.survey_m": 0.02,
    "rates.speed_m_s": 2,
    "rates.poses_per_s": 10,
    "rates.closures_per_min": 5,
    "radio.flapping": 0,
}
MINE = World("small", 1, 3, SETTINGS)


def fault(kind, robot, start_s, end_s, alone_s=0.0):
    return Episode(kind, (robot, *{0, 1, 2} - {robot}), start_s, end_s, 0, alone_s)


def sum_a_resent_message(patch):
    """Each increment to a sum comes twice, and is added twice."""
    share = HeldSum.share

    def doubled(held, side):
        account, table = share(held, side)
        return Share(account, table._replace(vector=2 * table.vector, information=2 * table.information))

    patch.setattr(HeldSum, "share", doubled)


def refuse_a_true_log(patch):
    """Near its end, the log is taken for another's, and the status says nothing."""
    post = Front.post

    def refusing(front, body, wall_s):
        if wall_s > WALL_START_S + 22:
            raise OtherLogError("these seqs are used", front.acknowledged)
        return post(front, body, wall_s)

    patch.setattr(Front, "post", refusing)


def acknowledge_before_the_sync(patch):
    """Each batch is synced only when the next one comes."""
    sync, append = TrapDisk.sync, TrapDisk.append
    patch.setattr(TrapDisk, "sync", lambda disk: None)
    patch.setattr(TrapDisk, "append", lambda disk, entry: (sync(disk), append(disk, entry)))


def count_a_shared_survey_twice(patch):
    """A claim is named after the robot that holds it, not by its content alone."""
    item_of = raw.item_of

    def by_holder(owner, statement, **rest):
        claim = statement.claim and replace(statement.claim, name=(*statement.claim.name, owner))
        return item_of(owner, replace(statement, claim=claim), **rest)

    patch.setattr(raw, "item_of", by_holder)


def reuse_versions_after_a_wipe(patch):
    """Every life numbers its messages as the same stream, so an empty disk starts that stream again."""
    exchange = boot.Exchange
    patch.setattr(boot, "Exchange", lambda robot, life, *rest: exchange(robot, 1, *rest))


def add_a_term_to_two_sums(patch):
    """Whoever is offered a term also opens a sum of its own with it, and nothing checks for overlaps."""
    offer, take = Custodian.offer, Coverage.take

    def twice(custodian, sender, body, now_s):
        term = Addressed.from_bytes(body)
        copy = Addressed(custodian.new_name(), Head(term.head.dim, custodian._own), term.share)
        for each in body, copy.to_bytes():
            offer(custodian, sender, each, now_s)

    def take_regardless(coverage, rows):
        for robot, *pair in rows:
            take(
                coverage,
                [(robot, *new) for new in without(np.array([pair]), coverage.ranges(robot)).tolist()],
            )
        return True

    patch.setattr(Custodian, "offer", twice)
    patch.setattr(Coverage, "take", take_regardless)


def trust_any_disk(patch):
    """As when the robots in reach all know as little as an old disk does."""
    patch.setattr(Backlog, "step", lambda *_: None)


def send_a_term_before_the_sync(patch):
    trust_any_disk(patch)
    write_notes = TrapDisk.write_notes
    patch.setattr(TrapDisk, "write_notes", lambda disk, notes, sync=False: write_notes(disk, notes))


def send_a_sum_before_the_sync(patch):
    patch.setattr(TrapDisk, "_secure", lambda disk, differences: True)


def always_say_settled(patch):
    patch.setattr(ClusteredEngine, "progress", lambda engine: Progress("settled", ""))


def hurry_for_a_query(patch):
    """A query makes the robot issue all that it has."""
    evidence = ClusteredEngine.evidence

    def hurried(engine):
        for mapper in engine._mappers.values():
            mapper._path._waits_since_s = 0.0
        return evidence(engine)

    patch.setattr(ClusteredEngine, "evidence", hurried)


PLANTED = [
    (sum_a_resent_message, [], {"error_bars"}),
    (acknowledge_before_the_sync, [fault("power_loss", 0, 3, 4)], {"saved"}),
    (count_a_shared_survey_twice, [], {"error_bars"}),
    (reuse_versions_after_a_wipe, [fault("wipe", 0, 20, 21)], {"converges", "false_settled"}),
    (add_a_term_to_two_sums, [], {"error_bars"}),
    (send_a_term_before_the_sync, [fault("power_loss", 0, 19.5, 19.6, alone_s=12)], {"custody"}),
    (send_a_sum_before_the_sync, [], {"custody"}),
    (always_say_settled, [], {"false_settled"}),
    (refuse_a_true_log, [], {"refused"}),
    (hurry_for_a_query, [], {"queries"}),
]


@pytest.mark.parametrize(("plant", "episodes", "checks"), PLANTED)
def test_a_planted_bug_is_caught(plant, episodes, checks):
    case = Case(MINE, [fault("replay", 1, 18, 20), *episodes])
    with pytest.MonkeyPatch.context() as patch:
        plant(patch)
        caught = Trial(case, "clustered").run()
    assert caught.violation and caught.violation.check in checks, describe(caught)
    assert Trial(case, "clustered").run().violation is None


def test_a_failure_shrinks_to_the_one_fault_that_causes_it(monkeypatch):
    acknowledge_before_the_sync(monkeypatch)
    kinds = "flap", "power_loss", "pause", "replay"
    episodes = [fault(kind, 0, 1 + 2 * n, 2 + 2 * n) for n, kind in enumerate(kinds)]
    outcome = shrunk(Trial(Case(MINE, episodes), "clustered").run(), "clustered")
    assert (outcome.violation.check, outcome.episodes) == ("saved", [episodes[1]])


def test_receipts_save_a_dead_robots_terms_and_keepers_that_flood_none_are_caught(monkeypatch):
    world = replace(MINE, robots=4, settings=SETTINGS | {"duration_s": 70, "rates.poses_per_s": 5})
    trust_any_disk(monkeypatch)
    violations = []
    for draw in 7, 19:  # Only the second needs receipts, for who has custody.
        *_, split = episodes = spoiling(random.Random(draw), range(4), 78.0)
        case = Case(world, [*episodes, Episode("death", split.robots[2:], 0.0, split.end_s - 1, 0)])
        violations += filter(None, [Trial(case, "clustered").run().violation])
    assert not violations
    monkeypatch.setattr(Receipts, "step", lambda *_: [])
    assert Trial(case, "clustered").run().violation.check == "lost"


@pytest.mark.parametrize(("seed", "dead"), [(0, 1), (7, 2)])
def test_nothing_is_lost_in_such_schedules_with_every_guard_on(seed, dead):
    world = replace(MINE, robots=4, settings=SETTINGS | {"duration_s": 70, "rates.poses_per_s": 5})
    *_, split = episodes = spoiling(random.Random(seed), range(4), 78.0)
    case = Case(world, [*episodes, Episode("death", split.robots[dead:], 0.0, split.end_s - 1, 0)])
    assert Trial(case, "clustered").run().violation is None


def test_trusting_any_disk_is_not_what_gives_an_unsynced_term_away(monkeypatch):
    trust_any_disk(monkeypatch)
    case = Case(MINE, [fault("replay", 1, 18, 20), fault("power_loss", 0, 19.5, 19.6, alone_s=12)])
    assert Trial(case, "clustered").run().violation is None
