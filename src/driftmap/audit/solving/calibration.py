"""How far the batch solution is off because of its sensors' calibration, by the audit's own estimate.

Each robot has a few more unknowns θ: its wheels' scale, its camera's scale and lag, its gyro's biases, and
the angles at which its camera and its odometry are mounted.
Its whitened measurements read S θ too high, which moves the solution by Σ Jᵀ S θ. Each kind of error is nil
unless the marginal likelihood says otherwise, for the fleet as a whole or robot by robot. The result is
columns D, for which honest error bars are Σ + D Dᵀ: the likeliest move, and samples of what else it may be.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np
from scipy import sparse
from scipy.linalg import block_diag, cho_solve, solve_triangular
from scipy.special import ndtri

from driftmap.audit.solving import tilts
from driftmap.audit.solving.normal import Factoriser, Normal, Triangle, UnsolvableError, columns_of
from driftmap.audit.solving.problem import Factors, Model, Problem
from driftmap.audit.tables import BULK, SIGHTINGS, Kind
from driftmap.model.arrays import Floats, Ints

# An uncalibrated sensor's sigmas: of a scale, of a step's turn in its own sigmas, and of a lag in poses.
_SCALE, _TURN, _LAG = 0.02, 0.4, 1.0
_TILT, _CAMERA, _ODOMETRY = 0.02, 0.03, 0.01  # And of the angle at which each of those is mounted.
_OTHERS = {2: 4, 3: 8}  # By dimension: the unknowns before the mounts, which are each a kind of their own.
_SPREADS = 0.1, 0.35, 1.0  # Over those.
_PRICE = 6.0  # In χ², of anything but a sound sensor.
_RARER = 2.0  # Besides, for a camera's scale. A lone robot's log fits that just as well as its wheels'.
_RULED_OUT = 12.0  # In χ², of the noise that the steps' jitter suggests.
_ALIKE = 0.58  # So many residuals have the sign of the one before, at a correlation of a quarter.
_CLOSED = 0.01  # Of the gaps' χ².
_SAMPLES, _NOISES = 16, 64  # Of θ, and of noise that is not stated.
_VARIANCES = 2.0 ** np.arange(12)  # Of the steps, over the stated.
# The steps' variance is judged on so many poses, in stretches all along a log: a shift's factor takes 10 GB.
_MOST_POSES, _STRETCH = 40_000, 1000
_RIDGE = 1e-4  # It holds whatever a robot's own steps and sightings leave free.


@dataclass(frozen=True)
class Loads:
    """One robot's."""

    forces: Floats  # By row: Jᵀ S, and then any samples of the noise that it doesn't state.
    information: Floats  # Of θ, while the rows' variables are held.
    scores: Floats


@dataclass(frozen=True)
class Gaps:
    """From tags to the places of their anonymous tracks, by coordinate."""

    columns: Ints  # Of the triangle: the tag's, and the track's.
    lengths_m: Floats


def loads_of(problem: Problem, state: Floats) -> Loads:
    """Of a robot's own problem, at the whole solution. The rows are its variables' coordinates."""
    group, (robot,) = problem.group, problem.variables.pose_ids
    bulk = replace(problem, factors=[each for each in problem.factors if each.kind in BULK])
    count, random = _OTHERS[group.dim] + 2 * (group.dof - group.dim), np.random.default_rng(robot)
    excess = {Kind.ODOMETRY: _excess(bulk, problem, state)} | dict.fromkeys(SIGHTINGS, _lasting(bulk, state))
    forces = np.zeros((len(state), group.dof, count + _NOISES * any(excess.values())))
    information, scores = np.zeros((count, count)), np.zeros(count)
    for factors, offsets in _offsets(bulk, state, count):
        (residual, for_a, for_b), slopes = factors.linearised(group, state), factors.root @ offsets
        information += (flat := slopes.reshape(-1, count)).T @ flat
        scores -= residual.ravel() @ flat
        noise = random.standard_normal((*residual.shape, forces.shape[2] - count))
        errors = np.concatenate([slopes, noise * excess.get(factors.kind, 0.0) ** 0.5], axis=2)
        np.add.at(forces, factors.a, for_a.mT @ errors)
        np.add.at(forces[:, : for_b.shape[2]], factors.b, for_b.mT @ errors)
    return Loads(forces.reshape(-1, forces.shape[2]), information, scores)


def errors_of(
    triangle: Triangle, robots: Iterable[tuple[np.ndarray, Loads]], fit: float, gaps: Gaps | None = None
) -> tuple[Floats, float]:
    """D, by variable and coordinate, and the χ² that θ explains.

    Each robot's rows are at those columns of the triangle, or at −1.
    """
    size, noise = len(triangle.pivots), max(fit, 1.0)
    unstated, parts, held, scores = np.zeros((size, _NOISES)), [], [], []
    for at, loads in robots:
        count, forces, at = len(loads.scores), loads.forces[at >= 0], at[at >= 0]
        places = at.repeat(count), np.tile(np.arange(count), len(at))
        parts.append(sparse.csc_array((forces[:, :count].ravel(), places), shape=(size, count)))
        unstated[at, : forces.shape[1] - count] += forces[:, count:]
        held.append(loads.information)
        scores.append(loads.scores)

    def solved(force: Floats) -> Floats:
        return triangle.coloured(triangle.whitened(force))

    pulls = sparse.hstack(parts, format="csc")
    given = [pulls.T @ solved(pulls[:, [n]].toarray().ravel()) for n in range(pulls.shape[1])]
    information, score = block_diag(*held) - given, np.concatenate(scores)
    errors, gain = _estimated(information / noise, score / noise, len(parts))
    if gaps:  # They count if θ closes them all, which it doesn't if tags have moved.
        of_gaps = np.zeros((len(gaps.columns), size + 1))
        np.put_along_axis(of_gaps, gaps.columns, np.array([-1.0, 1.0]), axis=1)
        swayed = np.array([solved(row) for row in of_gaps[:, :-1]])
        slopes, weights = swayed @ pulls, np.linalg.pinv(swayed @ of_gaps[:, :-1].T)
        information, score = (
            information + slopes.T @ weights @ slopes,
            score + gaps.lengths_m @ weights @ slopes,
        )
        closing = _estimated(information / noise, score / noise, len(parts))[0]
        left = gaps.lengths_m - slopes @ closing[:, 0]
        if left @ weights @ left < _CLOSED * (gaps.lengths_m @ weights @ gaps.lengths_m):
            errors = closing
    forces = np.hstack([pulls @ errors, unstated / _NOISES**0.5])
    moves = [np.append(solved(force), 0.0) for n, force in enumerate(forces.T) if force.any() or not n]
    return np.column_stack(moves)[triangle.columns], gain * noise


def _estimated(information: Floats, scores: Floats, robots: int) -> tuple[Floats, float]:
    """θ's mean, and then samples of its error, which are scaled to add up to its covariance; and its gain."""
    errors, gain = _among(information, scores, robots)
    if gain and robots > 1:  # Peers that agree are hardly off alike. One robot may do, if no other would.
        rows = np.arange(len(scores)).reshape(robots, -1)
        blocks = information[rows[:, :, None], rows[:, None]]
        fits = (
            scores[rows][:, None] @ np.linalg.solve(blocks + np.eye(rows.shape[1]), scores[rows, None])
        ).ravel()
        second, first = np.argsort(fits)[-2:]
        own, alone = _among(blocks[first], scores[rows[first]], 1)
        if alone - 2 * np.log(robots) > gain and fits[first] - fits[second] > _RULED_OUT:
            return np.kron(np.eye(robots)[:, [first]], own), alone
    return errors, gain


def _among(information: Floats, scores: Floats, robots: int) -> tuple[Floats, float]:
    """The same if each kind of error is the fleet's, or is drawn for every robot.

    The mounts are one kind, since they have no favourite axis, and a log often fits either sensor's.
    """
    values, axes = np.linalg.eigh((information + information.T) / 2)
    count = len(scores) // robots
    lift = np.hstack([np.tile(np.eye(count), (robots, 1)), np.eye(len(scores))])  # The fleet's come first.
    own = np.minimum(np.arange(count), max(x for x in _OTHERS.values() if x < count))
    count, root = int(own[-1]) + 1, lift.T @ axes
    kinds = np.r_[own, count + np.tile(own, robots)]
    information, scores = (root * values.clip(0)) @ root.T, scores @ lift

    def weighed(spreads: Floats) -> tuple[float, Floats, Floats]:
        sigmas = spreads[kinds][on := spreads[kinds] > 0]
        lower = np.linalg.cholesky(np.eye(on.sum()) + information[np.ix_(on, on)] * np.outer(sigmas, sigmas))
        mean = sigmas * cho_solve((lower, True), sigmas * scores[on])
        cost = 2 * np.log(lower.diagonal()).sum() - mean @ scores[on] + _PRICE * np.count_nonzero(spreads)
        cost += _RARER * np.count_nonzero(spreads[1::count])
        normal = np.random.default_rng(0).standard_normal((len(mean), _SAMPLES)) / _SAMPLES**0.5
        errors = np.column_stack([mean, sigmas[:, None] * solve_triangular(lower.T, normal)])
        return float(cost), spreads, lift[:, on] @ errors

    best: tuple[float, Floats, Floats] = 0.0, np.zeros(2 * count), np.zeros((len(lift), 1))
    while (found := min(map(weighed, _changes(best[1])), key=lambda each: each[0]))[0] < best[0]:
        best = found
    return best[2], -best[0]


def _changes(spreads: Floats) -> Iterator[Floats]:
    for kind in range(len(spreads)):
        for spread in 0.0, *_SPREADS:
            other = np.where(np.arange(len(spreads)) == kind, spread, spreads)
            if spread != spreads[kind] and other.any():
                yield other


def _offsets(problem: Problem, state: Floats, count: int) -> Iterator[tuple[Factors, Floats]]:
    """How much too high each measurement reads, for a likely error of each kind."""
    group, dim, moves = problem.group, problem.group.dim, np.zeros((len(state), problem.group.dof))
    for steps in (each for each in problem.factors if each.kind is Kind.ODOMETRY):
        moves[steps.a] = moves[steps.b] = _speeds(steps, group.difference(state[steps.a], state[steps.b]))
    for _, factors in (chunk for each in problem.factors for chunk in each.chunks()):
        every = np.zeros((*factors.root.shape[:2], count))
        offsets, of_camera, of_odometry = np.split(
            every, [first := _OTHERS[dim], (first + count) // 2], axis=2
        )
        seen = group.to_local(state[factors.a], state[factors.b, :dim])
        if factors.kind is Kind.ODOMETRY:
            weights = np.linalg.norm(factors.root, axis=1)[:, dim:, None]
            offsets[:, :dim, 0] = _SCALE * seen
            offsets[:, dim:, 3:] = _TURN * np.eye(group.dof - dim, first - 3) / weights
            back = group.adjoint(group.between(state[factors.b], state[factors.a]))
            of_odometry[:] = _ODOMETRY * (np.eye(group.dof) - back)[..., dim:]
        elif factors.kind in SIGHTINGS:
            if factors.model is Model.POLAR:
                seen = np.linalg.norm(seen, axis=1)[:, None] * np.eye(dim)[0]
            plain = replace(factors, root=np.broadcast_to(np.eye(dim), factors.root.shape))
            late = np.einsum("nij,nj->ni", for_pose := plain.linearised(group, state)[1], moves[factors.a])
            of_camera[:] = _CAMERA * for_pose[..., dim:]
            offsets[..., 1], offsets[..., 2] = _SCALE * seen, -_LAG * late
        elif factors.kind is Kind.TILT:
            slopes = tilts.linearised(state[factors.b], factors.value, factors.root)[1]
            offsets[..., -2:] = _TILT * slopes[..., 3:5]
        yield factors, every


def _speeds(steps: Factors, moves: Floats) -> Floats:
    """The moves in a typical step's time. A lag is a time, and poses may be uneven, or only their stamps."""
    follows = np.append(False, steps.a[1:] == steps.b[:-1])
    if steps.t is None or follows.sum() < 3:
        return moves
    took_s = np.diff(steps.t, prepend=steps.t[0])
    if not (usual_s := np.median(took_s[follows])) > 0:
        return moves
    speeds = moves * np.where(follows & (took_s > 0), usual_s / np.maximum(took_s, usual_s / 100), 1)[:, None]
    plain, timed = np.abs(np.diff(lengths := np.linalg.norm([moves, speeds], axis=2), 2))
    is_bursty = timed.mean() > 2 * plain.mean() + lengths[0].mean() / 10
    return speeds if np.median(timed) < 2 * np.median(plain) and not is_bursty else moves


def _excess(bulk: Problem, problem: Problem, state: Floats) -> float:
    """The steps' variance beyond the stated, in times that, by their jitter or the restricted likelihood.

    A rough floor makes sound steps jitter too, so the robot's tags or its priors may rule that variance out.
    """
    costs, scale = _costs(bulk, state)
    if not costs:
        return 0.0
    if (jitter := _jitter(bulk) / scale) > 2 and all(
        np.interp(np.log2(jitter), np.arange(len(each)), each, right=np.inf) < min(each) + _RULED_OUT
        for each in (costs, _costs(problem, state)[0] or costs)
    ):
        return jitter - 1
    return float(_VARIANCES[np.argmin(costs)] - 1) if costs[0] - min(costs) > _PRICE else 0.0


def _lasting(bulk: Problem, state: Floats) -> float:
    """The variance that sightings add beyond the stated, in times that, if each errs as the last one did."""
    pairs = [np.empty((2, 0))]
    for factors in (each for each in bulk.factors if each.kind in SIGHTINGS):
        seen = factors.where(np.lexsort((factors.a, factors.b)))
        residuals, goes_on = seen.linearised(bulk.group, state)[0], seen.b[1:] == seen.b[:-1]
        pairs.append(np.stack([residuals[:-1][goes_on].ravel(), residuals[1:][goes_on].ravel()]))
    before, after = np.hstack(pairs)
    if not len(before) or not np.mean(before * after > 0) > _ALIKE + len(before) ** -0.5:
        return 0.0
    variance, change = ((np.median(np.abs(x)) / ndtri(0.75)) ** 2 for x in (after, after - before))
    is_shown = 4 * variance**2 > change > 0  # Cautious sigmas have room for it already.
    return max(4 * max(variance, 1.0) / change - 2, 0.0) if is_shown else 0.0


def _costs(problem: Problem, state: Floats) -> tuple[list[float], float]:
    """In χ², of each of the steps' variances until one is ruled out; and all noise's scale at the best."""
    free = problem.unknowns()
    if (first_landmark := problem.variables.first_landmark) > _MOST_POSES:
        numbers, stride = np.arange(len(state)), -(-first_landmark // _MOST_POSES)
        is_kept = (numbers // _STRETCH % stride == 0) | (numbers >= first_landmark)
        factors = [some for f in problem.factors if len(some := f.where(is_kept[f.a] & is_kept[f.b]))]
        problem = replace(problem, factors=factors)
        named = np.concatenate([[], *(np.r_[f.a, f.b] for f in factors)])
        free &= np.isin(numbers, named)[:, None]
    if (redundancy := problem.rows() - int(free.sum())) <= 0:
        return [], 1.0
    normal, factorise = Normal(problem, columns := columns_of(free)), Factoriser(columns)
    steps = sum(f.root.shape[0] * f.root.shape[1] for f in problem.factors if f.kind is Kind.ODOMETRY)
    costs, scales = list[float](), list[float]()
    for variance in _VARIANCES.tolist():
        here = normal.at(replace(problem, factors=_loosened(problem.factors, variance)), state)
        here.upper.data[here.upper.indptr[1:] - 1] += _RIDGE
        try:
            triangle = factorise(here.upper)
        except UnsolvableError:
            return [], 1.0
        squares = 2 * here.cost - float(np.vdot(here.gradient, triangle.solve(here.gradient)))
        scale, volume = max(squares / redundancy, 1.0), np.log(triangle.pivots).sum()
        costs.append(squares / scale + redundancy * np.log(scale) + volume + steps * np.log(variance))
        scales.append(scale)
        if costs[-1] > min(costs) + _RULED_OUT:
            break
    return costs, scales[int(np.argmin(costs))]


def _jitter(problem: Problem) -> float:
    """Half the variance between consecutive steps, over the stated, if every axis has about the same."""
    runs = [f.where(np.argsort(f.a)) for f in problem.factors if f.kind is Kind.ODOMETRY and len(f.a) > 50]
    if not runs:
        return 0.0
    changes = np.einsum("nij,nj->ni", runs[0].root[1:], np.diff(problem.group.log(runs[0].value), axis=0))
    variances = (np.median(np.abs(changes), axis=0) / ndtri(0.75)) ** 2 / 2
    tens = changes.cumsum(axis=0)[len(changes) % 10 :].reshape(-1, 10, changes.shape[1]).sum(axis=1)
    if (np.median(np.abs(np.diff(tens, axis=0))) / ndtri(0.75)) ** 2 / 20 < variances.mean() / 3:
        return 0.0  # It doesn't add up over ten steps, so the vehicle shakes.
    return float(variances.mean()) if variances.max() < 4 * variances.min() else 0.0


def _loosened(factors: Sequence[Factors], variance: float) -> list[Factors]:
    return [replace(f, root=f.root / variance**0.5) if f.kind is Kind.ODOMETRY else f for f in factors]
