"""One robot's measurements, made a window at a time.

A `Plan` says which measurements exist, and needs little geometry. Seeking a `seq` or listing the false
measurements reads plans only; values are worked out for the windows that are really yielded.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice

import numpy as np
from msgspec.structs import replace

from driftmap.keyframes.folding import Folder
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.measurements import Closure, Measurement, Odometry, PosePrior, Sighting, Start, Survey
from driftmap.world.chance import Chance
from driftmap.world.closures import ClosurePlanner, Closures
from driftmap.world.inclinometers import Inclinometer
from driftmap.world.routes import Routes
from driftmap.world.scenario import Scenario
from driftmap.world.tags import BLUNDER_M, Moves, Tags

WINDOWS_PER_SEEK = 64
DECIMALS = 9  # Far below any noise, and it shortens the JSON by a third.
BLUNDER_RAD = 0.2


@dataclass(frozen=True)
class World:
    """What all the streams of a shift share."""

    scenario: Scenario
    routes: Routes
    tags: Tags
    moves: Moves
    planner: ClosurePlanner
    origin: Floats
    has_prior: Bools
    wrong_prior: Bools
    chance: Chance

    def true_poses(self, robot: Ints | int, poses: Ints) -> Floats:
        """Relative to `origin`."""
        return self.routes.poses(robot, poses / self.scenario.rates.poses_per_s)

    def keyframes(self, robot: int, poses: Ints) -> Ints:
        """The pose from which each of those is measured."""
        rates, before = self.scenario.rates, np.maximum(poses - 1, 0)
        if not rates.keyframe_m:
            return before
        marked_s = self.routes.marked_s(robot, before / rates.poses_per_s, rates.keyframe_m)
        return np.ceil(marked_s * rates.poses_per_s).astype(np.int64).clip(0, before)

    def is_leaf(self, robot: int, poses: Ints) -> Bools:
        """Those that the log lacks, since what they measure is moved to their keyframes."""
        if not self.scenario.has_leaves:
            return np.zeros(len(poses), np.bool_)
        return (self.keyframes(robot, poses + 1) < poses) & (poses + 1 < self.planner.pose_counts[robot])

    def placed(self, values: Floats) -> Floats:
        """Poses or points in the mine's frame."""
        return values + np.pad(self.origin, (0, values.shape[-1] - len(self.origin)))


@dataclass(frozen=True)
class Plan:
    """Listed by kind: a step to each pose, then sightings, surveys, closures and tilts."""

    poses: Ints
    false_step: Bools  # A slip; or, for the first pose, a wrong prior.
    sighting_pose: Ints
    sighting_tag: Ints
    misread: Bools
    survey_pose: Ints
    survey_tag: Ints
    closures: Closures
    tilt_pose: Ints
    is_leaf: Bools  # By pose. The step to one is measured, but not posted.

    @property
    def pose_of_each(self) -> Ints:
        others = self.sighting_pose, self.survey_pose, self.closures.pose, self.tilt_pose
        return np.concatenate([self.poses, *others])

    @property
    def order(self) -> Ints:
        """From the list by kind to the order of `seq`."""
        order = np.argsort(self.pose_of_each, kind="stable")
        return order[~np.isin(order, np.flatnonzero(self.is_leaf))] if self.is_leaf.any() else order


@dataclass(frozen=True)
class Sighted:
    """The sightings among `count` consecutive measurements of one robot."""

    count: int
    places: Ints  # Among those measurements.
    landmarks: Ints
    times_s: Floats


class Stream:
    def __init__(self, world: World, robot: int) -> None:
        self._world, self._robot, self._chance = world, robot, world.chance.of("robot", robot)
        self._group, self._noise = world.routes.mine.group, world.scenario.noise
        self._hz = world.scenario.rates.poses_per_s
        self._bounds = world.planner.window_bounds(robot)
        self._inclinometer = Inclinometer(world.scenario, world.chance, robot)
        wheels, gyro = self._chance.generator("calibration").standard_normal(2)
        self._scale = self._noise.odometry_scale * np.exp(wheels * self._noise.odometry_scale_spread)
        self._bias_rad_s = self._noise.heading_bias + gyro * self._noise.heading_bias_spread
        turn = np.array([self._noise.camera_roll, self._noise.camera_pitch, self._noise.camera_yaw])
        turn += self._chance.generator("camera's mount").standard_normal(3) * self._noise.camera_spread
        self._mount = np.append(np.zeros(self._group.dim), turn[self._group.dim - self._group.dof :])

    def measurements(self, first_seq: int) -> Iterator[Measurement]:
        first_window, seq = self._seek(first_seq)
        for window in range(first_window, len(self._bounds) - 1):
            made = self._made(self._plan(window, 1), seq)
            yield from islice(made, max(0, first_seq - seq), None)
            seq += len(made)

    def false_seqs(self) -> list[int]:
        """Sightings are false unless they are of the place where the truth has their landmark."""
        tags, moved_s, found, seq = self._world.tags, self._world.moves.at_s, [], 0
        for window in range(0, len(self._bounds) - 1, WINDOWS_PER_SEEK):
            plan = self._plan(window, WINDOWS_PER_SEEK)
            until_s = moved_s[plan.sighting_tag]
            outdated = np.isfinite(until_s) & (plan.sighting_pose / self._hz < until_s)
            sightings = plan.misread | tags.is_twin[plan.sighting_tag] | outdated
            false = np.concatenate(
                [plan.false_step, sightings, tags.wrongly_surveyed[plan.survey_tag], plan.closures.false]
            )
            false = np.append(false, self._inclinometer.is_false(plan.tilt_pose))
            if self._world.scenario.has_leaves:
                false |= self._is_moved_by_a_slip(plan)
            found += (seq + np.flatnonzero(false := false[plan.order])).tolist()
            seq += len(false)
        return found

    def _is_moved_by_a_slip(self, plan: Plan) -> Bools:
        is_moved, closures = (
            np.isin(plan.pose_of_each, plan.poses[plan.false_step & plan.is_leaf]),
            plan.closures,
        )
        first = len(plan.poses) + len(plan.sighting_pose)
        is_moved[first : (first := first + len(plan.survey_pose))] = False
        for peer in np.unique(closures.peer).tolist() if self._world.scenario.outliers.slips_per_min else ():
            poses = closures.peer_pose[at := np.flatnonzero(closures.peer == peer)]
            is_moved[first + at] |= Stream(self._world, peer)._slips(poses) & self._world.is_leaf(peer, poses)
        return is_moved

    def sightings(self, stretch: int) -> Sighted | None:
        """Those that read the right id."""
        if (window := stretch * WINDOWS_PER_SEEK) >= len(self._bounds) - 1:
            return None
        plan = self._plan(window, WINDOWS_PER_SEEK)
        places = np.argsort(order := plan.order)[np.count_nonzero(~plan.is_leaf) :][: len(plan.sighting_pose)]
        landmarks, read = self._world.tags.ids[plan.sighting_tag], ~plan.misread
        return Sighted(len(order), places[read], landmarks[read], plan.sighting_pose[read] / self._hz)

    def _seek(self, wanted_seq: int) -> tuple[int, int]:
        """The window that holds a `seq`, and that window's first `seq`."""
        if wanted_seq <= 0:
            return 0, 0
        seq = 0
        for window in range(0, len(self._bounds) - 1, WINDOWS_PER_SEEK):
            plan = self._plan(window, WINDOWS_PER_SEEK)
            poses = plan.pose_of_each[plan.order]
            if wanted_seq < seq + len(poses):
                window = int(np.searchsorted(self._bounds, poses[wanted_seq - seq], side="right")) - 1
                return window, seq + int(np.searchsorted(poses, self._bounds[window]))
            seq += len(poses)
        return len(self._bounds), seq

    def _plan(self, first_window: int, windows: int) -> Plan:
        world, bounds = self._world, self._bounds[first_window : first_window + windows + 1]
        # One pose early, to tell what has come into view.
        looks = np.arange(max(0, bounds[0] - 1), bounds[-1])
        rows, tag = world.tags.in_view(
            world.routes.mine.cell_at(*world.routes.places(self._robot, looks / self._hz))
        )
        if field_rad := world.scenario.tags.field_of_view_rad:
            ahead = self._group.to_local(
                world.true_poses(self._robot, looks)[rows], world.tags.positions[tag]
            )
            is_seen = np.abs(np.arctan2(ahead[:, 1], ahead[:, 0])) <= field_rad / 2
            rows, tag = rows[is_seen], tag[is_seen]
        pose = looks[rows]
        control = np.flatnonzero(world.tags.surveyed[tag])
        views = tag[control] * (world.planner.pose_count + 1) + pose[control]
        met = control[~np.isin(views - 1, views) & (pose[control] >= bounds[0])]
        seen = (pose >= bounds[0]) & self._happens(world.scenario.rates.sightings, "seen", pose, tag)
        misreads = world.scenario.outliers.misread_tags * (len(world.tags.ids) > 1)
        poses = np.arange(bounds[0], bounds[-1])
        return Plan(
            poses=poses,
            false_step=np.where(poses == 0, world.wrong_prior[self._robot], self._slips(poses)),
            sighting_pose=pose[seen],
            sighting_tag=tag[seen],
            misread=self._happens(misreads, "misread", pose[seen], tag[seen]),
            survey_pose=pose[met],
            survey_tag=tag[met],
            closures=world.planner.within(self._robot, bounds),
            tilt_pose=self._inclinometer.among(poses),
            is_leaf=world.is_leaf(self._robot, poses),
        )

    def _slips(self, poses: Ints) -> Bools:
        return self._happens(self._world.scenario.outliers.slips_per_min / 60 / self._hz, "wheel slip", poses)

    def _happens(self, chance: float, purpose: str, pose: Ints, *others: Ints) -> Bools:
        if chance in (0, 1):
            return np.full(len(pose), bool(chance))
        return self._chance.uniform(purpose, pose, *others) < chance

    def _made(self, plan: Plan, first_seq: int) -> list[Measurement]:
        order, earliest = np.argsort(plan.pose_of_each, kind="stable"), max(0, int(plan.poses[0]) - 1)
        seqs = iter((first_seq + np.argsort(order)).tolist())
        path = self._world.true_poses(self._robot, np.arange(earliest, plan.poses[-1] + 1))
        by_kind = [
            *([self._beginning(path[:1], next(seqs))] if plan.poses[0] == 0 else []),
            *self._odometry(plan.poses[plan.poses > 0], path[1:], path[:-1], seqs),
            *self._sightings(plan, path[plan.sighting_pose - earliest], seqs),
            *self._surveys(plan, seqs),
            *self._closures(plan.closures, path, earliest, seqs),
            *self._inclinometer.tilts(plan.tilt_pose, path[plan.tilt_pose - earliest], seqs),
        ]
        made = [by_kind[i] for i in order.tolist()]
        if not self._world.scenario.has_leaves:
            return made
        folder = Folder(self._robot, lambda step: not plan.is_leaf[step.to - plan.poses[0]], self._step_to)
        return [replace(m, seq=seq) for seq, m in enumerate(folder.take(made, is_paused=True), first_seq)]

    def _step_to(self, robot: int, pose: int) -> Odometry | None:
        """If that is a peer's leaf."""
        world, poses = self._world, np.array([pose])
        if robot == self._robot or not world.is_leaf(robot, poses)[0]:
            return None
        path = world.true_poses(robot, poses)
        return Stream(world, robot)._odometry(poses, path, path, iter([0]))[0]

    def _sigma(self, size: int, lengths: int, metres: float, radians: float) -> list[float]:
        return [metres] * lengths + [radians] * (size - lengths)

    def _errors(self, sigma: list[float], purpose: str, *counters: Ints) -> Floats:
        return self._chance.vectors(len(sigma), purpose, *counters) * sigma * self._noise.understated

    def _blunders(self, purpose: str, events: Ints) -> Floats:
        """Tangent vectors of a few metres, in any direction."""
        blunders, dim = self._chance.vectors(self._group.dof, purpose, events), self._group.dim
        size_m = np.interp(self._chance.uniform(f"{purpose} size", events), (0, 1), BLUNDER_M)
        blunders[:, :dim] *= (size_m / np.linalg.norm(blunders[:, :dim], axis=1))[:, None]
        blunders[:, dim:] *= BLUNDER_RAD
        return blunders

    def _beginning(self, first_pose: Floats, seq: int) -> Measurement:
        if not self._world.has_prior[self._robot]:
            return Start(seq=seq, t=0.0, pose=0)
        sigma = self._sigma(self._group.dof, self._group.dim, self._noise.prior_m, self._noise.prior_rad)
        once = np.zeros(1, dtype=np.int64)
        if self._world.wrong_prior[self._robot]:
            first_pose = self._group.retract(first_pose, self._blunders("wrong prior", once))
        noisy = self._group.retract(first_pose, self._errors(sigma, "prior", once))
        return PosePrior(seq=seq, t=0.0, pose=0, value=_listed(self._world.placed(noisy))[0], sigma=sigma)

    def _odometry(self, poses: Ints, ends: Floats, stands: Floats, seqs: Iterator[int]) -> list[Odometry]:
        """`stands` are the poses before, which steps from keyframes don't use."""
        group, hz, slips = self._group, self._hz, self._slips(poses)
        sigma = self._sigma(group.dof, group.dim, self._noise.odometry_m, self._noise.odometry_rad)
        starts, rates = self._world.keyframes(self._robot, poses), self._world.scenario.rates
        if rates.keyframe_m:  # Each step then has the noise of all those from one keyframe to the next.
            stands = self._world.true_poses(self._robot, starts)
            sigma = [x * max(rates.keyframe_m / rates.speed_m_s * hz, 1) ** 0.5 for x in sigma]
        steps, errors = group.between(stands, ends), self._errors(sigma, "odometry", poses)
        steps[:, : group.dim] *= self._scale
        errors[:, -1] += self._bias_rad_s / hz * (poses - starts)
        if slips.any():  # The wheels spin, so the robot seems to go further ahead than it does.
            outliers, sides = self._world.scenario.outliers, self._chance.below(2, "slip side", poses[slips])
            errors[slips, 0] += outliers.slip_m
            errors[slips, -1] += outliers.slip_rad * (2 * sides - 1)
        values = group.retract(steps, errors)
        return [
            Odometry(seq=seq, t=pose / hz, from_=start, to=pose, value=value, sigma=sigma)
            for start, pose, value, seq in zip(
                starts.tolist(), poses.tolist(), _listed(values), seqs, strict=False
            )
        ]

    def _sightings(self, plan: Plan, stands: Floats, seqs: Iterator[int]) -> list[Sighting]:
        group, tags, poses, hz = self._group, self._world.tags, plan.sighting_pose, self._hz
        sigma = self._sigma(group.dim, 1, self._noise.sighting_m, self._noise.sighting_rad)
        moves, tag = self._world.moves, plan.sighting_tag
        places = np.where((poses / hz < moves.at_s[tag])[:, None], tags.positions[tag], moves.positions[tag])
        cameras = group.retract(stands, self._mount) if self._mount.any() else stands
        if (model := self._world.scenario.tags.model) == "pose":
            sigma = self._sigma(group.dof, group.dim, self._noise.sighting_m, self._noise.tag_rad)
            facing_rad, (east, north) = tags.facing_rad(tag), (cameras[:, :2] - places[:, :2]).T
            # A flat tag looks nearly the same when it is mirrored about the line of sight.
            flips = self._happens(self._world.scenario.outliers.flipped_tags, "flip", poses, tag)
            facing_rad = np.where(flips, 2 * np.arctan2(north, east) - facing_rad, facing_rad)
            values = group.between(cameras, self._upright(places, facing_rad))
            values = group.retract(values, self._errors(sigma, "sighting", poses, tag))
        else:
            values = group.polar(group.to_local(cameras, places))[0]
            values += self._errors(sigma, "sighting", poses, plan.sighting_tag)
            values[:, 0] = np.abs(values[:, 0])
        read = plan.sighting_tag.copy()
        if plan.misread.any():
            read[plan.misread] = self._misreadings(poses[plan.misread], read[plan.misread])
        return [
            Sighting(
                seq=seq, t=pose / hz, pose=pose, landmark=landmark, model=model, value=value, sigma=sigma
            )
            for pose, landmark, value, seq in zip(
                poses.tolist(), tags.ids[read].tolist(), _listed(values), seqs, strict=False
            )
        ]

    def _upright(self, places: Floats, headings_rad: Floats) -> Floats:
        poses = self._group.exp(np.outer(headings_rad, np.eye(self._group.dof)[-1]))
        poses[:, : self._group.dim] = places
        return poses

    def _misreadings(self, poses: Ints, tags: Ints) -> Ints:
        """The next tag along the wall, or any other."""
        count = len(self._world.tags.ids)
        nearby = self._chance.uniform("misread nearby", poses, tags) < self._world.scenario.outliers.nearby
        return (
            tags + 1 + np.where(nearby, 0, self._chance.below(count - 1, "misread as", poses, tags))
        ) % count

    def _surveys(self, plan: Plan, seqs: Iterator[int]) -> list[Survey]:
        tags, sigma = self._world.tags, [self._noise.survey_m] * self._group.dim
        surveys, model = tags.surveys[plan.survey_tag], None
        if self._world.scenario.tags.model == "pose":
            group, noise, model = self._group, self._noise, "pose"
            sigma = self._sigma(group.dof, group.dim, noise.survey_m, noise.survey_rad)
            surveys = self._upright(surveys, tags.facing_rad(plan.survey_tag))
            surveys = group.retract(
                surveys, tags.survey_turns(plan.survey_tag) * noise.survey_rad * noise.understated
            )
        values = _listed(self._world.placed(surveys))
        return [
            Survey(seq=seq, t=pose / self._hz, landmark=landmark, model=model, value=value, sigma=sigma)
            for pose, landmark, value, seq in zip(
                plan.survey_pose.tolist(), tags.ids[plan.survey_tag].tolist(), values, seqs, strict=False
            )
        ]

    def _closures(self, plan: Closures, path: Floats, earliest: int, seqs: Iterator[int]) -> list[Closure]:
        group = self._group
        sigma = self._sigma(group.dof, group.dim, self._noise.closure_m, self._noise.closure_rad)
        peers = self._world.true_poses(plan.peer, plan.peer_pose)
        if plan.false.any():
            peers[plan.false] = self._mistaken(plan, path[plan.lead_pose - earliest], peers)[plan.false]
        errors = self._errors(sigma, "closure", plan.event, plan.member)
        values = _listed(group.retract(group.between(path[plan.pose - earliest], peers), errors))
        return [
            Closure(
                seq=seq, t=pose / self._hz, pose=pose, peer=peer, peer_pose=other, value=value, sigma=sigma
            )
            for pose, peer, other, value, seq in zip(
                plan.pose.tolist(), plan.peer.tolist(), plan.peer_pose.tolist(), values, seqs, strict=False
            )
        ]

    def _mistaken(self, plan: Closures, own_leads: Floats, peers: Floats) -> Floats:
        """Where false closures put the peer. One rigid motion moves a whole run, so its members agree."""
        group, dim = self._group, self._group.dim
        slip = self._blunders("slip", plan.event)
        leads = self._world.true_poses(plan.peer, plan.lead_peer_pose)
        # A "wrong place" that happens to be this one slips like a near miss, so that it is surely false.
        far = plan.elsewhere & (np.linalg.norm((leads - own_leads)[:, :dim], axis=1) > 2 * BLUNDER_M[1])
        claimed = np.where(far[:, None], group.retract(own_leads, slip / 3), group.retract(leads, slip))
        return group.compose(claimed, group.between(leads, peers))


def _listed(values: Floats) -> list[list[float]]:
    return values.round(DECIMALS).tolist()
