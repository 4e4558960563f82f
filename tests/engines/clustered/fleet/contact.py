"""Follows a robot through a contact. What it believes at any moment is what it keeps if that ends there."""

import random
from collections import deque
from itertools import pairwise

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.model.messages import Reach
from driftmap.model.ranges import size_of, without
from driftmap.model.spans import Held

NOTHING = np.empty((0, 2), dtype=np.int64)


def lost(before, after):
    """By owner, how many measurements the later snapshot lacks."""
    gone = {
        owner: size_of(without(ranges, after.evidence.included.get(owner, NOTHING)))
        for owner, ranges in before.evidence.included.items()
    }
    return {owner: size for owner, size in gone.items() if size}


def drop_standby(fleet, robot):
    if mapper := fleet.engine(robot)._mapper:
        mapper.solving.standby.give_way()


def moments(fleet, robot, donor, seed, sums_last=False, with_standby=False):
    """A snapshot after each record or sum that the donor hands over. It leaves the robot of no further use.

    Each owner's records come in order, and all else in any order. With odd seeds sums hurry.
    As a rule the robot gives its newest belief, whatever that lacks: see `recovery/standby.py`.
    """
    ours, theirs = (fleet.hosts[each].disk.archive for each in (robot, donor))
    engine, chance, sums = fleet.engine(robot), random.Random(seed), theirs.sums
    queues = [deque(theirs.read(x, ours.prefixes.get(x, 0))) for x in theirs.prefixes if x[0] != robot]
    queues += [deque([sums.between(name, 0, sums.held(name), engine.compose)]) for name in sums.rows]
    haste = 1e-9 if sums_last else 1000.0 if seed % 2 else 1.0
    yield fleet.snapshot(robot)
    while queues := [queue for queue in queues if queue]:
        odds = [len(queue) if isinstance(queue[0], Held) else haste for queue in queues]
        new = chance.choices(queues, odds)[0].popleft()
        if not isinstance(new, Held):
            engine.add_sums(ours.sums.add(new))
        elif change := ours.put(Held(new.record, new.life, new.stop)):
            engine.absorb(change)
        out = engine.step(fleet.now_s, Reach({robot: 0}))
        fleet.hosts[robot].disk.write_notes(out.notes, out.sync)
        if not with_standby:
            drop_standby(fleet, robot)
        yield fleet.snapshot(robot)


def assert_nothing_is_lost(snapshots):
    assert len(snapshots) > 4
    losses = [gone for pair in pairwise(snapshots) if (gone := lost(*pair))]
    assert not losses, f"evidence is lost: {losses}"


def assert_each_is_right(snapshots, logs, within_m=0.01):
    for finding in map(Auditor(logs.get).examine, snapshots):
        assert finding.faults == []
        assert finding.worst_m < within_m, finding.worst_at
        assert finding.smallest_ratio >= 1
