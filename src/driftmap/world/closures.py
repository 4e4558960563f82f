"""Which closures the robots make: at places where a peer has been, and in bursts after two robots meet."""

from dataclasses import dataclass

import numpy as np

from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.world.chance import Chance
from driftmap.world.routes import Routes
from driftmap.world.scenario import Scenario
from driftmap.world.spans import expanded

WINDOW_S = 20.0  # A window's quota of scattered closures goes to those of its places that a peer has passed.
TRIES_PER_WINDOW = 96
SAMPLED_WINDOWS, LARGEST_BOOST = 2048, 3.0
SAME_PLACE_M = 2.0
BURST_STEP_S = 0.4
RUN_LENGTH, RUN_STEP_S = 4, 0.5


@dataclass(frozen=True)
class Closures:
    """One robot's closures. The members of a false run share the poses of their `lead` and its `event`."""

    pose: Ints
    peer: Ints
    peer_pose: Ints
    event: Ints  # A counter for random draws.
    member: Ints
    lead_pose: Ints
    lead_peer_pose: Ints
    false: Bools
    elsewhere: Bools


class ClosurePlanner:
    def __init__(self, scenario: Scenario, routes: Routes, chance: Chance) -> None:
        self._scenario, self._routes, self._chance = scenario, routes, chance
        self._hz = scenario.rates.poses_per_s
        self.window_poses = max(1, round(WINDOW_S * self._hz))
        self.pose_count = int(scenario.duration_s * self._hz + 1e-9) + 1
        ends_s = np.minimum(routes.stop_s, scenario.duration_s)
        self.pose_counts: Ints = (ends_s * self._hz + 1e-9).astype(np.int64) + 1  # Fewer if a battery dies.
        self._visits = np.lexsort((routes.enter_s, routes.tunnel))
        self._visit_keys = (routes.tunnel * routes.span_s + np.maximum(routes.enter_s, -1.0))[self._visits]

        # An event is one closure, or the run that it leads. These are its chances, for the stated shares.
        false, in_runs = scenario.outliers.closures, scenario.outliers.in_runs
        events_per_closure = 1 - false * in_runs * (1 - 1 / RUN_LENGTH)
        self._run_chance = false * in_runs / RUN_LENGTH / events_per_closure
        self._false_chance = self._run_chance + false * (1 - in_runs) / events_per_closure
        robot_s = scenario.robots * scenario.duration_s
        events = scenario.rates.closures_per_min / 60 * robot_s * events_per_closure
        self._burst_leg, self._burst_peer_leg, self._burst_s = self._bursts(events * scenario.rates.in_bursts)
        self._burst_keys = routes.robot[self._burst_leg] * routes.span_s + self._burst_s
        scattered = max(0.0, events - len(self._burst_s) * scenario.rates.burst_size)
        per_pose = scattered / robot_s / self._hz
        self._try_count = max(TRIES_PER_WINDOW, int(4 * LARGEST_BOOST * per_pose * self.window_poses))
        self._quota_per_pose, met_per_pose = self._quota_for(per_pose)
        self.asked = round(events / events_per_closure)
        # About so many of them find no place where a peer has been.
        self.unmade = round((per_pose - met_per_pose) * robot_s * self._hz / events_per_closure)

    def window_bounds(self, robot: int) -> Ints:
        """Each window's first pose, then the pose count. Staggered, so that robots don't all plan at once."""
        phase = 1 + int(self._chance.below(self.window_poses, "phase", robot)[0])
        count = self.pose_counts[robot]
        return np.r_[0, np.arange(phase, count, self.window_poses), count]

    def within(self, robot: int, bounds: Ints) -> Closures:
        """The closures of consecutive windows; the same whether they are asked for together or one by one."""
        chance = self._chance.of(robot)
        parts = zip(self._scattered(robot, bounds, chance), self._in_bursts(robot, bounds), strict=True)
        pose, peer, peer_pose, event = (np.concatenate(pair) for pair in parts)
        kind = chance.uniform("kind", event)
        false = kind < self._false_chance
        elsewhere = false & (chance.uniform("nearby", event) >= self._scenario.outliers.nearby)
        robots = self._scenario.robots
        peer = np.where(elsewhere, (robot + 1 + chance.below(robots - 1, "stranger", event)) % robots, peer)
        peer_pose = np.where(elsewhere, chance.below(pose + 1, "stranger's pose", event), peer_pose)

        lead, member = expanded(np.zeros_like(pose), np.where(kind < self._run_chance, RUN_LENGTH, 1))
        step = max(1, round(RUN_STEP_S * self._hz))
        room = bounds[np.searchsorted(bounds, pose, side="right")] - 1 - pose
        own_step = np.minimum(step, room // (RUN_LENGTH - 1))  # A run stays inside its window.
        peer_step = np.where(peer_pose >= step * (RUN_LENGTH - 1), -step, own_step)
        made = peer_pose[lead] + member * peer_step[lead] < self.pose_counts[peer[lead]]
        lead, member = lead[made], member[made]
        return Closures(
            pose=pose[lead] + member * own_step[lead],
            peer=peer[lead],
            peer_pose=peer_pose[lead] + member * peer_step[lead],
            event=event[lead],
            member=member,
            lead_pose=pose[lead],
            lead_peer_pose=peer_pose[lead],
            false=false[lead],
            elsewhere=elsewhere[lead],
        )

    def _scattered(self, robot: int, bounds: Ints, chance: Chance) -> tuple[Ints, Ints, Ints, Ints]:
        """The first tries that match, up to each window's quota."""
        firsts, sizes = bounds[:-1, None], np.diff(bounds)[:, None]
        *columns, matched = self._tries(robot, firsts, sizes, chance)
        quota = (sizes * self._quota_per_pose + chance.uniform("quota", firsts)).astype(np.int64)
        keep = matched & (np.cumsum(matched, axis=1) <= quota)
        pose, peer, peer_pose, event = (column[keep] for column in columns)
        return pose, peer, peer_pose, event

    def _tries(
        self, robot: Ints | int, firsts: Ints, sizes: Ints, chance: Chance
    ) -> tuple[Ints, Ints, Ints, Ints, Bools]:
        """A row for each window: random poses, each against a random earlier visit to its tunnel."""
        routes, event = self._routes, firsts * self._try_count + np.arange(self._try_count)
        pose = firsts + chance.below(sizes, "pose", robot, event)
        tunnel, along_m = routes.places(robot, pose / self._hz)
        oldest = np.searchsorted(self._visit_keys, tunnel * routes.span_s - 1.5)
        stop = np.searchsorted(self._visit_keys, tunnel * routes.span_s + pose / self._hz, side="right")
        visit = self._visits[oldest + chance.below(stop - oldest, "visit", robot, event)]
        along_m = along_m + SAME_PLACE_M * (2 * chance.uniform("offset", robot, event) - 1)
        peer_pose, passed = self._peer_pose_at(visit, along_m, pose)
        return pose, routes.robot[visit], peer_pose, event, passed & (routes.robot[visit] != robot)

    def _quota_for(self, mean_per_pose: float) -> tuple[float, float]:
        """A robot that breaks new ground can't close, so the rest close more and the fleet keeps its rate.

        Returns the quota for each pose, and the mean rate that it reaches.
        """
        robots, size = self._scenario.robots, min(self.window_poses, self.pose_count)
        rng, samples = self._chance.generator("quota"), min(SAMPLED_WINDOWS, 16 * robots)
        firsts = np.linspace(0, self.pose_count - size, samples).astype(np.int64)[:, None]
        robot = rng.permutation(samples)[:, None] % robots
        matches = self._tries(robot, firsts, np.array(size), self._chance)[-1].sum(axis=1)
        quotas = mean_per_pose * size * np.linspace(1, LARGEST_BOOST, 100)
        made = np.minimum.outer(quotas, matches).mean(axis=1)
        return float(np.interp(mean_per_pose * size, made, quotas) / size), min(
            made[-1] / size, mean_per_pose
        )

    def _peer_pose_at(self, leg: Ints, along_m: Floats, pose: Ints) -> tuple[Ints, Bools]:
        """The pose at which a leg passes a place, and whether that is in the shift and before `pose`."""
        length_m = self._routes.mine.lengths_m[self._routes.tunnel[leg]]
        passing_s = self._routes.passing_s(leg, np.clip(along_m, 0, length_m))
        peer_pose = np.rint(passing_s * self._hz).astype(np.int64)
        return peer_pose, (peer_pose >= 0) & (peer_pose < pose)

    def _bursts(self, wanted_events: float) -> tuple[Ints, Ints, Floats]:
        """Head-on meetings, once for each side: its leg, the other's leg and the time, by robot and time."""
        routes, visits = self._routes, self._visits
        until_s = np.minimum(routes.leave_s, self._scenario.duration_s)
        stops = np.searchsorted(self._visit_keys, (routes.tunnel * routes.span_s + until_s)[visits])
        a, b = (visits[column] for column in expanded(np.arange(len(visits)) + 1, stops))
        speed_a, speed_b = routes.speed_m_s[a], routes.speed_m_s[b]
        meet_s = (speed_a * routes.leave_s[a] + speed_b * routes.enter_s[b]) / (speed_a + speed_b)
        in_shift = (meet_s >= 0) & (meet_s < self._scenario.duration_s)
        meetings = np.flatnonzero((routes.forward[a] != routes.forward[b]) & in_shift)
        count = round(wanted_events / (2 * self._scenario.rates.burst_size))
        chosen = self._chance.generator("meetings").permutation(meetings)[:count]
        own = np.r_[a[chosen], b[chosen]]
        other = np.r_[b[chosen], a[chosen]]
        start_s = np.tile(meet_s[chosen], 2)
        order = np.lexsort((start_s, routes.robot[own]))
        return own[order], other[order], start_s[order]

    def _in_bursts(self, robot: int, bounds: Ints) -> tuple[Ints, Ints, Ints, Ints]:
        """After a meeting each robot drives over the other's newest poses, and closes on them as it goes."""
        routes, size = self._routes, self._scenario.rates.burst_size
        earliest_s = max(-0.5, (bounds[0] - 1) / self._hz - size * BURST_STEP_S)
        latest_s = min(bounds[-1] / self._hz, self._scenario.duration_s)
        first, stop = np.searchsorted(
            self._burst_keys, robot * routes.span_s + np.array([earliest_s, latest_s])
        )
        event = np.arange(first * size, stop * size)
        burst, step = np.divmod(event, size)
        t = self._burst_s[burst] + (step + 1) * BURST_STEP_S
        pose = np.ceil(t * self._hz).astype(np.int64)
        leg = self._burst_leg[burst]
        peer_leg = self._burst_peer_leg[burst]
        peer_pose, passed = self._peer_pose_at(peer_leg, routes.along_m(leg, pose / self._hz), pose)
        keep = passed & (pose >= bounds[0]) & (pose < bounds[-1]) & (t <= routes.leave_s[leg])
        return pose[keep], routes.robot[peer_leg[keep]], peer_pose[keep], -1 - event[keep]
