"""A scenario as a `Source`."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement
from driftmap.model.source import FaultEvent, LinkEvent, Truth
from driftmap.world.centre_lines import read_drawing
from driftmap.world.chance import Chance
from driftmap.world.closures import ClosurePlanner
from driftmap.world.datum_shifts import Sheet
from driftmap.world.decline import decline_tunnels
from driftmap.world.faults import battery_ends_s, fault_events
from driftmap.world.grid import Grid
from driftmap.world.headings import HEIGHTS_M
from driftmap.world.layout import LEVEL_DROP_M, generated_tunnels
from driftmap.world.links import Links
from driftmap.world.mine import Mine
from driftmap.world.routes import Routes
from driftmap.world.scenario import OutlierSettings, RateSettings, Scenario
from driftmap.world.stations import hang_stations
from driftmap.world.stream import Sighted, Stream, World
from driftmap.world.tags import Tags

DRAWING_STEP_M = 5.0
_UNMADE_SHARE, _MOST_UNMADE = 0.2, 1000  # Of the closures that a scenario asks for.


class Shift:
    """Holds the mine and the routes. Measurements and link events are made as they are asked for."""

    def __init__(
        self, scenario: Scenario, hung: Mapping[int, list[float]] | None = None, sheet: Sheet | None = None
    ) -> None:
        """`hung` is where earlier shifts have left their tags, by id. A drawn mine keeps them and `sheet`."""
        self.scenario, self.name, self.duration_s = scenario, scenario.name, scenario.duration_s
        self.shared_channel = scenario.radio.shared_channel
        chance = Chance(scenario.seed)
        digging = chance if scenario.mine.seed is None else Chance(scenario.mine.seed)
        self.grid: Grid | None = None
        self.drawing_origin = scenario.mine.origin if scenario.mine.centre_lines else ()
        self.notes: list[str] = []
        drawing = None
        if scenario.mine.centre_lines is None:
            dig = decline_tunnels if scenario.mine.layout == "decline" else generated_tunnels
            tunnels = dig(scenario, digging.generator("layout"))
        else:
            path, plain = Path(scenario.mine.centre_lines), scenario.tags.along == "tunnels"
            drawing = read_drawing(
                path, scenario.dimension, scenario.mine.join_crossings, plain, sheet, scenario.mine.units
            )
            tunnels, grid, self.notes = drawing.tunnels, drawing.grid, drawing.notes
            self.grid = grid and replace(grid, origin=scenario.mine.origin)
        self.mine = Mine(GROUPS[scenario.dimension], tunnels)
        self._stations = hang_stations(scenario.stations, self.mine, drawing.radios if drawing else [])
        self.stations = self._stations.ids
        self.robots: Sequence[int] = [*range(scenario.robots), *self.stations]
        for key, robot in scenario.named_robots():
            if robot not in self.robots:
                raise InputError(f"{key}: there is no robot {robot}, among {len(self.stations)} fixed radios")
        if scenario.stations.backbone_kbps and not self.stations:
            self.notes.append("the mine has no fixed radios, so stations.backbone_kbps is unused")
        stop_s = battery_ends_s(scenario, chance.generator("batteries"))
        routes, planner = self._routes_and_closures(stop_s, chance)
        tags = Tags(scenario, self.mine, digging, drawing, hung)
        robots, priors = (
            np.arange(scenario.robots),
            int(np.ceil(scenario.control.priors * scenario.robots - 1e-9)),
        )
        misplaced = chance.generator("wrong priors").permutation(priors)[: scenario.outliers.wrong_priors]
        self._world = World(
            scenario=scenario,
            routes=routes,
            tags=tags,
            moves=tags.moves(scenario, routes, chance.generator("moves")),
            planner=planner,
            origin=np.array(scenario.mine.origin or [0.0] * scenario.dimension),
            has_prior=robots < priors,
            wrong_prior=np.isin(robots, misplaced),
            chance=chance,
        )

    def _routes_and_closures(self, stop_s: Floats, chance: Chance) -> tuple[Routes, ClosurePlanner]:
        """A closure needs a place where a peer has been. At the usual rate they come as routes cross."""
        rates, usual = self.scenario.rates, RateSettings().closures_per_min

        def planned(in_pairs: bool) -> tuple[Routes, ClosurePlanner, bool]:
            scenario = replace(self.scenario, rates=replace(rates, in_pairs=in_pairs))
            routes = Routes(scenario, self.mine, stop_s, chance.generator("routes"))
            planner = ClosurePlanner(scenario, routes, chance.of("closures"))
            return routes, planner, planner.unmade > _UNMADE_SHARE * planner.asked

        def shortfall() -> str:
            made = f"about {planner.asked - planner.unmade:,} of the {planner.asked:,} closures"
            return f"the robots' routes cross too seldom, and allow {made} of rates.closures_per_min"

        routes, planner, is_short = planned(bool(rates.in_pairs))
        is_dense = rates.closures_per_min > usual and planner.unmade > _MOST_UNMADE
        if is_short and is_dense and rates.in_pairs is None:
            routes, planner, is_short = planned(True)
            if is_short:
                raise InputError(f"{shortfall()}; give more robots, a longer shift or a lower rate")
            self.notes.append("the robots drive in pairs, so that they can make rates.closures_per_min")
        elif is_short and rates.closures_per_min != usual:
            self.notes.append(shortfall() + "; set rates.in_pairs=true for more" * (not rates.in_pairs))
        return routes, planner

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return iter(()) if robot in self.stations else Stream(self._world, robot).measurements(first_seq)

    def sightings(self, robot: int, stretch: int) -> Sighted | None:
        """Of a log's stretches 0, 1..., and None after the last. They cost far less than the measurements."""
        return None if robot in self.stations else Stream(self._world, robot).sightings(stretch)

    def links(self, from_s: float = 0.0) -> Iterator[LinkEvent]:
        """The events that give the links' states from that time on. The first may be a little earlier."""
        return self.link_model().events(from_s)

    def link_model(self) -> Links:
        return Links(self.scenario, self._world.routes, self._stations, self._world.chance.of("links"))

    @property
    def world(self) -> World:
        return self._world

    def faults(self) -> Sequence[FaultEvent]:
        return fault_events(self.scenario, self._world.routes.stop_s, self._world.chance.generator("faults"))

    def truth(self, robots: Sequence[int] | None = None) -> Truth:
        """Every landmark where it ends, and the poses that a snapshot holds. `true_poses` gives any other."""
        world, tags = self._world, self._world.tags

        def by_id(places: Floats, chosen: Bools) -> dict[int, list[float]]:
            return dict(zip(tags.ids[chosen].tolist(), world.placed(places[chosen]).tolist(), strict=True))

        truth = Truth(
            landmarks=by_id(world.moves.positions, ~tags.is_twin),
            second_places=by_id(tags.positions, tags.is_twin | np.isfinite(world.moves.at_s)),
        )
        for robot in self.robots if robots is None else robots:
            if robot in self.stations:
                continue
            poses = self.poses_of(robot)[::SNAPSHOT_POSE_STEP]
            truth.poses[robot] = dict(
                zip(poses.tolist(), self.true_poses(robot, poses).tolist(), strict=True)
            )
            if self.scenario.outliers != OutlierSettings() or self.scenario.tags.moved:
                truth.false += [(robot, seq) for seq in Stream(world, robot).false_seqs()]
        return truth

    def poses_of(self, robot: int) -> Ints:
        """The ids of those in its log."""
        poses = np.arange(self._world.planner.pose_counts[robot])
        return poses[~self._world.is_leaf(robot, poses)]

    def true_poses(self, robot: int, poses: Ints | Sequence[int]) -> Floats:
        return self._world.placed(self._world.true_poses(robot, np.asarray(poses, dtype=np.int64)))

    def positions(self, t: float | Floats) -> Floats:
        """Where each robot really is, at one time or each at its own. Robots stand still after the end."""
        times = np.full(len(self.robots), np.clip(t, 0.0, self.duration_s))[: self.scenario.robots]
        fixed = self.mine.pose_at(self._stations.tunnel, self._stations.along_m)
        poses = np.vstack([self._world.routes.poses(np.arange(len(times)), times), fixed])
        return self._world.placed(poses[:, : self.scenario.dimension])

    def centre_lines(self) -> list[Floats]:
        """Each tunnel as a line of points, for drawing."""
        lines = []
        for tunnel, length_m in enumerate(self.mine.lengths_m):
            along_m = np.linspace(0, length_m, 2 + int(length_m / DRAWING_STEP_M))
            poses = self.mine.pose_at(np.full(len(along_m), tunnel), along_m)
            lines.append(self._world.placed(poses[:, : self.scenario.dimension]))
        return lines

    def levels(self) -> list[tuple[float, float, float]]:
        """Of a generated 3D mine, top first: each level's height, and its lowest floor and highest tag."""
        floors_m: dict[int, list[float]] = defaultdict(list)
        for tunnel in self.mine.tunnels:
            if tunnel.level is not None and self.scenario.dimension == 3:
                floors_m[tunnel.level] += tunnel.points[:, 2].tolist()
        top_m = float(self._world.origin[-1])
        return [
            (top_m - LEVEL_DROP_M * level, top_m + min(floors), top_m + max(floors) + HEIGHTS_M[1])
            for level, floors in sorted(floors_m.items())
        ]

    def scenario_json(self) -> bytes:
        """Every setting, as a file that `load_scenario` reads back."""
        return msgspec.json.format(msgspec.json.encode(self.scenario))
