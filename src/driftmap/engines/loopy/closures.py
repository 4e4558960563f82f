"""The edges that robots share through closures.

The robot that measured a closure owns the factor, and the peer owns the far pose. Each sends the other its
message about that pose in letters. Only a message of a higher version replaces the one that is held.
"""

from collections.abc import Set
from dataclasses import dataclass

import msgspec
import numpy as np

from driftmap.engines.loopy.intake import Intake
from driftmap.engines.loopy.wire import Messages, PoseMessages, moved, row_bytes
from driftmap.gaussian.message import PoseKey
from driftmap.model.arrays import Floats, Ints
from driftmap.model.messages import MAX_LETTER_BYTES, Letter

Edge = tuple[int, PoseKey]  # The peer, and the pose shared with it.

REPEAT_S = 10.0  # Letters get lost, so an unchanged message goes out again this often.
ROUND_BYTES = 3000
HEADER_BYTES = 64
MAX_EARLY = 10_000  # Messages kept about own poses that don't exist yet.


@dataclass(frozen=True)
class Message:
    version: int
    frame: PoseKey
    mean: Floats
    precision: Floats


class ClosureEdges:
    def __init__(self, robot: int) -> None:
        self._robot = robot
        self._heard: dict[Edge, Message] = {}
        self._fresh: dict[Edge, None] = {}  # Heard, and not yet given to the graph.
        self._joined: set[Edge] = set()  # Given to the graph, in its frame.
        self._told: dict[Edge, tuple[float, Message]] = {}

    def read(self, letter: Letter) -> bool:
        """Whether the letter held anything new."""
        content = msgspec.msgpack.decode(letter.body, type=PoseMessages)
        messages, news = Messages.unpacked(content.messages), False
        for pose, mean, precision in zip(
            messages.ids.tolist(), messages.means, messages.precisions, strict=True
        ):
            edge = (letter.sender, (content.owner, pose))
            held = self._heard.get(edge)
            if held.version < content.version if held else len(self._fresh) < MAX_EARLY:
                self._heard[edge] = Message(content.version, messages.frame, mean, precision)
                self._fresh[edge], news = None, True
        return news

    def deliver(self, intake: Intake) -> None:
        """Gives the graph what was heard since last time, first joining a lower frame if a peer is in one."""
        ports = {edge: port for edge in self._fresh if (port := intake.pose_port(*edge)) is not None}
        for edge in ports:
            del self._fresh[edge]
        ports = {
            edge: port for edge, port in ports.items() if len(self._heard[edge].mean) == intake.group.size
        }
        lowest = min((self._heard[edge].frame for edge in ports), default=intake.frame)
        if lowest < intake.frame:
            self._join(intake, lowest)
        usable = [edge for edge in ports if self._heard[edge].frame == intake.frame]
        if not usable:
            return
        graph = intake.graph
        for edge in usable:
            if edge not in self._joined and edge[1][0] != self._robot:
                # The copy has followed the closure so far. At the owner's value, a false closure shows.
                graph.variables["value"][intake.copies[edge[1]]] = self._heard[edge].mean
        self._joined.update(usable)
        means, precisions = _stacked([self._heard[edge] for edge in usable])
        graph.hear(np.array([ports[edge] for edge in usable]), means, precisions)

    def waiting(self, intake: Intake) -> list[int]:
        """The variables that stand for poses whose owners have not answered in this robot's frame."""
        return [copy for pose, copy in intake.copies.items() if (pose[0], pose) not in self._joined]

    def letters(self, intake: Intake, version: int, now_s: float, reachable: Set[int]) -> list[Letter]:
        """One round's letters: the messages that are due, longest unsent first."""
        edges = [edge for edge in intake.pose_ports if edge[0] in reachable]
        if not edges:
            return []
        means, precisions = intake.graph.tell(np.array([intake.pose_ports[edge] for edge in edges]))
        # Until the owner answers, nothing has tested a closure, so its message carries no weight.
        precisions[[edge not in self._joined and edge[1][0] != self._robot for edge in edges]] = 0
        size = row_bytes(intake.group.size, intake.group.dof)
        by_address: dict[tuple[int, int], list[int]] = {}
        for row in self._due(edges, means, precisions, now_s)[: ROUND_BYTES // size].tolist():
            self._told[edges[row]] = now_s, Message(version, intake.frame, means[row], precisions[row])
            by_address.setdefault((edges[row][0], edges[row][1][0]), []).append(row)
        messages = Messages(intake.frame, np.array([pose[1] for _, pose in edges]), means, precisions)
        most, letters = (MAX_LETTER_BYTES - HEADER_BYTES) // size, []
        for (peer, owner), rows in by_address.items():
            for start in range(0, len(rows), most):
                content = PoseMessages(
                    version, owner, messages.where(np.array(rows[start : start + most])).packed()
                )
                letters.append(Letter(self._robot, peer, msgspec.msgpack.encode(content)))
        return letters

    def _due(self, edges: list[Edge], means: Floats, precisions: Floats, now_s: float) -> Ints:
        never = (-np.inf, Message(0, (0, 0), means[0], precisions[0]))
        told = [self._told.get(edge, never) for edge in edges]
        told_s = np.array([when for when, _ in told])
        due = moved(means, precisions, *_stacked([message for _, message in told])) | (
            told_s <= now_s - REPEAT_S
        )
        order = np.argsort(told_s, kind="stable")
        return order[due[order]]

    def _join(self, intake: Intake, frame: PoseKey) -> None:
        """Each shared pose proposes a motion into the frame; the one nearest to the others wins."""
        graph, group = intake.graph, intake.group
        edges = [
            edge for edge in intake.pose_ports if edge in self._heard and self._heard[edge].frame == frame
        ]
        ours = graph.variables["value"][graph.ports["variable"][[intake.pose_ports[edge] for edge in edges]]]
        theirs = np.array([self._heard[edge].mean for edge in edges])
        motions = group.compose(theirs, group.inverse(ours))
        misses = group.from_local(motions[:, None], ours[None, :, : group.dim]) - theirs[None, :, : group.dim]
        intake.join(frame, motions[np.argmin(np.median(np.linalg.norm(misses, axis=-1), axis=1))])


def _stacked(messages: list[Message]) -> tuple[Floats, Floats]:
    return np.array([m.mean for m in messages]), np.array([m.precision for m in messages])
