"""Keeps the robot's word on where it is, which rides in its state."""

from collections.abc import Callable, Mapping

import numpy as np

from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.path.locating import (
    as_variable,
    last_window,
    located,
    newest_issued,
    steady_pose,
)
from driftmap.engines.clustered.path.path import Path
from driftmap.engines.clustered.path.view import PathView
from driftmap.engines.clustered.sensors.calibrating import calibration_at
from driftmap.engines.clustered.sensors.lags import lags_of
from driftmap.engines.clustered.wire.pose_report import PoseReport
from driftmap.engines.clustered.wire.rounding import TICKS_PER_S
from driftmap.gaussian.calibration import SOUND_CAMERA, Camera
from driftmap.model.arrays import Floats

_MARGIN = 1.1  # In a doubt's variance, so that not every solve makes a new word.
_ROUNDING = 1e-9


def _holds(wide: Mapping[int, Floats], narrow: Mapping[int, Floats]) -> bool:
    """With the margin, in every direction."""
    gaps = (_MARGIN * wide.get(pose, 0.0) - each for pose, each in narrow.items())
    return all(np.linalg.eigvalsh(gap)[0] >= -_ROUNDING * np.abs(gap).max() for gap in gaps)


class Reporting:
    def __init__(self, time_of: Callable[[int], float]) -> None:
        self._time_of = time_of
        self._given: tuple[Path, Issued, PathView] | None = None
        self._made: tuple[object, PoseReport | None] = None, None
        self._camera = SOUND_CAMERA
        self._doubt: Mapping[int, Floats] = {}

    def note(self, path: Path, issued: Issued, view: PathView, cameras: Mapping[int, Camera]) -> None:
        """How things stand after a step."""
        self._given, self._camera = (path, issued, view), cameras.get(path.robot, SOUND_CAMERA)

    def note_doubt(self, doubt: Mapping[int, Floats]) -> bool:
        """What a solve has added to a pose's covariance, by its id. Returns whether that is news."""
        if is_news := not (_holds(self._doubt, doubt) and _holds(doubt, self._doubt)):
            self._doubt = doubt
        return is_news

    def pose_report(self, is_done: bool) -> PoseReport | None:
        """Of the last shared pose and a steady one."""
        if not self._given:
            return None
        path, issued, view = self._given
        if (end := newest_issued(path.store, issued)) is None:
            return None
        pose, recent = path.store.id_of(end), path.store.blocks[-3:][0].anchor
        forces = view.forces.on(recent, pose)[1].tobytes()
        cover = _MARGIN * self._doubt.get(pose, np.zeros((path.group.dof,) * 2))
        stepped_s = path.times.stepped_s(-1, path.last_seq + 1)
        variables = issued.variables()[-1:].tolist()
        basis = pose, is_done, path.last_seq, variables, forces, cover.tobytes(), self._camera, stepped_s
        if self._made[0] != basis:
            self._made = basis, self._word(path, issued, view, end, cover, is_done)
        return self._made[1]

    def _word(
        self, path: Path, issued: Issued, view: PathView, end: int, cover: Floats, is_done: bool
    ) -> PoseReport | None:
        store, variables, last = path.store, issued.variables(), path.store.id_of(end)

        def word_of(pose: int) -> PoseReport | None:
            lag = lags_of(store, self._camera.lag, np.array([pose]))
            bare, noise = self._bare(path, pose), cover + lag.T @ lag
            if pose in variables:
                return as_variable(path.group, bare, noise)
            if mount := self._camera.mount_at(pose):
                noise[store.group.dim :, store.group.dim :] += mount.moments
            known, number = calibration_at(store, issued, end, end), store.number_from(pose)
            # The word may overtake the last piece. If the pose is in an earlier one, its holder knows less.
            if not is_done and path.are_joints(store.chain(number, end).steps.seqs).any():
                noise += last_window(store, issued, view, number).spreads[-1]
            return located(window, known, view, bare, noise, self._camera.stretch)

        if last in variables:
            return word_of(last)
        steady = word_of(steady_pose(window := last_window(store, issued, view, end)))
        if not (said := word_of(last)):
            return steady
        if steady and not is_done:
            later = store.chain(end, min(end + 1, store.newest)).steps.seqs
            said = said._replace(next_seq=int(later[0]) if len(later) else path.last_seq + 1)
        return said._replace(steady=steady)

    def _bare(self, path: Path, pose: int) -> PoseReport:
        store, number = path.store, path.store.number_from(pose)
        step = store.chain(max(number - 1, store.run_of(number)[0]), number).steps.seqs
        seq = int(step[0]) if len(step) else store.blocks[store.block_of(number)].opened_by
        seq = path.seq_of(pose) if seq is None else seq
        taken_s = path.taken_s(seq) + path.times.stepped_s(seq, path.last_seq + 1)  # By today's clock.
        return PoseReport(pose, self._time_of(pose), int(taken_s * TICKS_PER_S))
