"""Verdicts on the tilts that their owners were in doubt about. The map is found without them, and tests them.

An inclinometer that is askew errs the same way every time, so each tilt must also pass together with its
neighbours. Those that pass are added to the solution, and change no other verdict.
"""

from collections.abc import Collection, Iterator
from dataclasses import replace

import numpy as np

from driftmap.gaussian import regular
from driftmap.gaussian.factor import NO_ROBOT, Claim, Factor, Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches, ints
from driftmap.gaussian.tables import NOWHERE
from driftmap.geometry.group import times
from driftmap.geometry.vertical import level_axes, tilt_of, tilt_residual
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.extending import extended, solved_again
from driftmap.outliers.inliers import IN, REJECTED, WAITING
from driftmap.outliers.selection import Selection

NEIGHBOURS = 15
_MEDIAN_VARIANCE = np.pi / 2  # Over a mean's.


def is_doubtful_tilt(claim: Claim) -> bool:
    return claim.kind is Kind.DOUBTFUL and claim.factor is not None and claim.factor.up is not None


def with_tilts(selection: Selection, doubtful: Collection[Claim]) -> Selection:
    """Also with what the tilts in a broken piece still say of its last pose."""
    inliers, claims = selection.inliers, sorted(doubtful, key=lambda claim: claim.name)
    used, standing = [*_of_broken_pieces(selection)], dict.fromkeys(claims, WAITING)
    if not (claims or used):
        return selection
    nodes = inliers.keys.find_poses([claim.factor.anchor for claim in claims if claim.factor])
    if len(held := np.flatnonzero((nodes >= 0) & (inliers.frames[nodes] != NOWHERE))):
        factors = [factor for at in held.tolist() if (factor := claims[at].factor)]
        for at, factor, passes in zip(
            held.tolist(), factors, _pass(selection, factors, nodes[held]), strict=True
        ):
            standing[claims[at]] = IN if passes else REJECTED
            used += [factor] * bool(passes)
    selection = replace(selection, inliers=replace(inliers, standing=inliers.standing | standing))
    made_up = [Claim((NO_ROBOT + 2, n), Kind.PIECE, factor) for n, factor in enumerate(used)]
    return solved_again(selection, *extended(selection.solution.problem, made_up)) if used else selection


def _pass(selection: Selection, factors: list[Factor], nodes: Ints) -> Bools:
    solution, frames = selection.solution, selection.inliers.frames[nodes]
    group, verticals = solution.problem.group, solution.lineariser.verticals
    plumbs = ints((verticals.plumbs if verticals else {}).get(frame, 0) for frame in frames.tolist())
    stated, roots = np.array([x.up for x in factors]), np.array([x.root[:, :2] for x in factors])
    turns, axes = (group.rotation(solution.values[each]) for each in (nodes, plumbs))
    for frame in np.unique(frames[(frames > 0) & (plumbs == 0)]):  # Only these tilts say which way is up.
        ups = times(turns, stated)[frames == frame]
        axes[frames == frame] = level_axes(ups[np.linalg.norm(ups - np.median(ups, axis=0), axis=1).argmin()])
    seen = turns.mT @ axes
    gaps, for_turn, _ = tilt_residual(seen[..., 2], tilt_of(stated), roots[..., 1])
    slopes = roots @ np.concatenate([0 * for_turn, for_turn, 0 * for_turn, -for_turn @ seen], axis=2)
    spreads = slopes @ solution.marginals.joint(np.column_stack([nodes, plumbs])) @ slopes.mT
    most, passes = max(selection.inliers.scale, selection.drift) * gate(2), np.zeros(len(nodes), dtype=bool)
    for own in batches(np.unique([x.anchor[0] for x in factors], return_inverse=True)[1]):
        passes[own] = _of_one_robot(gaps[own], roots[own], spreads[own], most)
    return passes


def _of_one_robot(gaps: Floats, roots: Floats, spreads: Floats, most: float) -> Bools:
    """Once neighbours have shown an offset, a tilt passes only where the map can tell that it has gone."""
    places = np.arange(len(gaps))
    windows = np.lib.stride_tricks.sliding_window_view(places, min(NEIGHBOURS, len(gaps)))
    typical = np.median(gaps[windows.take(places - NEIGHBOURS // 2, axis=0, mode="clip")], axis=1)

    def fit(errors: Floats, share: float = 1.0) -> Bools:
        residuals = times(roots, errors)
        weighted = regular.solve(spreads + share * np.eye(2), residuals[..., None])[..., 0]
        return np.asarray((residuals * weighted).sum(axis=1) < most)

    together = _MEDIAN_VARIANCE / windows.shape[1]
    if not len(askew := np.flatnonzero(~fit(typical, together))):
        return fit(gaps)
    offsets = typical[askew.take(askew.searchsorted(places, side="right") - 1, mode="clip")]
    return fit(gaps) & ~(fit(gaps - offsets) & fit(typical - offsets, together))


def _of_broken_pieces(selection: Selection) -> Iterator[Factor]:
    """Such a piece is left out whole, though only its first step is rejected."""
    group = selection.solution.problem.group
    for x in (claim.factor for claim in dict(selection.stretches) if claim.is_broken):
        if x and x.up is not None:
            spread = regular.inverse(x.root)
            mean = spread @ x.target
            turn = group.rotation(group.retract(x.pose_values[0], mean[:6]))
            axes = level_axes(up := (x.up + mean[6:]) @ turn)
            moves = axes[:, :2].T @ np.hstack([np.cross(np.eye(3), up), turn.T]) @ spread[3:]
            root = regular.solve(regular.cholesky(moves @ moves.T), axes[:, :2].T)
            yield Factor(
                x.poses[0], (), x.pose_values[:0], (), x.landmark_values, root, np.zeros(2), up=axes[:, 2]
            )
