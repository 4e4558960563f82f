"""The edges that robots share through landmarks.

A landmark's belief is the product of one message from each robot that saw it (the sum of that robot's
factor-to-variable messages) and of each distinct survey. The messages travel as records, so every robot can
form the product, and a newer one replaces its predecessor.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from driftmap.engines.loopy.intake import Intake
from driftmap.engines.loopy.sweep import held
from driftmap.engines.loopy.wire import Messages, Packed, Topic, moved
from driftmap.gaussian import regular
from driftmap.gaussian.message import PoseKey
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints
from driftmap.model.messages import Record

BUNDLE = 8  # Landmarks in a record. They are in the order first seen, so a bundle changes together.


def product(parts: list[Messages]) -> Messages:
    """One Gaussian for each landmark, from messages that are all in one frame."""
    means = np.concatenate([part.means for part in parts])
    precisions = np.concatenate([part.precisions for part in parts])
    every = np.concatenate([part.ids for part in parts])
    ids, first, slot = np.unique(every, return_index=True, return_inverse=True)
    total, eta = np.zeros((len(ids), *precisions.shape[1:])), np.zeros((len(ids), means.shape[1]))
    np.add.at(total, slot, precisions)
    np.add.at(eta, slot, times(precisions, means - means[first][slot]))  # Offsets, as coordinates are large.
    shift = regular.solve(held(total), eta[..., None])[..., 0]
    return Messages(parts[0].frame, ids, means[first] + shift, total)


class LandmarkEdges:
    def __init__(self, robot: int) -> None:
        self._robot = robot
        self._held: dict[tuple[int, int, int], tuple[bytes, Messages]] = {}  # By owner, topic and number.
        self._told: dict[int, Messages] = {}  # By bundle.

    def hold(self, record: Record) -> None:
        if record.topic == Topic.LANDMARKS and record.owner == self._robot:
            if (told := self._told.get(record.first)) and _body(told) != record.body:
                del self._told[record.first]  # An earlier life's version has won: say it again.
            return
        messages = Messages.unpacked(msgspec.msgpack.decode(record.body, type=Packed))
        self._held[record.owner, record.topic, record.first] = record.body, messages

    def drop(self, record: Record) -> None:
        self._held.pop((record.owner, record.topic, record.first), None)

    def by_frame(self, extra: Iterable[Messages] = ()) -> dict[PoseKey, Messages]:
        """The product of all that is held, and of `extra`, for each frame; the lowest frame comes first."""
        distinct = {
            body if key[1] == Topic.SURVEY else key: messages
            for key, (body, messages) in sorted(self._held.items(), key=lambda item: item[0])
        }
        parts: dict[PoseKey, list[Messages]] = {}
        for messages in [*distinct.values(), *extra]:
            parts.setdefault(messages.frame, []).append(messages)
        return {frame: product(parts[frame]) for frame in sorted(parts)}

    def deliver(self, intake: Intake) -> None:
        """Gives the robot's own landmarks what the others say, first joining a lower frame if it can."""
        ids, ports = _own(intake)
        graph, group, dim = intake.graph, intake.group, intake.group.dim
        for frame, heard in self.by_frame().items():
            if frame > intake.frame or heard.means.shape[1] != dim:
                continue
            _, ours, theirs = np.intersect1d(ids, heard.ids, return_indices=True)
            variables = graph.ports["variable"][ports[ours]]
            if frame < intake.frame:
                fit = _rigid_fit(graph.variables["value"][variables, :dim], heard.means[theirs])
                if fit is None:
                    continue
                intake.join(frame, group.pose_of(*fit))
            means = graph.variables["value"][graph.ports["variable"][ports]]
            precisions = np.zeros((len(ports), group.dof, group.dof))
            turn = group.rotation(means[ours])
            means[ours, :dim] = heard.means[theirs]
            precisions[ours, :dim, :dim] = turn.mT @ heard.precisions[theirs] @ turn
            graph.hear(ports, means, precisions)
            return

    def own(self, intake: Intake) -> Messages:
        """The robot's present message to each landmark that it has seen."""
        (ids, ports), dim = _own(intake), intake.group.dim
        means, precisions = intake.graph.tell(ports)
        turn = intake.group.rotation(means)
        return Messages(intake.frame, ids, means[:, :dim], turn @ precisions[:, :dim, :dim] @ turn.mT)

    def changed_bundles(self, intake: Intake) -> dict[int, bytes]:
        """The bodies to publish, by bundle. They count as told from now on."""
        own, bodies = self.own(intake), {}
        for number, start in enumerate(range(0, len(own.ids), BUNDLE)):
            new, old = own.where(slice(start, start + BUNDLE)), self._told.get(number)
            if (
                old is None
                or (old.frame, len(old.ids)) != (new.frame, len(new.ids))
                or moved(new.means, new.precisions, old.means, old.precisions).any()
            ):
                self._told[number], bodies[number] = new, _body(new)
        return bodies


def _body(messages: Messages) -> bytes:
    return msgspec.msgpack.encode(messages.packed())


def _own(intake: Intake) -> tuple[Ints, Ints]:
    ports = intake.landmark_ports
    return np.fromiter(ports, np.int64), np.fromiter(ports.values(), np.int64)


def _rigid_fit(ours: Floats, theirs: Floats) -> tuple[Floats, Floats] | None:
    """The rotation and translation that best take our points to theirs; None if they are only a hinge."""
    if len(ours) < ours.shape[1]:
        return None
    left, spread, right = np.linalg.svd((theirs - theirs.mean(axis=0)).T @ (ours - ours.mean(axis=0)))
    if spread[-2] < 1.0:  # In m²: points that close to a pivot say too little about the turn around it.
        return None
    left[:, -1] *= np.linalg.det(left @ right)
    rotation = left @ right
    return rotation, theirs.mean(axis=0) - rotation @ ours.mean(axis=0)
