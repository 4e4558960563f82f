"""One mistake of each kind that the manual says is handled. Robot 0 makes it, in the last shift.

Those in `BEFORE` spoil a sensor or the ground before the fleet drives. Those in `AFTER` spoil the logs.
"""

from dataclasses import replace

import numpy as np

from tests.verdicts.drawn.rigs import between, pick
from tests.verdicts.mines import Camera, Inclinometer, Wheels


def _refit(mine, sensor, **changes):
    mine.sensors[0][sensor] = replace(mine.sensors[0][sensor], **changes)


def _signed(rng, least, most):
    return pick(rng, -1, 1) * between(rng, least, most)


def _offset(mine, rng, least_m, most_m):
    direction = rng.standard_normal(mine.group.dim)
    return direction / np.linalg.norm(direction) * between(rng, least_m, most_m)


def _shift(measurement, by):
    measurement["value"][: len(by)] = np.add(measurement["value"][: len(by)], by).tolist()
    measurement["false"] = True


def _own(mine, kind):
    return [each for each in mine.measurements[0] if each["kind"] == kind and each["t"] >= mine.last_shift_s]


def _some(rng, measurements, share):
    """At least one."""
    count = max(1, round(share * len(measurements)))
    return [measurements[index] for index in rng.choice(len(measurements), count, replace=False)]


def _slip(mine, rng, seconds, spoilt):
    """For that long on the way out. `spoilt` gets a true step, and the share of that time that has gone."""
    seconds = max(seconds, 1 / mine.rig.hz)
    start_s = mine.last_shift_s + rng.uniform(0.1, 0.3) * mine.drive_s

    def slip(t, step):
        return spoilt(step, (t - start_s) / seconds) if start_s < t <= start_s + seconds else None

    _refit(mine, Wheels, slip=slip)


def _ahead(mine, step, metres):
    return mine.group.retract(step, metres * np.eye(mine.group.dof)[0])


def false_step(mine, rng):
    jump_m = _signed(rng, 0.5, 5)
    _slip(mine, rng, 0, lambda step, _: _ahead(mine, step, jump_m))


def stuck_wheels(mine, rng):
    _slip(mine, rng, between(rng, 1, 4), lambda step, _: mine.group.between(step, step))


def spin(mine, rng):
    seconds, metres = between(rng, 2, 6), between(rng, 0.3, 3)
    most_m = 2 * metres / (seconds * mine.rig.hz)
    _slip(mine, rng, seconds, lambda step, share: _ahead(mine, step, most_m * np.sin(np.pi * share) ** 2))


def moved_tag(mine, rng):
    after_s = mine.last_shift_s + rng.uniform(0.3, 0.7) * mine.drive_s
    mine.move_tag(rng.integers(len(mine.tags)), _offset(mine, rng, 0.2, 3), after_s)


def wheel_scale(mine, rng):
    _refit(mine, Wheels, scale=1 + _signed(rng, 0.005, 0.03))


def gyro_bias(mine, rng):
    _refit(mine, Wheels, bias_deg_s=_signed(rng, 0.05, 0.4))


def noisy_wheels(mine, rng):
    _refit(mine, Wheels, roughness=between(rng, 2, 10))


def tag_size(mine, rng):
    _refit(mine, Camera, scale=1 + _signed(rng, 0.01, 0.08))


def late_camera(mine, rng):
    _refit(mine, Camera, lag_poses=max(1, round(between(rng, 0.03, 0.15) * mine.rig.hz)))


def noisy_camera(mine, rng):
    _refit(mine, Camera, roughness=between(rng, 1.5, 8))


def askew_inclinometer(mine, rng):
    _refit(mine, Inclinometer, askew_rad=(_signed(rng, 0.005, 0.04), _signed(rng, 0.005, 0.04)))


def false_survey(mine, rng):
    _shift(pick(rng, *mine.of_kind("survey")), _offset(mine, rng, 0.3, 10))


def false_prior(mine, rng):
    _shift(_own(mine, "pose_prior")[0], _offset(mine, rng, 0.3, 10))


def false_closures(mine, rng):
    for closure in _some(rng, mine.of_kind("closure"), rng.uniform(0, 0.4)):
        _shift(closure, _offset(mine, rng, 0.5, 10))


def false_sightings(mine, rng):
    for sighting in _some(rng, _own(mine, "sighting"), between(rng, 0.003, 0.05)):
        _shift(sighting, [between(rng, 1, 5)])


def misread_ids(mine, rng):
    for sighting in _some(rng, _own(mine, "sighting"), between(rng, 0.003, 0.02)):
        other = (sighting["landmark"] + rng.integers(1, len(mine.tags))) % len(mine.tags)
        sighting.update(landmark=int(other), false=True)


def false_tilts(mine, rng):
    for tilt in _some(rng, _own(mine, "tilt"), between(rng, 0.01, 0.1)):
        _shift(tilt, [0, _signed(rng, 0.03, 0.2)])


def _by_name(*mistakes):
    return {mistake.__name__: mistake for mistake in mistakes}


BEFORE = _by_name(
    *(false_step, stuck_wheels, spin, moved_tag, wheel_scale, gyro_bias, noisy_wheels),
    *(tag_size, late_camera, noisy_camera, askew_inclinometer),
)
AFTER = _by_name(false_survey, false_prior, false_closures, false_sightings, misread_ids, false_tilts)
NONE = "none"
KINDS = [NONE, NONE, NONE, *BEFORE, *AFTER]
OF_NOISE = {"noisy_wheels", "noisy_camera"}


def suited(rig, kind):
    """The rig, with what it needs to make that mistake."""
    if kind in ("askew_inclinometer", "false_tilts"):
        return replace(rig, dim=3, has_tilts=True)
    if kind == "false_survey":
        return replace(rig, surveys=max(rig.surveys, 1))
    if kind == "false_closures":
        return replace(rig, robots=max(rig.robots, 2))
    if kind == "late_camera":  # It is late by whole poses.
        return replace(rig, hz=max(rig.hz, 10))
    return rig
