"""A route planner that passes each pillar of a tunnel as closely as its 95% ellipse allows.

    python examples/planner.py

Two scouts have mapped the pillars, from starts that they knew to half a metre. A hauler follows in dust, and
sees only the pillars beside and behind it. Before each leg it asks its own robot where the next pillar is,
*relative to its present pose*. That is known to centimetres, though both are a metre uncertain in the mine.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from driftmap import Fleet
from driftmap.client import RobotClient
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Floats

PLANE = GROUPS[2]
CLEARANCE_M = 1.5  # From the hauler's centre line to a pillar's tag: any less, and it scrapes.
CHI_SQUARE_95 = 5.991  # A 95% ellipse in the plane reaches the root of this many sigmas.
PILLARS = 20
START_SIGMA = np.array([0.5, 0.5, 0.005])
ODOMETRY_SIGMA = np.array([0.004, 0.004, 0.001])  # Over one metre.
SIGHTING_SIGMA = np.array([0.03, 0.005])


def plan_leg(robot: RobotClient, pillar: int, side: int) -> tuple[Floats, float]:
    """A straight leg that ends with the pillar abeam, on the left (`side` 1) or the right (-1).

    Returns the pose at its end, in the frame of the present one, and the margin that it allows.
    """
    seen = robot.relative("pose:now", f"landmark:{pillar}")
    range_m, bearing = np.hypot(*seen.mean), np.arctan2(seen.mean[1], seen.mean[0])
    driving = range_m * ODOMETRY_SIGMA[0] ** 2 * np.eye(2)  # The leg itself is not driven exactly.
    margin_m = 0.0
    for _ in range(3):  # The margin turns the leg a little, and so the direction that matters.
        heading = bearing - side * np.arcsin((CLEARANCE_M + margin_m) / range_m)
        across = np.array([-np.sin(heading), np.cos(heading)])
        margin_m = float(np.sqrt(CHI_SQUARE_95 * across @ (seen.covariance + driving) @ across))
    length_m = range_m * np.cos(bearing - heading)
    return np.array([length_m * np.cos(heading), length_m * np.sin(heading), heading]), margin_m


class Vehicle:
    """Stands in for a real vehicle: it alone knows its true pose, and it reports to its robot process."""

    def __init__(self, robot: RobotClient, pillars: Floats, random: np.random.Generator) -> None:
        self.robot = robot
        self.true_pose: Floats = np.zeros(3)
        self._pillars, self._random = pillars, random
        self._pose, self._seq = 0, 0
        self._unsent: list[dict[str, object]] = []
        start = PLANE.retract(self.true_pose, random.normal(0, START_SIGMA))
        self._note("pose_prior", start, START_SIGMA, {"pose": 0})

    def drive(self, motion: Floats) -> None:
        """Drives until the odometry reads `motion`."""
        sigma = ODOMETRY_SIGMA * np.sqrt(np.hypot(*motion[:2]))
        self.true_pose = PLANE.retract(PLANE.compose(self.true_pose, motion), self._random.normal(0, sigma))
        self._note("odometry", motion, sigma, {"from": self._pose, "to": self._pose + 1})
        self._pose += 1

    def look_at(self, pillars: Sequence[int]) -> None:
        """Sights these pillars, and posts all that is new."""
        for pillar in pillars:
            polar, _ = PLANE.polar(PLANE.to_local(self.true_pose, self._pillars[pillar]))
            value = polar + self._random.normal(0, SIGHTING_SIGMA)
            self._note("sighting", value, SIGHTING_SIGMA, {"pose": self._pose, "landmark": pillar})
        self.robot.post(self._unsent)
        self._unsent = []

    def _note(self, kind: str, value: Floats, sigma: Floats, ids: dict[str, int]) -> None:
        self._unsent.append({"seq": self._seq, "t": 0.0, "kind": kind, "value": value, "sigma": sigma, **ids})
        self._seq += 1


@dataclass(frozen=True)
class Pass:
    """How the hauler went by one pillar."""

    pillar: int
    margin_m: float
    clearance_m: float  # The true one.

    @property
    def broken(self) -> bool:
        return self.clearance_m < CLEARANCE_M


def lay_out(random: np.random.Generator) -> Floats:
    """Pillars about 8 m apart, on the left and the right by turns. The first two are beside the start."""
    places = np.arange(PILLARS)
    nominal = np.column_stack([8.0 * places - 8.0, 2.0 * (-1.0) ** places])
    return nominal + random.uniform(-0.5, 0.5, nominal.shape)


def scout(vehicle: Vehicle, pillars: Floats) -> None:
    """Steers down the middle of the tunnel, and sights every pillar within 10 m."""
    while vehicle.true_pose[0] < pillars[-1, 0]:
        _, off_centre_m, heading = vehicle.true_pose
        vehicle.drive(np.array([1.0, 0.0, -0.1 * off_centre_m - 0.5 * heading]))
        ranges_m = np.linalg.norm(pillars - vehicle.true_pose[:2], axis=1)
        vehicle.look_at(np.flatnonzero(ranges_m < 10).tolist())


def drive_route(robots: Sequence[RobotClient], settle: Callable[[], object], seed: int) -> Iterator[Pass]:
    """The last robot is the hauler's. It sets off when `settle` returns, with the scouts' map in hand."""
    random = np.random.default_rng(seed)
    pillars = lay_out(random)
    *scouts, hauler = (Vehicle(robot, pillars, random) for robot in robots)
    for vehicle in scouts:
        scout(vehicle, pillars)
    hauler.look_at([0, 1])
    settle()
    for pillar in range(2, PILLARS):
        side = 1 if pillar % 2 == 0 else -1
        leg, margin_m = plan_leg(hauler.robot, pillar, side)
        hauler.drive(leg)
        hauler.look_at([pillar - 1, pillar])
        yield Pass(pillar, margin_m, side * PLANE.to_local(hauler.true_pose, pillars[pillar])[1])


def main() -> None:
    with Fleet(robots=3) as fleet:
        robots = [fleet.robot(robot) for robot in fleet.robots]
        for each in drive_route(robots, fleet.wait_until_settled, seed=0):
            outcome = f"{'SCRAPED' if each.broken else 'clear'} at {each.clearance_m:.3f} m"
            print(f"pillar {each.pillar:2}: margin {each.margin_m:.3f} m, {outcome}")
        in_mine_m = np.sqrt(CHI_SQUARE_95 * robots[-1].map().covariances[-1, 1, 1])
        print(f"The last pillar's ellipse in the mine's frame would have asked for {in_mine_m:.2f} m.")


if __name__ == "__main__":
    main()
