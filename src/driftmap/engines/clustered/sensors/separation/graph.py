"""A window of one drive as a least-squares problem of its own, and where to start solving it.

Nothing but the log goes into it, so what it shows can be kept from belief to belief. Its nodes are the poses,
the tags, a second place for each tag, and last the frame's origin.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain import spots
from driftmap.engines.clustered.chain.chain import Chain, Steps
from driftmap.engines.clustered.chain.fit import alignment
from driftmap.engines.clustered.sensors.screening.screening import as_positions
from driftmap.gaussian.ragged import ints
from driftmap.gaussian.readings import as_points, noise_roots
from driftmap.geometry import Group
from driftmap.geometry.fixes import fix_residual, is_fix
from driftmap.model.arrays import Floats, Ints
from driftmap.model.measurements import Measurement, Odometry, PosePrior, Sighting, Survey

STEPS, CAMERA, FIXES, SURVEYS = range(4)
SAMPLES = 96  # Of the noise. They stand for covariances, which no sparse inverse gives for a stretch's sum.
_KNOWN_M, _KNOWN_RAD = 10.0, 0.3  # The sigmas of an axis that helps to place the window.

Hints = Mapping[int, Sequence[float]]  # By seq: where a range alone points, in its pose's frame.


class Rows(NamedTuple):
    """Measurements of one sensor and one model, each of node `b` from node `a`."""

    sensor: int
    model: Callable[[Floats, Floats, Floats], tuple[Floats, Floats, Floats]]
    seqs: Ints
    a: Ints
    b: Ints
    values: Floats
    roots: Floats

    @property
    def places(self) -> Ints:
        """The pose that each pulls on."""
        return self.a if self.sensor == CAMERA else self.b


class Looks(NamedTuple):
    """The sightings that point somewhere."""

    seqs: Ints
    places: Ints
    tags: Ints  # As nodes.
    points: Floats  # In their poses' frames.


class Graph:
    def __init__(
        self, group: Group, drive: Sequence[Measurement], out: Ints, hints: Hints, noise: tuple[float, float]
    ) -> None:
        """`noise` has the variances of steps and of sightings, over the stated. Some seqs are `out`."""
        self.group, self.variances = group, (*noise, 1.0, 1.0)
        odometry = [m for m in drive if isinstance(m, Odometry)]
        self.ids, own = np.unique([(m.from_, m.to) for m in odometry]), Steps.build(group, odometry)
        firsts, lasts = self.ids.searchsorted(np.sort([(m.from_, m.to) for m in odometry])).T
        self.steps = Rows(STEPS, group.pose_residual, own.seqs, firsts, lasts, own.values, own.roots)
        self.rows, count = [self.steps], len(self.ids)
        self.tags, self.looks = self._add_sightings([m for m in drive if isinstance(m, Sighting)], hints)
        self.ranged = self.looks.tags[np.isin(self.looks.seqs, [*hints])]  # The tags that have ranges alone.
        self.start = np.tile(group.identity(), (count + 2 * len(self.tags) + 1, 1))
        self.start[:count] = _reckoned(group, self.steps)
        order = np.isin(self.looks.seqs, out).argsort(kind="stable")
        first_looks = order[np.unique(self.looks.tags[order], return_index=True)[1]]
        self.start[count:-1, : group.dim] = np.tile(self.sighted(self.start)[first_looks], (2, 1))
        self._add_anchors(drive, out)
        size = sum(rows.roots[:, 0].size for rows in self.rows)
        self.samples = np.random.default_rng(0).standard_normal((size, SAMPLES))

    def columns(self, sensor: int) -> tuple[Ints, Ints, Ints]:
        """The seqs, the places and the `b` of all that sensor's measurements."""
        own = (np.array([x.seqs, x.places, x.b]) for x in self.rows if x.sensor == sensor)
        seqs, places, ends = np.hstack([np.empty((3, 0), dtype=np.int64), *own])
        return seqs, places, ends

    def sighted(self, nodes: Floats) -> Floats:
        """Where each look puts its tag."""
        return self.group.from_local(nodes[self.looks.places], self.looks.points)

    def rejoined(self, out: Ints) -> Floats:
        """The start, with the path after each step that is `out` moved onto the tags that it knew before."""
        group, dim, count, nodes = self.group, self.group.dim, len(self.ids), self.start.copy()
        (seqs, places, tags, _), cuts = self.looks, self.steps.b[np.isin(self.steps.seqs, out)]
        is_in = ~np.isin(seqs, out)
        for first, stop in pairwise(np.union1d(cuts, [count]).tolist()):
            is_old = np.isin(tags, tags[is_in & (places < first)])
            own = np.flatnonzero(is_in & is_old & (first <= places) & (places < stop))
            if len(np.unique(tags[own])) >= dim:
                move = group.pose_of(*alignment(self.sighted(nodes)[own], nodes[tags[own], :dim]))
                new = np.unique(tags[~is_old])
                nodes[first:count] = group.compose(move, nodes[first:count])
                nodes[new, :dim] = group.from_local(move, nodes[new, :dim])
        return nodes

    def _add_sightings(self, seen: list[Sighting], hints: Hints) -> tuple[Ints, Looks]:
        """Returns the tags too. One that nothing points to is left out."""
        group, chain = self.group, Chain.build(self.group, 0, [], seen)
        chain = chain.keeping(~spots.is_on_axis(chain))
        is_pointed = ~spots.is_undirected(chain) | np.isin(chain.sightings.seqs, [*hints])
        is_kept = np.isin(chain.tracks, chain.tracks[is_pointed])
        chain, is_pointed = as_positions(chain.keeping(is_kept)), is_pointed[is_kept]
        every = chain.sightings
        places, tags = self.ids.searchsorted(every.poses), len(self.ids) + chain.tracks
        for model, some in (group.polar_residual, every.polar), (group.point_residual, ~every.polar):
            if len(own := every[some]):
                self.rows.append(
                    Rows(CAMERA, model, own.seqs, places[some], tags[some], own.values, own.roots)
                )
        points = np.where(every.polar[:, None], group.cartesian(every.values), every.values)
        for row in np.flatnonzero(np.isin(every.seqs, [*hints])).tolist():
            points[row] = hints[int(every.seqs[row])]
        looks = Looks(every.seqs[is_pointed], places[is_pointed], tags[is_pointed], points[is_pointed])
        return chain.landmarks, looks

    def _add_anchors(self, drive: Sequence[Measurement], out: Ints) -> None:
        """Fixes and surveys, if those that are in place the window. It then starts in the mine's frame."""
        group, dim, count, origin = self.group, self.group.dim, len(self.ids), len(self.start) - 1
        priors = [m for m in drive if isinstance(m, PosePrior)]
        are_fixes = is_fix(group, noise_roots(priors, group.dof)).tolist()
        anchors = list[Rows]()
        for model, as_fix in (group.pose_residual, False), (partial(fix_residual, group), True):
            if some := [m for m, each in zip(priors, are_fixes, strict=True) if each == as_fix]:
                seqs, ends = ints(m.seq for m in some), self.ids.searchsorted([m.pose for m in some])
                stated = group.normalised(np.array([m.value for m in some])), noise_roots(some, group.dof)
                anchors.append(Rows(FIXES, model, seqs, np.full_like(ends, origin), ends, *stated))
        if surveys := as_points(
            group, [m for m in drive if isinstance(m, Survey) and m.landmark in self.tags]
        ):
            seqs = ints(m.seq for m in surveys)
            ends = count + self.tags.searchsorted([m.landmark for m in surveys])
            stated = np.array([m.value for m in surveys]), noise_roots(surveys, dim)
            anchors.append(
                Rows(SURVEYS, group.point_residual, seqs, np.full_like(ends, origin), ends, *stated)
            )
        if (placing := self._placing(anchors, out)) is not None:
            self.start[:origin] = group.compose(placing, self.start[:origin])
            self.start[count:, dim:] = group.identity()[dim:]
            self.rows += anchors

    def _placing(self, anchors: list[Rows], out: Ints) -> Floats | None:
        """The window's frame in the mine's: by a whole pose, or else by enough points."""
        group, dim, here, there = self.group, self.group.dim, [], []
        for rows in anchors:
            most = np.where(np.arange(rows.roots.shape[1]) < dim, _KNOWN_M, _KNOWN_RAD)
            is_in, is_measured = ~np.isin(rows.seqs, out), np.linalg.norm(rows.roots, axis=1) * most > 1
            if rows.sensor == FIXES and len(whole := np.flatnonzero(is_in & is_measured.all(axis=1))):
                return group.compose(rows.values[whole[0]], group.inverse(self.start[rows.b[whole[0]]]))
            is_in &= is_measured[:, :dim].all(axis=1)
            here += [*self.start[rows.b[is_in], :dim]]
            there += [*rows.values[is_in, :dim]]
        return group.pose_of(*alignment(np.array(here), np.array(there))) if len(here) >= dim else None


def _reckoned(group: Group, steps: Rows) -> Floats:
    """Each pose by the first step to it, by doubling. Steps from keyframes make a tree."""
    poses = np.tile(group.identity(), (steps.b.max() + 1, 1))
    parents = np.zeros(len(poses), dtype=np.int64)
    poses[steps.b[::-1]], parents[steps.b[::-1]] = steps.values[::-1], steps.a[::-1]
    while parents.any():
        poses, parents = group.compose(poses[parents], poses), parents[parents]
    return poses
