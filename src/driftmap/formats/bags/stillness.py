"""Tags stand still while the robot drives. That shows which frames are tags, and a sensor's axes."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.optimize import least_squares
from scipy.spatial.transform import Rotation

from driftmap.formats.bags.messages import POSITION, TIME
from driftmap.formats.bags.odometry import Stretch
from driftmap.formats.bags.settings import SPACE
from driftmap.formats.bags.sightings import UNDRIFTED_S, Seen
from driftmap.model.arrays import Floats, Ints
from driftmap.model.errors import InputError

_LEAST_MOVE_M = 0.3  # Of a tag in the robot's view, between two looks. Less says nothing of either.
_STILL = 0.3  # A tag moves in the world by less than this share of that.
_CALIBRATED_RAD = np.radians(5)  # A robot finds a mount's error of up to this for itself.
_LEAST_SLIDE_M = 0.02
_FEWEST_PAIRS, _MOST_PAIRS = 10, 2000
_BETTER = 2.0  # Another turn of the sensor is believed if it leaves tags so many times stiller.


def _far_pairs(seen: Seen) -> tuple[Ints, Ints]:
    """Looks that are half a pass apart, so that a slide shows above the noise and the drift."""
    times_s = seen.rows[:, TIME]
    passes = np.split(np.arange(len(times_s)), 1 + np.flatnonzero(np.diff(times_s) > UNDRIFTED_S))
    first = np.concatenate([looks[: len(looks) // 2] for looks in passes])
    second = np.concatenate([looks[len(looks) - len(looks) // 2 :] for looks in passes])
    second = np.minimum(second, times_s.searchsorted(times_s[first] + UNDRIFTED_S, side="right") - 1)
    has_moved = np.linalg.norm(seen.from_base[first] - seen.from_base[second], axis=1) > _LEAST_MOVE_M
    return first[has_moved], second[has_moved]


def stands_still(looks: Sequence[Seen]) -> bool:
    """Whether one frame is shown to be fixed in the world, and not on the robot or under way itself."""
    shares = [np.empty(0)]
    for seen in looks:
        first, second = _far_pairs(seen)
        in_world, in_view = (
            np.linalg.norm(x[first] - x[second], axis=1) for x in (seen.points, seen.from_base)
        )
        shares.append(in_world / in_view)
    return bool(len(every := np.concatenate(shares)) and np.median(every) < _STILL)


class _Pairs(NamedTuple):
    """One sensor's. The first axis of each array is the two looks."""

    sensors: Floats  # Its pose in the odometry's frame.
    positions: Floats  # The tag's, as it was detected.

    def slides_m(self, turn: Rotation) -> Floats:
        """How far each tag moves in the world, if the detector's axes are so turned from the stated ones."""
        first, second = (SPACE.from_local(x, turn.apply(at)) for x, at in zip(*self, strict=True))
        return second - first

    def unrest_m(self, turn: Rotation) -> float:
        return float(np.median(np.linalg.norm(self.slides_m(turn), axis=1)))

    def stillest(self, near: Rotation, within_rad: float = np.inf) -> Rotation:
        fit = least_squares(
            lambda more: self.slides_m(near * Rotation.from_rotvec(more)).ravel(),
            np.zeros(3),
            bounds=(-within_rad, within_rad),
            loss="soft_l1",
            f_scale=_LEAST_SLIDE_M + self.unrest_m(near),
        )
        return near * Rotation.from_rotvec(fit.x)


def require_true_mounts(sightings: Sequence[Seen], stretches: Sequence[Stretch]) -> None:
    """A sensor whose transform is far out makes each tag slide, and one turn of it holds them all still."""
    by_sensor: dict[str, list[Seen]] = defaultdict(list)
    for seen in sightings:
        by_sensor[seen.stream.parent].append(seen)
    for sensor, own in by_sensor.items():
        if len((pairs := _pairs_of(own, stretches)).sensors[0]) < _FEWEST_PAIRS:
            continue
        stated = pairs.stillest(Rotation.identity(), _CALIBRATED_RAD)
        if (unrest_m := pairs.unrest_m(stated)) < _BETTER * _LEAST_SLIDE_M:
            continue
        square = min(Rotation.create_group("O"), key=pairs.unrest_m)  # Axes are mostly mixed up whole.
        best = min((pairs.stillest(near) for near in (square, stated)), key=pairs.unrest_m)
        if unrest_m > _BETTER * (least_m := pairs.unrest_m(best)):
            turn = square if pairs.unrest_m(square) < least_m + (unrest_m - least_m) / 10 else best
            angle = np.degrees(turn.magnitude())
            mount = SPACE.compose(own[0].mounts[0], np.r_[0.0, 0.0, 0.0, turn.as_quat()])
            raise InputError(
                f"tags slide by {pairs.unrest_m(Rotation.identity()):.2g} m as the robot passes them, and "
                f"would stand still if the sensor {sensor} were turned by {angle:.0f}°. "
                "So its transform is not that of the detector's axes, or the odometry's base is not the "
                f"robot's. Mend it, or set sensor_offset={','.join(f'{x + 0:.4g}' for x in mount.round(4))}"
            )


def _pairs_of(sightings: Sequence[Seen], stretches: Sequence[Stretch]) -> _Pairs:
    """An even sample, if there are many."""
    chosen = [np.array(_far_pairs(seen)) for seen in sightings]
    step = 1 + sum(looks.shape[1] for looks in chosen) // _MOST_PAIRS
    sensors: list[Floats] = [np.empty((2, 0, SPACE.size))]
    positions: list[Floats] = [np.empty((2, 0, 3))]
    for number, stretch in enumerate(stretches):
        own = [
            (x, looks[:, ::step]) for x, looks in zip(sightings, chosen, strict=True) if x.stretch == number
        ]
        if own:
            rows = np.hstack([seen.rows[looks] for seen, looks in own])
            bases = stretch.path.at(rows[..., TIME].ravel()).reshape(2, -1, SPACE.size)
            sensors.append(SPACE.compose(bases, np.hstack([seen.mounts[looks] for seen, looks in own])))
            positions.append(rows[..., POSITION])
    return _Pairs(np.hstack(sensors), np.hstack(positions))
