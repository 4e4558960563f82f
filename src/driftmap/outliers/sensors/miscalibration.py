"""How far the sensors' calibration has moved a solution, as columns D: error bars cover Σ + D Dᵀ.

Owners state the part b of η that their own paths show to be error, and that moves the map by Σ b. They can't
see a stretch that wheels and camera share, nor anything where there are no tags. So each robot with raw path
or with strained sums of its own has a stretch, a wheel scale and a gyro bias as unknowns, as has the fleet.
Sensors may change between drives, so the most strained drives have those too. Path that its owner can't fit
has a bias on every other axis as well: of roll and pitch, and of its mounts (see `mounts`).

With O their offsets in the claims' coordinates, they move the map by M = Σ Jᵀ Λ O, and have the information
Oᵀ Λ O − Oᵀ Λ J M. Their spread is chosen by the marginal likelihood, and is nil unless another wins by a
price. Odometry that is noisier than it says adds samples of what it moves. See journal/calibration.md.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian import regular, tables
from driftmap.gaussian.calibration import (
    GYRO,
    MOUNT,
    STRETCH,
    TILT,
    WHEELS,
    YAW,
    Calibration,
    Stretch,
    likely_errors,
)
from driftmap.gaussian.factor import Claim, Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import ints, owners, runs
from driftmap.gaussian.solution import Marginals, Solution
from driftmap.gaussian.table import Row
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.noise import overall_scale
from driftmap.outliers.own_sums import OwnSums
from driftmap.outliers.sensors.calibration_trial import testimony
from driftmap.outliers.sensors.keyframe_errors import errors_in
from driftmap.outliers.sensors.lone_sightings import true_variances
from driftmap.outliers.sensors.mounts import MountClaim, Mounts, Turns
from driftmap.outliers.sensors.stated_errors import Admitted, admitted
from driftmap.outliers.sensors.tilt_offsets import Lean, Leaning, unheeded
from driftmap.outliers.structure.drives import drives_of

# The kinds of unknown, each with one spread. Every set has the first three. See `mounts` for the last.
_STRETCH, _WHEELS, _YAW, _TIPPING, _ASKEW, _CAMERA_SCALE, _DOUBT = range(7)
_USUAL, _KINDS = 3, 7
_SPREADS = 0.0, 0.125, 0.35, 1.0  # Of the errors, over the likely ones.
_LONE_SPREAD = 2.8  # One robot may be further off than a fleet is.
_PRICE = gate(1, 1e-3)  # In χ², for each kind of error that is not nil.
# Each robot's unknowns cost three solves. Beyond so many slots, the least strained have none.
_MOST_SLOTS, _FEWEST_ROBOTS, _MOST_ROBOTS = 100_000, 3, 32
_MOST_UNMEASURED, _MOST_MOUNTS = 8, 16  # With unknowns of the later kinds.
_MOST_DRIVES = 3  # With unknowns of their own besides.
_SAMPLES = 128  # Their sigmas are good to 6%.
_WAVES, _PLACE_M = 4, 50.0  # A robot's part of a sum is much the same over that distance.
_UNSURE = 1.1**2  # On Σ, where errors are common. It is for the owners' own errors in estimating them.
_MEASURED = 0.5  # A sigma of so much of a likely error is mostly from measurements.


@dataclass(frozen=True, eq=False)
class Covered(Marginals):
    """Σ + D Dᵀ by node."""

    columns: Floats  # D, by slot.
    margin: float  # On Σ.

    def joint(self, nodes: Ints) -> Floats:
        plain = super().joint(nodes)
        moves = self.columns[self.slots(nodes.ravel())].reshape(*plain.shape[:2], self.columns.shape[1])
        return self.margin * plain + moves @ moves.mT

    def of_landmarks(self, nodes: Ints) -> Floats:
        return self.margin * super().of_landmarks(nodes) + self._moves[nodes] @ self._moves[nodes].mT

    def of_gaps(self, one: Ints, other: Ints) -> Floats:
        moves = self._moves[one] - self._moves[other]
        plain = Marginals(self.group, self.pose_count, self.sigma).of_gaps(one, other)
        return self.margin * plain + moves @ moves.mT

    @cached_property
    def _moves(self) -> Floats:
        return self.columns.reshape(-1, self.group.dof, self.columns.shape[1])[:, : self.group.dim]


class Correction(NamedTuple):
    """What to take out of the claims."""

    offsets: Floats  # By coordinate of the factors.
    pulls: Floats  # The same: the η that they state in place of offsets.
    stretches: Floats  # By claim. A factor's is among its offsets too.
    bias: Floats  # By row of the tables.
    variances: dict[int, float]  # By claim: of the lone sightings that are noisier than they state.
    doubts: Floats  # By coordinate of the factors: columns of offsets that may well be left. Often none.
    is_jitter_noise: bool = False


class _Stated(NamedTuple):
    """What the factors say of their sensors, by coordinate."""

    robot: Ints
    drive: Ints
    likely: Floats  # The offsets of a likely error of each kind.
    known: Floats  # Those of the errors that the owner has found.
    bias: Floats  # And any η that it states in their place.
    tipping: Floats  # The offsets of a likely bias of roll and of pitch.
    mounts: Mounts


class _Unknowns(NamedTuple):
    offsets: Floats  # In the factors.
    kinds: Ints
    sets: Ints  # The fleet's is 0. The usual unknowns come first, set by set.
    robots: Ints  # By set, after the fleet's.
    of_mounts: Ints  # For an askew mount its axis, for a doubt the index of its mount, and else -1.


class _Seen(NamedTuple):
    """What the claims in use say of the unknowns. See `_posterior`."""

    information: Floats
    scores: Floats
    unknowns: _Unknowns
    is_unfitted: Bools  # By set, after the fleet's.
    is_shown: bool


class Miscalibration:
    @classmethod
    def of(cls, solution: Solution, stretches: Sequence[Stretch], with_places: bool) -> "Miscalibration":
        """`with_places`, it goes by the gaps between tags' two places too."""
        found = cls(solution, stretches, with_places, owned := admitted(solution.problem))
        if not (sound := {*_cleared(found._seen, owned)}):
            return found
        theirs = [node for node, (robot, _) in enumerate(solution.problem.keys.poses) if robot in sound]
        errors = owned.errors * ~np.isin(solution.problem.anchor, theirs)[:, None]
        return cls(solution, stretches, with_places, owned._replace(errors=errors))

    def __init__(
        self, solution: Solution, stretches: Sequence[Stretch], with_places: bool, owned: Admitted
    ) -> None:
        lineariser, problem, noise = solution.lineariser, solution.problem, overall_scale(solution)
        late, stretches = [x for x in stretches if x.held_back], [x for x in stretches if x.share]
        starts, columns, entries = lineariser.information
        self._solution, self._used, size = solution, lineariser.used, len(lineariser.used)
        self._upper = csr_array((entries, columns, starts), shape=(size, size))
        self._diagonal = tables.diagonal(lineariser.information)
        held = self._diagonal[problem.first_row :]
        flaws, self._margin = owned.flaws, _UNSURE if owned.is_common else 1.0
        stated, self.of_keyframes = _stated(problem, solution.point.d, owned), errors_in(solution)
        stated = stated._replace(known=stated.known + self.of_keyframes.offsets)
        row_bias, row_excess, _ = (np.bincount(lineariser.row_of + 1, x, len(held) + 1)[1:] for x in flaws.T)
        self._excess = np.append(
            np.zeros(problem.first_row), row_excess.clip(0) / np.where(held > 0, held, np.inf)
        )
        self._variances = true_variances(solution) | self.of_keyframes.variances
        self._noisy = unstated_noise(problem, solution.is_jitter_noise)
        self._noisy |= {
            n: variance / noise - 1 for n, variance in self._variances.items() if variance > noise
        }
        first, (starts, columns, entries) = problem.first_row, problem.factor_information
        of_factors = csr_array((entries * self._used[columns], columns, starts), shape=(first, first))
        bias = np.append(of_factors @ stated.known + stated.bias, row_bias) * self._used
        is_length = np.isin(lineariser.rows[:, 0], (Row.LENGTH, Row.SEEN))
        lengths = np.append(np.zeros(first), lineariser.row_values(solution.point) * is_length * STRETCH)
        sums = OwnSums(solution, lengths[first:], flaws[:, 0], stretches)
        stretched = [_stretched(solution, flaws, stated, lengths, sums.authors, each) for each in stretches]
        bias[first:] += sums.bias.sum(axis=1)
        bias += sum(self._pull(each[:, :1])[:, 0] for each in stretched)
        force = solution.point.force * self._used + bias

        # The offsets in the tables are of the fleet's stretch, the suspects', and last of any leans.
        most = int(np.clip(_MOST_SLOTS // len(solution.point.gradient), _FEWEST_ROBOTS, _MOST_ROBOTS))
        suspects = sums.suspects()[:most]
        usual = _usual_unknowns(stated, of_factors, force[:first], most, suspects)
        self._unmeasured = _unmeasured(problem, owned)
        unknowns = _with_other_axes(usual, stated, of_factors, self._unmeasured, most)
        leans = stated.mounts.leans(self._jacobian) if stated.mounts.published else np.empty((size, 0))
        unknowns = _with_doubts(unknowns, stated.mounts, force[:first], most, leans.shape[1])
        offsets, robots = unknowns.offsets, unknowns.robots
        pulls, of_tables = of_factors @ offsets, self._pull(lengths[:, None])[:, 0]
        halves, shared = solution.halved(pulls), solution.halved(np.column_stack([of_tables, bias, force]))
        halves[0] += shared[0]
        at, weights, strains = _USUAL * (1 + np.arange(len(suspects))), bias[:0], bias[:0]
        if len(suspects):
            of_sums, weights, strains = sums.stretched(suspects)
            halves[at] += solution.halved(of_sums, first)
        last, of_leans = (
            np.arange(len(unknowns.kinds) - leans.shape[1], len(unknowns.kinds)),
            self._pull(leans),
        )
        halves[last] += solution.halved(of_leans)
        information = offsets.T @ pulls - halves @ halves.T
        scores = halves @ shared[2] - force[:first] @ offsets
        information[0, 0] += lengths @ of_tables
        scores[0] -= lengths @ force
        for pair in (at, at), (0 * at, at), (at, 0 * at):
            information[pair] += weights
        scores[at] -= strains
        information[np.ix_(last, last)] += leans.T @ of_leans
        scores[last] -= force @ leans
        if (later := _of_hindsights(solution, flaws[:, 0]) * self._used).any():
            of_stretch = np.flatnonzero(unknowns.kinds == _STRETCH)
            scores[of_stretch] -= halves[of_stretch] @ solution.halved(later[:, None])[0]
            scores[0] += lengths @ later
        noise = max(noise, owned.lasting)  # Its slow swings would pass for errors.
        self._seen = _Seen(
            information / noise,
            scores / noise,
            unknowns,
            np.isin(robots, _unfitted(problem, owned)),
            owned.is_sure or bool(stretched),
        )
        # By slot: how far the errors that rest on owners' words have moved the solution.
        if solution.calibrated is not None and not (self._noisy or self._excess.any() or stretched):
            self.stated = _moved_from(solution.calibrated, solution)
        else:
            self.stated = solution.sigma.coloured(shared[1:2].T.copy())[:, 0]
        self._stated, self._offsets, self._row_bias = stated, offsets, flaws[:, 0]
        self._halves, self._noise, self._authors = halves, noise, sums.authors
        self._summed_at = dict(zip(suspects.tolist(), at.tolist(), strict=True))
        means, root = (with_places and self._tried(ints(()))) or _posterior(self._seen)
        root = root[:, root.any(axis=0)]
        self._force, self._taken = force, np.append(offsets @ means, lengths[first:] * means[0])
        is_tested = lineariser.verticals and (problem.anchor[solution.inside] == 0).sum() > 1
        self._lean = lean = self._leaning(0).shown() if is_tested else None
        self.correction = self._correction(means)
        self._means, self._root, self._unknowns = means, root, unknowns
        self.is_inferred = bool(means.any())  # Some of it rests on other claims, and on no owner's word.
        self.is_unvouched = bool(
            (np.abs(means) > _leeway(owned.eras, unknowns)).any()
        )  # Beyond owners' own doubt.
        # By slot: how far that has moved the solution, and then a root of the covariance of that.
        self.moves = self.stated[:, None]
        if means.any() or root.size:
            self.moves = solution.sigma.coloured(halves.T @ np.column_stack([means, root]))
            self.moves[:, 0] += self.stated
        if lean:
            self.is_inferred = self.is_unvouched = True
            self.moves = np.hstack(
                [self.moves[:, :1] + lean.moves[:, :1], self.moves[:, 1:], lean.moves[:, 1:]]
            )
        if stretched:  # One robot's stretch may have made another's seem so, so each may also be nil.
            doubts = [self._pull(each) for each in stretched]
            for each, of_sums in zip(doubts, sums.bias.T, strict=True):
                each[first:, 0] += of_sums
            loads = self._jacobian.T @ np.hstack(doubts)[:, len(doubts) == 1 :]
            self.moves = np.hstack([self.moves, solution.sigma.times(loads)])
        if late:
            loads = np.column_stack([_lag_against_priors(solution, each) for each in late])
            self.moves = np.hstack([self.moves, solution.sigma.times(loads)])

    @cached_property
    def _jacobian(self) -> csr_array:
        return self._solution.lineariser.sparse(self._solution.jacobian, np.arange(len(self._used)))

    @cached_property
    def _slopes(self) -> Floats:
        """By slot: how far each unknown would move the solution, and last what owners state."""
        return np.column_stack([self._solution.sigma.coloured(self._halves.T.copy()), self.stated])

    @property
    def leans(self) -> bool:
        """Whether the claims in use show an inclinometer's offset."""
        return self._lean is not None

    def marginals(self, noise_scale: float) -> Marginals:
        """For a belief that multiplies their sigmas by that scale."""
        plain, columns = (
            self._solution.marginals,
            np.hstack([self.moves / noise_scale, self.samples, self._rival_lean() / noise_scale]),
        )
        if not (is_used := columns.any(axis=0)).any():
            return plain
        return Covered(
            plain.group, plain.pose_count, plain.sigma, columns.compress(is_used, axis=1), self._margin
        )

    def trial(self, anchors: Ints) -> Correction | None:
        """The correction, if those rejected anchors and sightings are true and no tag has two places."""
        return self._correction(tried[0]) if (tried := self._tried(anchors)) else None

    def levelled(self) -> Correction | None:
        """The correction, if an inclinometer's offset is why some surveys don't place the map."""
        if not self._solution.lineariser.verticals or not (heights := unheeded(self._solution)):
            return None
        lean = self._leaning(heights.frame).trial(heights)
        return lean and self._correction(self._means, lean)

    def _rival_lean(self) -> Floats:
        """Columns for an inclinometer's offset, if that may be why a survey is rejected."""
        lean = None
        if self._solution.lineariser.verticals and (heights := unheeded(self._solution, fewest=1)):
            lean = (
                None if heights.frame or self._lean else self._leaning(0).trial(heights, is_one_enough=True)
            )
        return lean.moves[:, :1] if lean else self.moves[:, :0]

    def _leaning(self, frame: int) -> Leaning:
        force = self._force + self._pull(self._taken[:, None])[:, 0]
        return Leaning(self._solution, frame, self._jacobian, self._pull, force, self._noise)

    def stretched(self, share: float) -> Correction:
        """The correction, if every path and sighting were that much too long besides."""
        return self._correction(self._means + np.eye(1, len(self._means))[0] * share / STRETCH)

    def stretch_of(self, robot: int | None) -> float:
        """The share by which its path seems too long, besides any that it has published."""
        return float(self._means[self._counts_for(robot, _STRETCH)].sum()) * STRETCH

    def mount_of(self, robot: int | None) -> Floats:
        """The turn of its camera against its odometry, if it can't fit that itself."""
        group, at = self._solution.problem.group, self._counts_for(robot, _ASKEW)
        likely = likely_errors(group)[MOUNT[group.dim]]
        at &= robot in self._unmeasured and self._stated.mounts.is_sighted[self._stated.robot == robot].any()
        return np.bincount(self._unknowns.of_mounts[at], self._means[at], len(likely)) * likely

    def turns_of(self, robot: int | None) -> Turns | None:
        """Of the poses that its camera places, if it has published a mount."""
        is_doubt, errors = self._unknowns.kinds == _DOUBT, np.column_stack([self._means, self._root])
        labels = self._unknowns.of_mounts[is_doubt]
        return self._stated.mounts.turns_of(robot, labels, errors[is_doubt], self.moves[:, : errors.shape[1]])

    def _counts_for(self, robot: int | None, kind: int) -> Bools:
        """The unknowns of that kind which are the fleet's, or for all of its drives."""
        _, kinds, sets, robots, _ = self._unknowns
        return (kinds == kind) & np.isin(sets, [0, *(1 + np.flatnonzero(robots == robot)[:1])])

    def _tried(self, anchors: Ints) -> tuple[Floats, Floats] | None:
        """As `_posterior`. None unless it explains more witnesses than it has unknowns to do so with."""
        if not (more := testimony(self._solution, anchors, self._slopes, self._noise)):
            return None
        information, scores = self._seen.information + more.information, self._seen.scores + more.scores
        means, root = _posterior(self._seen._replace(information=information, scores=scores))
        freedom = round(np.trace(root.T @ more.information @ root))
        return (means, root) if means.any() and more.witnesses > freedom else None

    def _correction(self, means: Floats, lean: Lean | None = None) -> Correction:
        stretches = np.full(len(self._authors), means[0])
        for robot, n in self._summed_at.items():
            stretches[self._authors == robot] += means[n]
        offsets = self._stated.known + self._stated.mounts.beyond_slopes + self._offsets @ means
        _, pulls, bias = lean or self._lean or (0, 0, 0)
        return Correction(
            offsets,
            self._stated.bias + pulls,
            stretches * STRETCH,
            self._row_bias + bias,
            self._variances,
            self._stated.mounts.doubts,
            self._solution.is_jitter_noise,
        )

    @cached_property
    def samples(self) -> Floats:
        """Columns for the noise that is not stated: one for each source, or random blends if those are more.

        Steps move each row of a table much by itself, and as far as gives its η the variance that it states.
        """
        problem, rows = self._solution.problem, np.flatnonzero(self._excess)
        if not (self._noisy or len(rows)):
            return self.moves[:, :0]
        weights, squares = 1 / np.where(self._diagonal > 0, self._diagonal, np.inf), self._upper.power(2)
        gains = squares @ weights + squares.T @ weights - self._diagonal
        sigmas = (self._excess / np.where(gains > 0, gains, np.inf))[:, None] ** 0.5
        roots = {n: excess**0.5 * _noise_root(problem.claims[n]) for n, excess in self._noisy.items()}
        sizes = [len(rows), *(root.shape[1] for root in roots.values())]
        of_rows, *of_claims = np.split(_blends(sum(sizes)), np.cumsum(sizes)[:-1])
        offsets = np.zeros((len(sigmas), of_rows.shape[1]))
        offsets[rows] = sigmas[rows] * of_rows
        pulls, starts = self._pull(offsets), problem.numbers.coordinate_start
        for (n, root), blends in zip(roots.items(), of_claims, strict=True):
            pulls[starts[n] : starts[n + 1]] = root @ blends
        return self._solution.sigma.times(self._jacobian.T @ (pulls * self._used[:, None]))

    def _pull(self, offsets: Floats) -> Floats:
        """Λ times each column."""
        offsets, used = offsets * self._used[:, None], self._used[:, None]
        return (self._upper @ offsets + self._upper.T @ offsets - self._diagonal[:, None] * offsets) * used


def _noise_root(claim: Claim) -> Floats:
    """Of the covariance of its η."""
    factor = claim.factor
    assert factor
    return factor.root.T if factor.shakes is None else factor.root.T @ factor.shakes


def _blends(sources: int) -> Floats:
    """Columns B with B Bᵀ = I, or nearly."""
    if sources <= _SAMPLES:
        return np.eye(sources)
    return np.random.default_rng(0).standard_normal((sources, _SAMPLES)) / _SAMPLES**0.5


def _of_hindsights(solution: Solution, bias: Floats) -> Floats:
    """Their part of it, by coordinate. They don't say which sums they amend, so they must show no stretch."""
    problem, lineariser = solution.problem, solution.lineariser
    bias = bias * (tables.diagonal(problem.tables.upper) == 0)
    merged = np.bincount(lineariser.row_of + 1, bias, len(lineariser.rows) + 1)[1:]
    return np.append(np.zeros(problem.first_row), merged)


def _lag_against_priors(solution: Solution, late: Stretch) -> Floats:
    """The η by which that robot's priors pull its poses ahead of where its camera has them, by slot."""
    problem, ends = solution.problem, solution.problem.pose_ends
    claims, nodes = problem.end_claim[ends], problem.end_node[ends]
    is_own = np.array([robot == late.robot for robot, _ in problem.keys.poses])
    is_prior = (problem.anchor[claims] == 0) & solution.inside[claims] & is_own[nodes]
    moves = np.zeros((problem.node_count, problem.group.dof))
    moves[nodes[is_prior]] = late.held_back
    if not is_prior.any():
        return moves.ravel()
    jacobian = solution.whitened(claims[is_prior])[0]
    return np.asarray(jacobian.T @ (jacobian @ moves.ravel()))


def _moved_from(values: Floats, solution: Solution) -> Floats:
    """By slot. First order won't do where a bias curls a tunnel up, or buckles it between two surveys."""
    group, poses, now = solution.problem.group, solution.problem.pose_count, solution.values
    moves = np.zeros((len(now), group.dof))
    moves[:poses, group.dim :] = -group.difference(now[:poses], values[:poses])[:, group.dim :]
    moves[:poses, : group.dim] = -group.to_local(now[:poses], values[:poses, : group.dim])
    moves[poses:, : group.dim] = (now - values)[poses:, : group.dim]
    return moves.ravel()


def _stretched(
    solution: Solution, flaws: Floats, stated: _Stated, lengths: Floats, authors: Ints, stretch: Stretch
) -> Floats:
    """Its offsets, but for those in its own sums, and then a root of their covariance.

    A row says how much of it is from robots that are sure of an error, as this one is. If there are others,
    its own part is known only for each table as a whole, and may vary from place to place.
    """
    problem, lineariser, first = solution.problem, solution.lineariser, solution.problem.first_row
    held, sure = tables.diagonal(problem.tables.upper), flaws[:, 2]
    claim_of, parts = (
        owners(problem.row_start),
        np.array([stretch.parts.get(x.name, 0.0) for x in problem.claims]),
    )
    all_held, all_sure = (np.bincount(claim_of, np.abs(x), len(parts)) for x in (held, sure))
    parts[authors == stretch.robot] = 0
    own = np.minimum(parts * all_held / np.where(all_sure > 0, all_sure, np.inf), 1)[claim_of]
    mean, sigma, total = (
        np.bincount(lineariser.row_of + 1, x, len(lineariser.rows) + 1)[1:]
        for x in (own * sure, np.minimum(own, 1 - own) * sure, held)
    )
    waves = np.random.default_rng(0).standard_normal((problem.group.dim, _WAVES)) / _PLACE_M
    places = solution.values[lineariser.rows[:, 1], : problem.group.dim]
    phases = (places - places[:1]) @ waves
    shares = np.column_stack(
        [mean, sigma[:, None] * np.hstack([np.cos(phases), np.sin(phases)]) / _WAVES**0.5]
    )
    offsets = np.zeros((len(lengths), shares.shape[1]))
    offsets[first:] = lengths[first:, None] * (shares / np.where(total > 0, total, np.inf)[:, None]).clip(
        -1, 1
    )
    offsets[:first, 0] = stated.likely[:, 0] * (stated.robot == stretch.robot)
    return offsets * stretch.share / STRETCH


def _usual_unknowns(
    stated: _Stated, information: csr_array, force: Floats, most: int, suspects: Ints
) -> _Unknowns:
    """The fleet's come first, then the suspects' and other robots', then those of each drive of several."""
    own, pulls = stated.likely, (force[:, None], information @ stated.likely)

    def by_strain(labels: Ints) -> Ints:
        """A coordinate of each label that has raw path."""
        _, firsts, label = np.unique(labels, return_index=True, return_inverse=True)
        strain, weight = (
            np.array([np.bincount(label, column, len(firsts)) for column in (own * x).T]) for x in pulls
        )
        order = np.argsort(-(strain**2 / (1 + weight)).sum(axis=0), kind="stable")
        return firsts[order[weight[-1, order] > 0]]

    raw, drives = stated.robot[by_strain(stated.robot)], by_strain(stated.drive)
    chosen = np.append(suspects, raw[~np.isin(raw, suspects)])[:most]
    # A suspect's sums may be of an earlier drive.
    robots, counts = np.unique(np.append(stated.robot[drives], suspects), return_counts=True)
    drives = drives[np.isin(stated.robot[drives], np.intersect1d(chosen, robots[counts > 1]))][:_MOST_DRIVES]
    parts = [*(stated.robot == chosen[:, None]), *(stated.drive == stated.drive[drives, None])]
    offsets = np.hstack([own, *(own * part[:, None] for part in parts)])
    sets, kinds = np.divmod(np.arange(offsets.shape[1]), _USUAL)
    return _Unknowns(offsets, kinds, sets, np.append(chosen, stated.robot[drives]), np.full(len(sets), -1))


def _with_other_axes(
    usual: _Unknowns, stated: _Stated, information: csr_array, unmeasured: Ints, most: int
) -> _Unknowns:
    """For those robots together, and for the most strained of them, where path would feel a likely error."""
    if not len(unmeasured):
        return usual
    own = np.hstack([stated.tipping, stated.mounts.askew]) * np.isin(stated.robot, unmeasured)[:, None]
    count = stated.mounts.askew.shape[1] // 2
    axes = np.append(np.full(stated.tipping.shape[1], -1), np.tile(np.arange(count), 2))
    firsts = np.sort(np.unique(usual.robots, return_index=True)[1])
    sets = 1 + firsts[np.isin(usual.robots[firsts], unmeasured)][: min(most, _MOST_UNMEASURED)]
    offsets = np.hstack([own, *(own * (stated.robot == x)[:, None] for x in usual.robots[sets - 1])])
    sets, axes = np.append(0, sets).repeat(len(axes)), np.tile(axes, 1 + len(sets))
    is_felt = (offsets * (information @ offsets)).sum(axis=0) > 1
    kinds = np.where(axes < 0, _TIPPING, _ASKEW)
    return _joined(usual, offsets[:, is_felt], kinds[is_felt], sets[is_felt], axes[is_felt])


def _with_doubts(others: _Unknowns, mounts: Mounts, force: Floats, most: int, leans: int) -> _Unknowns:
    """For the most strained of the published mounts, and for so many leans of the sums."""
    if not mounts.published:
        return others
    offsets, labels = mounts.most_strained(force, min(most, _MOST_MOUNTS))
    offsets, labels = np.pad(offsets, ((0, 0), (0, leans))), np.append(labels, np.full(leans, -1))
    return _joined(others, offsets, np.full(len(labels), _DOUBT), 0 * labels, labels)


def _joined(first: _Unknowns, offsets: Floats, kinds: Ints, sets: Ints, of_mounts: Ints) -> _Unknowns:
    return _Unknowns(
        np.hstack([first.offsets, offsets]),
        np.append(first.kinds, kinds),
        np.append(first.sets, sets),
        first.robots,
        np.append(first.of_mounts, of_mounts),
    )


def _unmeasured(problem: Problem, owned: Admitted) -> Ints:
    """The robots whose path is all raw, and has too few tags for their own fits to say much."""
    vague = [robot for robot, own in owned.eras.items() if min(x.yaw_sigma for x in own) >= _MEASURED]
    claims = problem.claims if vague else ()
    fitted = {x.name[0] for x in claims if x.kind is Kind.CONDITIONAL or isinstance(x, MountClaim)}
    return ints(robot % 2**63 for robot in vague if robot not in fitted)


def _unfitted(problem: Problem, owned: Admitted) -> Ints:
    """The robots that have lone sightings, and no estimate of their own errors."""
    is_lone = problem.of_kind(Kind.DOUBTFUL)[problem.end_claim] & (problem.end_node >= problem.pose_count)
    poses = np.unique(problem.anchor[problem.end_claim[is_lone]])
    robots = {problem.keys.poses[node][0] for node in poses[poses > 0].tolist()}
    return ints(
        x % 2**63 for x in robots & owned.eras.keys() if not any(y.errors.any() for y in owned.eras[x])
    )


def _cleared(seen: _Seen, owned: Admitted) -> Iterator[int]:
    """The robots that suspect an error which the other claims refute, while no owner is sure of one.

    An owner has only its steps and sightings to go by, whose noise now and then looks like a bias.
    """
    (_, kinds, sets, robots, _), usual = seen.unknowns, [WHEELS, YAW]
    for robot, (era, *earlier) in () if owned.is_sure else owned.eras.items():
        if era.share and robot in robots and not (earlier or np.delete(era.errors, usual).any()):
            own = np.flatnonzero((sets == 1 + (robots == robot).argmax()) & np.isin(kinds, (_WHEELS, _YAW)))
            errors = era.errors[usual] / likely_errors(GROUPS[2])[usual]
            steps = np.outer([-era.share, 1 - era.share], errors)  # From what is covered to none, and to all.
            costs = ((steps @ seen.information[np.ix_(own, own)] - 2 * seen.scores[own]) * steps).sum(axis=1)
            if costs[0] < min(costs[1] - _PRICE, 0.0):
                yield robot


def _leeway(eras: dict[int, list[Calibration]], unknowns: _Unknowns) -> Floats:
    """By unknown: how far an owner that has measured its gyro's bias or its mount may be off in that."""
    sigmas = {robot: x.yaw_sigma for robot, (x, *_) in eras.items() if x.yaw_sigma < _MEASURED}
    by_set = np.array([0.0, *(sigmas.get(robot, 0.0) for robot in unknowns.robots.tolist())])
    return (by_set[unknowns.sets] * (unknowns.kinds == _YAW) + (unknowns.kinds == _DOUBT)) * _PRICE**0.5


def _posterior(seen: _Seen) -> tuple[Floats, Floats]:
    """The mean and a root of the covariance, under the spreads that explain the scores best.

    Unless an owner has shown an error, cameras agree with wheels. A stretch then takes an error in both.
    Where an owner can't compare them, a stretch less the wheels' scale is one error too: the camera's.
    """
    information, scores, (_, kinds, sets, robots, _), is_unfitted, is_shown = seen
    if not (np.isfinite(information).all() and np.isfinite(scores).all()):
        return np.zeros(len(scores)), np.empty((len(scores), 0))
    cameras, units = 1 + np.flatnonzero(is_unfitted), np.eye(len(scores))
    lift = np.hstack([units, units[:, _USUAL * cameras] - units[:, _USUAL * cameras + _WHEELS]])
    sets, kinds = np.append(sets, cameras), np.append(kinds, 0 * cameras + _CAMERA_SCALE)
    kinds, prices = kinds + _KINDS * (is_own := sets > 0), np.full(2 * _KINDS, _PRICE)
    prices[_STRETCH::_KINDS] *= 1 if is_shown else 2
    values, axes = np.linalg.eigh((information + information.T) / 2)
    axes, values = axes[:, values > 0], values[values > 0]  # A score with no information would run away.
    information, scores = lift.T @ (axes * values) @ axes.T @ lift, axes @ (scores @ axes) @ lift
    cost, means, root = _likeliest(information, scores, kinds, prices)
    if means[is_own].any() and (count := len(np.unique(robots))) > 1:
        # Peers that agree are hardly off alike, so one robot may be to blame, if no other would do.
        gains, whose = (scores**2 / (1 + information.diagonal()))[is_own], robots[sets[is_own] - 1]
        is_blamed = whose == whose[gains.argmax()]
        is_free = ~is_own
        is_free[is_own] = is_blamed
        alone, *found = _likeliest(
            information * np.outer(is_free, is_free),
            scores * is_free,
            kinds,
            prices,
            (*_SPREADS, _LONE_SPREAD),
        )
        if alone + 2 * np.log(count) < cost and gains.max() - gains[~is_blamed].max() > _PRICE:
            means, root = found[0], found[1] * is_free[:, None]
    return lift @ means, lift @ root


def _likeliest(
    information: Floats, scores: Floats, kinds: Ints, prices: Floats, tried: Sequence[float] = _SPREADS
) -> tuple[float, Floats, Floats]:
    """The same, after their cost. An owner's doubts are as large as it says."""
    each = np.eye(len(prices), dtype=bool)
    spreads, is_changed = 1.0 * each[_DOUBT], each[np.setdiff1d(kinds, _DOUBT)]
    while True:  # One kind at a time.
        cases = np.vstack([spreads, *(np.where(is_changed, spread, spreads) for spread in tried)])
        sigmas = cases[:, kinds]
        scaled = np.eye(len(kinds)) + information * sigmas[:, None] * sigmas[:, :, None]
        means = sigmas * regular.solve(scaled, (sigmas * scores)[..., None])[..., 0]
        costs = np.linalg.slogdet(scaled)[1] - means @ scores + (cases > 0) @ prices
        if not costs[best := np.round(costs, 2).argmin()] < costs[0]:  # Without tags, two kinds tie.
            return costs[0], means[0], sigmas[0, :, None] * regular.inverse(regular.cholesky(scaled[0])).T
        spreads = cases[best]


def common_correction(problem: Problem) -> Correction | None:
    """That of the errors which owners state, if they are common or noise lasts. It takes no solve."""
    if not ((owned := admitted(problem)).is_common or owned.lasting > 1):
        return None
    stated = _stated(problem, np.zeros(problem.first_row), owned)
    offsets, stretches = stated.known + stated.mounts.beyond_slopes, np.zeros(len(problem.claims))
    return Correction(offsets, stated.bias, stretches, owned.flaws[:, 0], {}, stated.mounts.doubts)


def unstated_noise(problem: Problem, is_jitter_noise: bool) -> dict[int, float]:
    """By claim, its steps' variance beyond the stated. Path with no estimate takes its owner's next."""
    found, later = dict[int, float](), dict[int, float]()
    for n in reversed([n for n, claim in enumerate(problem.claims) if claim.calibration]):
        if (own := (claim := problem.claims[n]).calibration) and claim.factor:
            robot, variance = claim.factor.anchor[0], max(own.variance, own.jitter * is_jitter_noise)
            if len(own.errors):
                is_blind = own.yaw_sigma == variance == 1
                variance = later[robot] = later.get(robot, 1.0) if is_blind else variance
            variance = variance if claim.factor.shakes is None else own.most_variance
            if variance > 1:
                found[n] = variance - 1
    return found


def _stated(problem: Problem, d: Floats, owned: Admitted) -> _Stated:
    """Lengths are as believed. Stated ones share their noise with the residuals, which looks like a scale."""
    group, dim, starts = problem.group, problem.group.dim, problem.numbers.coordinate_start
    likely, claim_of = likely_errors(group), owners(starts)
    robot = ints(robot % 2**63 for robot, _ in problem.keys.poses)[problem.anchor[claim_of]]
    is_step = problem.of_kind(Kind.PIECE) | problem.is_odometry
    stretch, offsets = np.zeros(len(robot)), np.zeros((len(robot), len(likely)))

    ends = problem.pose_ends[
        (is_step | problem.of_kind(Kind.CONDITIONAL))[problem.end_claim[problem.pose_ends]]
    ]
    at = problem.end_coordinate[ends, None] + np.arange(group.dof)
    stretch[at[:, :dim]] = -group.inverse(problem.end_value[ends])[:, :dim] + d[at[:, :dim]]
    at = at[is_step[problem.end_claim[ends]]]  # Whatever states no offsets counts as one step.
    offsets[at, WHEELS] = stretch[at]
    weights = tables.diagonal(problem.factor_information)[at[:, dim:], None]
    offsets[at[:, dim:], GYRO[dim]] = np.eye(group.dof - dim) / np.sqrt(
        np.where(weights > 0, weights, np.inf)
    )
    for ends, count in (problem.point_ends, dim), (problem.polar_ends, 1):
        seen = ends[
            (problem.anchor[problem.end_claim[ends]] > 0) & (problem.end_node[ends] >= problem.pose_count)
        ]
        at = problem.end_coordinate[seen, None] + np.arange(count)
        stretch[at] = problem.end_value[seen, :count] + d[at]

    if len(tilts := np.flatnonzero(problem.has_up & problem.polar)):
        offsets[starts[tilts, None] + np.arange(2), TILT[dim]] = np.eye(2)

    bias = np.zeros(len(robot))
    given: dict[int, Floats] = {}
    for n, claim in enumerate(problem.claims):
        if (claim.calibration or owned.is_common) and (factor := claim.factor):
            if claim.calibration and factor.offsets is not None:
                given[n] = factor.offsets
            if factor.bias is not None:
                bias[starts[n] : starts[n + 1]] = factor.bias
    offsets[runs(starts, ints(given))] = np.concatenate([offsets[:0], *given.values()])
    mounts = Mounts(problem, is_step, offsets[:, MOUNT[dim]])
    known = np.einsum("nk,nk->n", offsets, owned.errors[claim_of])
    known = mounts.with_turns(known, owned.errors[:, MOUNT[dim]])
    offsets = offsets * likely
    kinds, drives = np.column_stack([stretch * STRETCH, offsets[:, [WHEELS, YAW]]]), drives_of(problem)
    tipping = offsets[:, GYRO[dim].start : YAW]
    return _Stated(robot, drives[problem.anchor[claim_of]], kinds, known, bias, tipping, mounts)
