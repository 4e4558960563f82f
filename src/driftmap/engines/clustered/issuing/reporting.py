"""Keeps the robot's word on where it is, which rides in its state."""

from collections.abc import Callable

from driftmap.engines.clustered.path import Path, PathView
from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.path.locating import located, newest_issued
from driftmap.engines.clustered.wire.rounding import TICKS_PER_S
from driftmap.engines.clustered.wire.whereabouts import Whereabouts


class Reporting:
    def __init__(self, time_of: Callable[[int], float]) -> None:
        self._time_of = time_of
        self._given: tuple[Path, Issued, PathView] | None = None
        self._made: tuple[object, Whereabouts | None] = None, None

    def note(self, path: Path, issued: Issued, view: PathView) -> None:
        """How things stand after a step."""
        self._given = path, issued, view

    def whereabouts(self) -> Whereabouts | None:
        if not self._given:
            return None
        path, issued, view = self._given
        if (number := newest_issued(path.store, issued)) is None:
            return None
        pose, recent = path.store.id_of(number), path.store.blocks[-3:][0].anchor
        forces = view.forces.on(recent, pose)[1].tobytes()
        basis = pose, path.last_seq, issued.variables()[-1:].tolist(), forces
        if self._made[0] != basis:
            step = path.store.chain(max(number - 1, path.store.run_of(number)[0]), number).steps.seqs
            taken_s = path.taken_s(int(step[0]) if len(step) else path.seq_of(pose))
            bare = Whereabouts(pose, self._time_of(pose), int(taken_s * TICKS_PER_S))
            self._made = basis, located(path.store, issued, view, bare)
        return self._made[1]
