"""One robot's drive, from its bag: the path by odometry, and each sighting in the odometry's frame."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from itertools import product

import numpy as np
from scipy.spatial.transform import Rotation

from driftmap.formats.bags.frames import Body
from driftmap.formats.bags.messages import TIME, Contents, Stream
from driftmap.formats.bags.named_tags import named_tags
from driftmap.formats.bags.namespaces import of_one_robot
from driftmap.formats.bags.odometry import Stretch, find_odometry, stretches_of
from driftmap.formats.bags.settings import SPACE, Note, Settings
from driftmap.formats.bags.sightings import (
    UNDRIFTED_S,
    Seen,
    each_once,
    own_detections,
    require_one_numbering,
    require_true_stamps,
    sightings_of,
)
from driftmap.formats.bags.stillness import require_true_mounts
from driftmap.formats.bags.tracks import require_rotations
from driftmap.formats.bags.variances import growth_of, is_variance
from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError

_LEAST_SIGMA_M = 0.02  # A camera repeats some of its error, which no scatter shows.
_NO_SCATTER = np.empty((0, 5))
_Z_DOWN, _OPTICAL = np.array([0, 0, 0, 1.0, 0, 0, 0]), np.array([0, 0, 0, -0.5, 0.5, -0.5, 0.5])
# By a word in its name, a frame's pose in one whose x is ahead and whose z is up.
_AXES = {"ned": _Z_DOWN, "frd": _Z_DOWN, "optical": _OPTICAL}


@dataclass(frozen=True)
class Drive:
    frames: tuple[str, str]  # The odometry's: where it is fixed, and what moves.
    stretches: list[Stretch]
    sightings: list[Seen]
    turn: Floats = field(default_factory=SPACE.identity)  # The fixed frame's pose in that of these poses.

    @property
    def poses(self) -> Floats:
        return np.vstack([stretch.path.poses for stretch in self.stretches])

    @property
    def span_s(self) -> tuple[float, float]:
        first, last = self.stretches[0], self.stretches[-1]
        return first.path.times_s[0] + first.slow_s, last.path.times_s[-1]

    @property
    def is_flat(self) -> bool:
        """Whether the odometry knows nothing of height, roll and pitch."""
        ups = SPACE.rotation(self.poses)[:, :2, 2]
        return bool(np.ptp(self.poses[:, 2]) < 1e-3 and np.abs(ups).max() < 1e-3)

    def with_z_up(self) -> "Drive":
        """For a map in 2D. It has the usual axes, where the frames' names say that they have others."""
        fixed, body = (_axes_of(frame) for frame in self.frames)
        if fixed is None and body is not None:  # Odometry that starts from zero has the body's axes.
            is_upright = SPACE.rotation(SPACE.compose(self.poses[0], SPACE.inverse(body)))[2, 2] > 0.5
            fixed = None if is_upright else body
        drive = self._turned(*(SPACE.identity() if axes is None else axes for axes in (fixed, body)))
        moves = np.vstack([np.ptp(stretch.path.poses[:, :3], axis=0) for stretch in drive.stretches]).max(0)
        if moves[2] > np.hypot(*moves[:2]) + _LEAST_SIGMA_M:
            raise InputError(f"it drives along z of {self.frames[0]}, which 2D leaves out; set dimension=3")
        return drive

    def _turned(self, fixed: Floats, body: Floats) -> "Drive":
        order = np.abs(SPACE.rotation(body)).argmax(axis=1)  # Which of its own axes is ahead, left and up.
        axes = np.append(order, order + 3)

        def turned(stretch: Stretch) -> Stretch:
            poses = SPACE.compose(SPACE.compose(fixed, stretch.path.poses), SPACE.inverse(body))
            path = stretch.path._replace(poses=poses)
            return stretch._replace(
                path=path, drifts=stretch.drifts[:, axes], is_stated=stretch.is_stated[:, axes]
            )

        sightings = [
            seen._replace(points=SPACE.from_local(fixed, seen.points), axes=SPACE.rotation(fixed) @ seen.axes)
            for seen in self.sightings
        ]
        return replace(self, stretches=list(map(turned, self.stretches)), sightings=sightings, turn=fixed)

    def sigmas_m(self, settings: Settings, note: Note, earlier: Floats = _NO_SCATTER) -> list[Floats]:
        """Of its sightings. `earlier` is the `scatter` of others by the same sensors."""
        if settings.sigma_m is not None:
            return [np.full(len(seen.points), settings.sigma_m) for seen in self.sightings]
        if not self.sightings:
            return []
        ranges_m = [np.linalg.norm(seen.from_base, axis=1) for seen in self.sightings]
        scatter = np.vstack([earlier, self.scatter()])
        growth = growth_of(scatter[:, 2:], scatter[:, 1], _LEAST_SIGMA_M)
        shown_m = [np.sqrt(np.polyval(growth, x**2)).round(3).clip(_LEAST_SIGMA_M) for x in ranges_m]
        if not all(is_variance(seen.variances).all() for seen in self.sightings):
            ends = dict.fromkeys(f"{end(np.hstack(shown_m)):g}" for end in (np.min, np.max))
            advice = "set sigma_m if you know better"
            note(f"tags state no noise, so by their scatter it is {' to '.join(ends)} m; {advice}")
        pairs = zip(self.sightings, shown_m, strict=True)
        return [np.sqrt(np.where(is_variance(x.variances), x.variances, shown**2)) for x, shown in pairs]

    def scatter(self) -> Floats:
        """A row for each look at a tag but the first: its time, its range, and its three errors."""
        rows = [_NO_SCATTER]
        for seen in self.sightings:
            ranges_m = np.linalg.norm(seen.from_base, axis=1)
            rows.append(np.c_[seen.rows[1:, TIME], (ranges_m[1:] + ranges_m[:-1]) / 2, self._errors_of(seen)])
        return np.vstack(rows)

    def _errors_of(self, seen: Seen) -> Floats:
        """From each look to the next: along the line of sight, and on two axes across it."""
        if not len(moves := np.diff(seen.points, axis=0) / np.sqrt(2)):
            return moves
        bases = self.stretches[seen.stretch].path.at(seen.rows[1:, TIME])[:, :3]
        x, y, z = np.nan_to_num(seen.points[1:] - moves / np.sqrt(2) - bases).T
        turns = Rotation.from_euler("ZY", np.column_stack([np.arctan2(y, x), -np.arctan2(z, np.hypot(x, y))]))
        return np.asarray(turns.apply(moves, inverse=True))


def _axes_of(frame: str) -> Floats | None:
    return next((_AXES[word] for word in frame.lower().split("_")[1:] if word in _AXES), None)


def _has_moved(as_corrected: list[Seen], as_moved: list[Seen], frame: str) -> bool:
    """A new static transform corrects the old, or follows a real move. Only one of those keeps tags still."""
    pairs = ((a, b) for a in as_corrected for b in as_moved if (a.stream, a.stretch) == (b.stream, b.stretch))
    they_differ, jumps_m = False, []
    for pair in pairs:
        apart_m = np.linalg.norm(pair[0].points - pair[1].points, axis=1)
        they_differ |= apart_m.max() > _LEAST_SIGMA_M
        across = np.diff(apart_m > 1e-9) & (np.diff(pair[0].rows[:, TIME]) <= UNDRIFTED_S)
        jumps_m.append([np.linalg.norm(np.diff(seen.points, axis=0)[across], axis=1) for seen in pair])
    if not they_differ:
        return False
    if_corrected_m, if_moved_m = np.hstack(jumps_m)
    if not len(if_moved_m):
        raise InputError(
            f"/tf_static gives {frame} another pose during the drive, and no tag is seen just before and "
            "after. If the first pose was wrong, set sensor_offset. If the sensor was moved, cut the bag"
        )
    return bool(if_moved_m.sum() < if_corrected_m.sum())


def _body_of(contents: Contents, base: str, fixed: str, settings: Settings) -> Body:
    """Two robots' cameras may both have their driver's name."""
    rivals = Body(contents.transforms, base, fixed, settings.odom_frame).rivals(contents.transforms)
    own = {stream: rows for stream, rows in contents.transforms.items() if stream not in rivals}
    body = Body(own, base, fixed, settings.odom_frame)
    for rival, seen in product(rivals, contents.detections):
        if seen.child and (seen.parent == rival.child or body.hangs_under(seen.parent, rival.child)):
            raise InputError(
                f"{rival.parent} has a frame {rival.child} too, so the tags on {seen.topic} may be either "
                "robot's; set tags to the list that this robot's detector publishes"
            )
    return body


def drive_of(contents: Contents, settings: Settings, note: Note, is_whole: bool = True) -> Drive:
    """A part of a drive may well have no tags."""
    contents = of_one_robot(contents)
    fixed, base, odometry = find_odometry(contents, settings, note)
    require_rotations(odometry, "the odometry")
    stretches = stretches_of(odometry, settings, note)
    body = _body_of(contents, base, fixed, settings)

    def place(detections: Mapping[Stream, Floats]) -> Iterator[Seen]:
        return sightings_of(detections, body, stretches, settings, lambda _: None)

    named = named_tags(contents, body, settings, place, note)
    detections = own_detections(contents.detections, body, note) | named
    sightings = [*sightings_of(detections, body, stretches, settings, note)]
    for frame, mounts in body.changed(contents.mounts).items():
        as_moved = [
            *sightings_of(detections, moved := body.remounted(frame, mounts), stretches, settings, note)
        ]
        if _has_moved(sightings, as_moved, frame):
            body, sightings = moved, as_moved
    require_true_stamps(detections, stretches, place)
    require_true_mounts([seen for seen in sightings if seen.stream.parent != body.odom], stretches)
    require_one_numbering(sightings, detections, stretches)
    sightings = each_once(sightings, body)
    if is_whole and detections and not sightings:
        raise InputError(
            "no detection has a position while there is odometry. A camera that is not calibrated gives "
            "every tag at (0, 0, 0); set tags=none to read the odometry alone"
        )
    if is_whole and not (contents.detections or named) and settings.tags != "none":
        if settings.tags:
            children = ", ".join(sorted({stream.child for stream in contents.transforms})) or "none"
            advice = rf"Set tags=none, or tag_frames to a pattern like dock_(\d+) for: {children}"
            raise InputError(f"it has no tags there. {advice}")
        note(f"no tags were read. If it has some, set tags to one of {', '.join(contents.topics)}")
    return Drive((fixed, base), stretches, sightings)
