"""Ordinary drives, with a few measurements at the edges of what a robot admits."""

import numpy as np
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Odometry, PeerSighting, PosePrior, Sighting, Start, Survey
from driftmap.robot.admission import MAX_ID, Admitted, check_values
from driftmap.robot.errors import Refusal
from driftmap.robot.queries import JointQuery, NearbyQuery, PosesQuery, SnapshotQuery
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered

POSES, STEP_M = 160, 0.2


def odd_noise(rng, size):
    ends = [1e-9, 1e9, 1e-6, 1e6, 1e-3, 1e3]
    match rng.integers(4):
        case 0:
            return {"sigma": [float(rng.choice(ends))] * size, "information": None}
        case 1:
            return {"sigma": rng.choice([*ends, 0.05, 0.05, 0.05], size).tolist(), "information": None}
    axes = np.linalg.qr(rng.normal(size=(size, size)))[0]
    weights = rng.choice([1.0, 10.0 ** -rng.choice([6, 10, 12])], size) * 10.0 ** rng.choice(
        [-6, 4, 4, 10, 17]
    )
    matrix = axes * weights @ axes.T
    return {"sigma": None, "information": ((matrix + matrix.T) / 2).tolist()}


def odd_value(rng, value):
    value = np.array(value, dtype=float)
    odd = rng.choice([0.0, 1e8, -1e8, 1e-300, 1e4, np.pi, np.pi / 2], len(value))
    if len(value) == 7:
        odd[3:] = rng.choice([0.5, 2.0, -1.0]) * np.eye(4)[rng.integers(4)]
        return np.where(np.repeat(rng.random(2) < 0.6, [3, 4]), odd, value).tolist()
    return np.where(rng.random(len(value)) < 0.6, odd, value).tolist()


def made_odd(rng, measurement):
    if isinstance(measurement, Start):
        return measurement
    how = rng.integers(5)
    if how < 4:
        measurement = replace(measurement, **odd_noise(rng, min(len(measurement.value), 6)))
    return replace(measurement, value=odd_value(rng, measurement.value)) if how > 2 else measurement


def another(rng, group, pose, peer, peer_pose):
    """A true measurement of any kind."""
    dim, tag, trusted = group.dim, int(rng.integers(8)), bool(rng.random() < 0.3)
    along, noise = np.eye(group.dof)[0] * STEP_M, {"seq": 0, "t": 0.0, "sigma": [0.05] * group.dof}
    between, point = group.exp(along * (peer_pose - pose)).tolist(), noise | {"sigma": [0.05] * dim}
    seen = tag_at(dim, tag, 4.0) - along[:dim] * pose
    polar = [abs(peer_pose - pose) * STEP_M, np.pi * (peer_pose < pose), 0.0][:dim]
    return [
        *[Closure(pose=pose, peer=peer, peer_pose=peer_pose, value=between, trusted=trusted, **noise)] * 4,
        Odometry(from_=pose, to=peer_pose, value=between, **noise),
        PosePrior(pose=pose, value=group.exp(along * pose).tolist(), **noise),
        PeerSighting(pose=pose, peer=peer, peer_pose=peer_pose, value=polar, **point),
        Sighting(pose=pose, landmark=tag, value=seen.tolist(), model="position", trusted=trusted, **point),
        Sighting(pose=pose, landmark=MAX_ID - tag, value=polar, trusted=trusted, **point),
        Survey(landmark=tag, value=tag_at(dim, tag, 4.0).tolist(), **point),
    ][rng.integers(10)]


def admitted(robot, log):
    known, kept = Admitted(robot), []
    for measurement in log:
        try:
            check_values(measurement)
            known.admit([measurement])
        except InputError:
            continue
        kept.append(measurement)
    return renumbered(kept)


def logs_of(seed):
    """By robot, its log and how much of that is its drive."""
    rng = np.random.default_rng(seed)
    group, logs = GROUPS[int(rng.choice([2, 2, 3]))], {}
    for robot in range(2):
        log = drive(group.dim, POSES, seed + robot, STEP_M, spacing_m=4.0, reach_m=6.0)
        if rng.random() < 0.8:
            log.insert(
                0, PosePrior(seq=0, t=0.0, pose=0, value=group.identity().tolist(), sigma=[0.01] * group.dof)
            )
        for at in rng.integers(len(log), size=rng.choice([0, 0, 1, 3])):
            log[at] = made_odd(rng, log[at])
        if rng.random() < 0.15:  # One sensor states the same odd noise throughout.
            kind, size = [(Odometry, group.dof), (Sighting, group.dim)][rng.integers(2)]
            noise = odd_noise(rng, size)
            log = [replace(m, **noise) if isinstance(m, kind) else m for m in log]
        driven = len(admitted(robot, log))
        for pose, peer_pose in rng.integers(POSES, size=(rng.choice([1, 3, 8]), 2)).tolist():
            near = min(pose + 3, POSES - 1) if rng.random() < 0.7 else peer_pose
            log.append(
                made_odd(rng, another(rng, group, pose, int(rng.choice([robot, *[1 - robot] * 4])), near))
            )
        logs[robot] = admitted(robot, [replace(m, t=0.0) for m in log]), driven
    return logs


def ask_everything(table):
    queries = (
        SnapshotQuery(),
        PosesQuery(0, POSES, 7),
        NearbyQuery(80, 20.0),
        JointQuery((2, 3), (5, 150), 80),
    )
    for robot in table.up:
        for query in queries:
            try:
                table.query(robot, query)
            except Refusal as refusal:
                assert refusal.status == 404
        own = table.included(robot).get(robot)
        assert own and own[0][0] <= 1


def play(seed):
    logs = logs_of(seed)
    table = Table({robot: log[: driven if seed % 2 else None] for robot, (log, driven) in logs.items()})
    table.run_for(1.0)
    ask_everything(table)
    table.run_for(6.0)
    for robot, (log, _) in logs.items():
        table.give(robot, log[len(table.logs[robot]) :])
    table.run_for(8.0)
    ask_everything(table)
    table.reboot(0)
    table.reboot(1, notes={})
    table.run_for(8.0)
    ask_everything(table)
    return table
