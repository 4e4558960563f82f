"""Small fleets drawn from a seed: their sensors and rates, their ground, and the form of their logs."""

from dataclasses import dataclass, replace

import numpy as np

from tests.verdicts.mines import UNMEASURED, Camera, Inclinometer, Mine, Wheels, there_and_back

CAMERAS = {
    "plain": Camera(),
    "sharp": Camera(0.005, 0.001),
    "rough": Camera(0.3, 0.05),
    "positions": Camera(0.03, gives_positions=True),
    "ranges": Camera(0.1, UNMEASURED, reach_m=20),
}
TAGS_IN_VIEW = 3.3
MOST_POSES, MOST_SECONDS = 800, 60  # Of a drive at its top speed, so that a fleet takes seconds to play.
SHIFT_S = 150.0  # From the start of one shift to the start of the next.
POSE_FIELDS = {"pose", "from", "to", "peer_pose"}


def pick(rng, *options):
    return options[rng.integers(len(options))]


def between(rng, least, most):
    """Evenly on a logarithmic scale."""
    return float(f"{np.exp(rng.uniform(np.log(least), np.log(most))):.3g}")


@dataclass(frozen=True)
class Rig:
    dim: int
    robots: int
    hz: int
    sightings_hz: float
    speed_m_s: float
    camera: str
    caution: int  # Stated noise over true noise.
    keyframe_steps: int  # Each step is measured from the last keyframe, and one pose in so many is one.
    has_stamps: bool  # As its pose ids.
    late_s: float  # Sightings are posted so long after their poses.
    shifts: int
    has_tilts: bool
    surveys: int

    @classmethod
    def drawn(cls, rng):
        dim = pick(rng, 2, 2, 3)
        return cls(
            dim=dim,
            robots=pick(rng, 1, 2, 2, 3),
            hz=pick(rng, 1, 2, 5, 10, 10, 20, 50, 100),
            sightings_hz=between(rng, 0.5, 50),
            speed_m_s=between(rng, 0.3, 7),
            camera=pick(rng, "plain", *CAMERAS),
            caution=pick(rng, 1, 1, 1, 3),
            keyframe_steps=pick(rng, 1, 1, 1, 1, 5),
            has_stamps=pick(rng, False, False, False, True),
            late_s=pick(rng, 0, 0, 0, 0, 2, 20),
            shifts=pick(rng, 1, 1, 1, 2),
            has_tilts=pick(rng, False, dim == 3),
            surveys=pick(rng, 0, 2, 4, 4),
        )

    @property
    def length_m(self):
        seconds = min(MOST_SECONDS, MOST_POSES / self.hz)
        return float(np.clip(self.speed_m_s * seconds / 2, 4, 150))

    def sensors(self):
        """Odometry drifts as much in a second at any rate."""
        camera, roughness = CAMERAS[self.camera], 1 / self.caution
        looks_hz = self.sightings_hz / TAGS_IN_VIEW
        every = max(1, round(self.hz / looks_hz))
        per_step = (20 / self.hz) ** 0.5
        fitted = {
            Wheels: Wheels(0.002 * per_step, 0.0005 * per_step, roughness=roughness),
            Camera: replace(camera, every=every, roughness=roughness),
        }
        if self.has_tilts:
            fitted[Inclinometer] = Inclinometer(0.004, every=max(1, self.hz // 2))
        return fitted


class DrawnMine(Mine):
    """The mine of a rig. With `is_exact`, measurements have no noise, and only a mistake leaves residuals."""

    def __init__(self, seed, rig, is_exact=False):
        super().__init__(seed, rig.length_m, rig.dim, bend=0.06)
        self.rig, self._noise = rig, float(not is_exact)
        self.sensors = [rig.sensors() for _ in range(rig.robots)]  # Of the last shift.
        self.last_shift_s = SHIFT_S * (rig.shifts - 1)
        self.legs = there_and_back(rig.length_m, rig.speed_m_s)
        self.drive_s = sum(len(leg(rig.hz)[0]) for leg in self.legs) / rig.hz
        reach_m = CAMERAS[rig.camera].reach_m
        self.hang_tags(2 * reach_m / TAGS_IN_VIEW, -0.7 * reach_m, rig.length_m + 0.7 * reach_m)
        self._keyframe, self._since_keyframe = 0, None

    def work(self):
        """Every robot drives each shift, and then closures and surveys are added."""
        rig = self.rig
        for shift in range(rig.shifts):
            for robot in range(rig.robots):
                sensors = self.sensors[robot] if shift == rig.shifts - 1 else rig.sensors()
                self._keyframe = len(self.poses[robot])
                place = {"start_m": rig.length_m * (robot % 2), "left_m": 0.4 * robot}
                self.drive(robot, self.legs, *sensors.values(), hz=rig.hz, start_s=SHIFT_S * shift, **place)
        for robot in range(1, rig.robots):
            self._close_loops(robot)
        count = len(self.tags) if rig.camera == "ranges" else rig.surveys
        for tag in np.unique(np.linspace(0, len(self.tags) - 1, count).round().astype(int)).tolist():
            self.survey(tag)

    def give_form(self):
        for sighting in self.of_kind("sighting"):
            sighting["t"] += self.rig.late_s
        for each in (each for own in self.measurements.values() for each in own):
            each.update({name: self.pose_id(each[name]) for name in POSE_FIELDS & each.keys()})

    def pose_id(self, index):
        return 1_700_000_000_000_000 + 1_000_000 // self.rig.hz * index if self.rig.has_stamps else index

    def _close_loops(self, robot):
        """With the robot before it, at the same places."""
        own, peers = (np.array(self.poses[each])[:, : self.group.dim] for each in (robot, robot - 1))
        for pose in np.unique(np.linspace(1, len(own) - 2, 6).astype(int)).tolist():
            nearest = int(np.linalg.norm(peers - own[pose], axis=1).argmin())
            self.closure(robot, pose, robot - 1, nearest)

    def _step(self, robot, pose, wheels, hz):
        """The exact steps since the keyframe are joined, and their sum gets the noise."""
        super()._step(robot, pose, replace(wheels, roughness=0.0), hz)
        step = self.measurements[robot][-1]
        value, is_false = np.array(step["value"]), step["false"]
        if pose - 1 > self._keyframe:
            earlier, was_false = self._since_keyframe
            value, is_false = self.group.compose(earlier, value), is_false or was_false
        self._since_keyframe = value, is_false
        stated = self._noisy_pose(value, step["sigma"][0], step["sigma"][-1], wheels.roughness)
        step.update(stated, false=is_false, **{"from": self._keyframe})
        if pose - self._keyframe == self.rig.keyframe_steps:
            self._keyframe = pose

    def _noisy(self, true, sigma, roughness=1.0):
        return super()._noisy(true, sigma, roughness * self._noise)

    def _noisy_pose(self, true, sigma_m, sigma_rad, roughness=1.0):
        return super()._noisy_pose(true, sigma_m, sigma_rad, roughness * self._noise)
