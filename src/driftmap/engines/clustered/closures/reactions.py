"""Lets closures be pulled near the pose that opens a run, where a large fleet can't afford to promote them.

A pull goes straight to the landmarks, so it misses the prior on that pose. The pose's owner makes up for it:
where the forces that it bears would move the pose by δ, given the landmarks, it publishes the force P⁻¹ δ
between the pose and those landmarks. In turn, the prior's force on the pose shifts the closures' ends.

The record may arrive a little after the closure's own, so it is used only where the pose can't swing the map
far.
"""

from collections.abc import Callable, Mapping

import numpy as np

from driftmap.engines.clustered.closures import layout
from driftmap.engines.clustered.closures.window import Window
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.path.store import Stretch
from driftmap.engines.clustered.wire import edges
from driftmap.engines.clustered.wire.contents import Subject
from driftmap.graph.belief import Belief
from driftmap.model.arrays import Floats, Ints

_NOTE = b"h"
_TOLERANCE, _HOLD_TOLERANCE = 0.01, 0.1  # In the pose's own sigmas.


class Reactions:
    def __init__(
        self, own: OwnRecords, swings_map: Callable[[int], bool], notes: Mapping[bytes, bytes]
    ) -> None:
        self.notes: dict[bytes, bytes | None] = {}
        self._own, self._swings_map = own, swings_map
        self._holds = {key: note for key, note in notes.items() if key[:1] == _NOTE}

    def hold(self, stretch: Stretch, window: Window) -> Floats | float:
        """How the window's poses are moved by what holds the opening pose in the shared graph."""
        note = self._holds.get(_NOTE + stretch.anchor.to_bytes(8))
        return window.moves(window.poses[:1], np.frombuffer(note)[None]) if note and stretch.opens else 0.0

    def find_hold(self, stretch: Stretch, window: Window, belief: Belief, robot: int, borne: Floats) -> bool:
        """Work out that force from where the belief has the pose. Returns whether it has changed."""
        end, pose, key = (
            window.end(stretch.anchor),
            (robot, stretch.anchor),
            _NOTE + stretch.anchor.to_bytes(8),
        )
        if end is None or not layout.believed(belief, pose, [end]):
            return False
        seen = window.group.to_local(belief.poses([pose])[0], belief.landmarks(end.landmarks))
        move = -end.gain @ (seen - end.points).ravel() - borne
        known = end.spread @ np.frombuffer(self._holds.get(key, bytes(move.nbytes)))
        if np.abs((move - known) / np.sqrt(end.spread.diagonal())).max() < _HOLD_TOLERANCE:
            return False
        self.notes[key] = self._holds[key] = np.linalg.solve(end.spread, move).tobytes()
        return True

    def can_relieve(self, stretch: Stretch, window: Window) -> bool:
        """Whether a reaction may stand in for promoting the closures near the stretch's anchor."""
        allowed = stretch.opens and (self.is_published(stretch) or not self._swings_map(stretch.anchor))
        return allowed and window.end(stretch.anchor) is not None

    def carried(self, stretch: Stretch, window: Window, poses: Ints, forces: Floats) -> Floats | float:
        """The part of the window's moves that reaches its poses through the shared graph."""
        if not self.is_published(stretch):
            return 0.0
        return window.moves(window.poses[:1], _force(window, poses, forces)[None])

    def update(self, stretch: Stretch, window: Window, poses: Ints, forces: Floats) -> None:
        end = window.end(stretch.anchor)
        assert end
        pull = end.gain.T @ _force(window, poses, forces)
        change = dict(zip(end.landmarks.tolist(), pull.reshape(end.points.shape), strict=True))
        for record in self._own.overlapping(Subject.REACTIONS, stretch.anchor, stretch.anchor):
            claim = self._own.content(record).claim
            assert claim
            old = claim.factors[0]
            assert old.pull is not None
            for landmark, part in zip(old.landmarks, old.pull.reshape(len(old.landmarks), -1), strict=True):
                change[landmark] = change.get(landmark, 0.0) - part
        # The pull that would move the pose by one sigma along each axis in turn.
        scale = np.linalg.norm(end.gain.T / np.sqrt(end.spread.diagonal()), axis=0).min()
        if np.linalg.norm(list(change.values())) > _TOLERANCE * scale:
            nothing = np.empty(0, dtype=np.int64)
            body = edges.encode_pull(stretch.anchor, nothing, nothing, end.landmarks, pull, 0.0)
            self._own.publish(Subject.REACTIONS, stretch.anchor, stretch.anchor, body)

    def is_published(self, stretch: Stretch) -> bool:
        return bool(self._own.overlapping(Subject.REACTIONS, stretch.anchor, stretch.anchor))


def _force(window: Window, poses: Ints, forces: Floats) -> Floats:
    return np.linalg.solve(window.given.spreads[0], window.moves(poses, forces)[0])
