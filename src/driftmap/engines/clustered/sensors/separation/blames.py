"""Which of a robot's sensors may be wrong in a window, and for which stretch.

Steps, sightings and fixes each pull on the poses. If one pulls too hard, each is blamed in turn: it is
loosened wherever it does so, until it is quiet. A blame stands if the others are then quiet too, and it is
not much longer than the shortest such. The verdicts may have taken out the very measurements that show a
fault, so those are put back first, unless they are false by themselves.
"""

from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.sensors.separation.fits import Fit, Hypothesis, fitted
from driftmap.engines.clustered.sensors.separation.graph import CAMERA, FIXES, STEPS, Graph
from driftmap.engines.clustered.sensors.separation.slack import (
    HIDDEN_STEPS,
    around_verdicts,
    faded,
    slackened,
)
from driftmap.gaussian.calibration import LAG
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.structure.joining import IN_VIEW_M

GATE = 6.5**2  # Of a stretch's pull. A window has thousands of stretches.
_ROUNDS = 12  # Of loosening, for one blame.
_LONGER = 3  # Times the shortest blame.
_UNDONE = 0.75  # Of the furthest that rejected steps lead astray: the most that they leave in the end.
_BESIDE, _LEAP = 3, 3.0  # So many steps on each side of a run, and so many times their range.


class Blame(NamedTuple):
    sensor: int
    hypothesis: Hypothesis
    fit: Fit
    is_loose: Bools  # By pose.
    length: int  # In poses.
    is_local: bool = False  # It is too unlikely to doubt more than its loose poses.


def blames(graph: Graph, judged: Hypothesis, fit: Fit, errors: Floats, is_untested: bool) -> list[Blame]:
    """Those that error bars must cover, given the verdicts, their fit, and the robot's known `errors`.

    Where the path `is_untested`, nothing else covers what a late camera does to the map.
    """
    (seqs, _, tags), runs = graph.columns(CAMERA), _runs(graph, CAMERA, judged.blamed)
    steps, found, count = _rejected_steps(graph, judged.out), list[Blame](), len(graph.ids)
    if errors.any() and _pulls_too_hard(fit):  # A short slip may have passed for those errors.
        found += [x for x in _of_wheels(graph, judged, steps, fit) if 2 * x.length < count]
        fit = fitted(graph, judged := judged._replace(errors=errors), fit.nodes)
        found += [Blame(STEPS, judged, fit, np.ones(count, dtype=np.bool_), count)] * bool(
            is_untested and errors[LAG]
        )
    is_suspect = len(np.unique(tags[np.isin(seqs, runs)])) > 1  # One tag alone may well have moved.
    witnesses = _last_looks(graph, judged, fit.nodes)
    if is_suspect or len(steps) or not _is_quiet(fit):
        found += _of_any_sensor(graph, judged, steps, fit, is_suspect)
        witnesses = np.union1d(witnesses, runs)
    if len(witnesses):
        found += _of_wheels(graph, judged.hearing(witnesses), steps, fit)
    if len(np.setdiff1d(runs, witnesses)):  # But if it moved while in view, the poses there may have instead.
        ways_m = np.bincount(graph.steps.b, np.linalg.norm(graph.steps.values[:, : graph.group.dim], axis=1))
        slips = _of_wheels(graph, judged.hearing(runs), steps, fit)
        found += [x._replace(is_local=True) for x in slips if ways_m[x.is_loose].sum() < IN_VIEW_M]
    return [x for x in found if x.is_loose.any()]


def _of_any_sensor(graph: Graph, judged: Hypothesis, steps: Ints, fit: Fit, is_suspect: bool) -> list[Blame]:
    """With those rejected `steps` and any run of rejected fixes put back. If none stands, all are covered."""
    whole = judged.hearing(doubted := np.append(steps, _runs(graph, FIXES, judged.out)))
    if not _pulls_too_hard(strained := fitted(graph, whole, fit.nodes, moves=False) if len(doubted) else fit):
        return []
    found = [_blame(graph, STEPS, whole, strained, around_verdicts(graph, whole, steps, fit.nodes))]
    # If the steps are right, the verdicts are no place to start from.
    steered = fitted(graph, whole, graph.start) if len(doubted) else fit
    found += [_blame(graph, sensor, whole, steered, whole) for sensor in (CAMERA, FIXES)]
    stand = [x for x in found if _is_quiet(x.fit) and (is_suspect or _is_checked(graph, x, fit))]
    stand += _between_verdicts(graph, whole, steps, fit.nodes, steered.nodes)
    return [x for x in stand if x.length <= _LONGER * (min(x.length for x in stand) + 1)] or found


def _between_verdicts(
    graph: Graph, whole: Hypothesis, steps: Ints, judged: Floats, start: Floats
) -> list[Blame]:
    """The blame on the camera from the first of those rejected steps to the last, if they undo each other.

    A camera that is off by a steady amount pulls only at the two ends, and each looks like a slip.
    """
    rows, (seqs, places, _), dim = graph.steps, graph.columns(CAMERA), graph.group.dim
    at = np.flatnonzero(np.isin(rows.seqs, steps))
    errors = graph.group.pose_residual(judged[rows.a[at]], judged[rows.b[at]], rows.values[at])[0]
    sums_m = np.linalg.norm(errors[:, :dim].cumsum(axis=0), axis=1)
    if not len(at) or not sums_m[-1] < _UNDONE * sums_m.max():
        return []
    is_loose: Bools = np.zeros(len(graph.ids), dtype=np.bool_)
    is_loose[max(rows.b[at].min() - HIDDEN_STEPS, 0) : rows.b[at].max() + HIDDEN_STEPS] = True
    muted = whole._replace(out=np.union1d(whole.out, seqs[is_loose[places]]))
    fit = fitted(graph, muted, start)
    return [Blame(CAMERA, muted, fit, is_loose, int(is_loose.sum()))] if _is_quiet(fit) else []


def _of_wheels(graph: Graph, hypothesis: Hypothesis, steps: Ints, fit: Fit) -> list[Blame]:
    """The blame on the steps alone, if it stands."""
    strained = fitted(graph, whole := hypothesis.hearing(steps), fit.nodes, moves=False)
    blame = _blame(graph, STEPS, whole, strained, around_verdicts(graph, whole, steps, fit.nodes))
    return [blame] if _is_quiet(blame.fit) else []


def _blame(graph: Graph, sensor: int, whole: Hypothesis, fit: Fit, hypothesis: Hypothesis) -> Blame:
    """If that sensor pulls too hard in the fit of the `whole`, it is loosened from the `hypothesis` on."""
    seqs, places, _ = graph.columns(sensor)
    is_loose: Bools = np.zeros(len(graph.ids), dtype=np.bool_)
    if fit.pulls[sensor].chi2 < GATE:
        return Blame(sensor, whole, fit, is_loose, 0)
    for _ in range(_ROUNDS):
        chi2, first, stop, offset = fit.pulls[sensor]
        if chi2 < GATE and fit.is_settled:
            break
        if chi2 >= GATE and sensor == STEPS:
            hypothesis = slackened(graph, hypothesis, first, stop, offset)
            is_loose[hypothesis.slack.any(axis=1)] = True
        elif chi2 >= GATE:
            is_loose[slice(*faded(first, stop))] = True
            hypothesis = hypothesis._replace(out=np.union1d(hypothesis.out, seqs[is_loose[places]]))
        fit = fitted(graph, hypothesis, fit.nodes, moves=chi2 < GATE or sensor != STEPS)
    fit, places = fit if fit.is_settled else fitted(graph, hypothesis, fit.nodes), places[is_loose[places]]
    return Blame(sensor, hypothesis, fit, is_loose, int(np.ptp(places)) + 1 if len(places) else 0)


def _rejected_steps(graph: Graph, out: Ints) -> Ints:
    """But for each run that stands out from the steps beside it, whose own values bear the verdict out.

    A run that no tag or pair of fixes spans is left out too. The judge's conflict covers that.
    """
    steps, is_out = graph.steps, np.isin(graph.steps.seqs, out)
    if is_out.all():
        return steps.seqs
    kept, rejected, moves = np.flatnonzero(~is_out), np.flatnonzero(is_out), graph.group.log(steps.values)
    runs = kept.searchsorted(rejected)
    beside = moves[kept.take(runs + np.arange(-_BESIDE, _BESIDE)[:, None], mode="clip")]
    usual = np.maximum(np.ptp(beside, axis=0), _LEAP / np.einsum("nii->ni", steps.roots[rejected]))
    blends = (np.abs(moves[rejected] - beside.mean(axis=0)) < _LEAP * usual).all(axis=1)
    is_spanned = _spanned(graph)[steps.b[rejected]]
    return steps.seqs[rejected[np.isin(runs, runs[blends]) & np.isin(runs, runs[is_spanned])]]


def _spanned(graph: Graph) -> Bools:
    """By pose: whether one tag is seen, or a fix is given, both before its step and after."""
    (_, places, tags), fixes, out = (
        graph.columns(CAMERA),
        graph.columns(FIXES)[1],
        np.zeros(len(graph.ids), bool),
    )
    for own in *(places[some] for some in batches(tags)), fixes:
        out[own.min(initial=len(out)) + 1 : own.max(initial=0) + 1] = True
    return out


def _runs(graph: Graph, sensor: int, out: Ints) -> Ints:
    """The fixes, or the sightings of one tag, that are out together with the last or the next."""
    seqs, places, ends = graph.columns(sensor)
    order = np.lexsort([places, tags := ends * (sensor == CAMERA)])
    is_out = np.isin(seqs[order], out)
    is_pair = is_out[1:] & is_out[:-1] & (np.diff(tags[order]) == 0)
    return np.union1d(seqs[order[1:][is_pair]], seqs[order[:-1][is_pair]])


def _last_looks(graph: Graph, judged: Hypothesis, nodes: Floats) -> Ints:
    """The sightings that are out after all that are in, if wheels could have gone so far wrong since."""
    (seqs, places, tags, _), dim = graph.looks, graph.group.dim
    since = places - places[~np.isin(seqs, judged.blamed)].max(initial=0)
    jumps_m = np.linalg.norm(graph.sighted(nodes) - nodes[tags, :dim], axis=1)
    pace_m = np.linalg.norm(graph.steps.values[:, :dim], axis=1).max()
    return np.asarray(seqs[(since > 0) & (jumps_m < pace_m * (since + HIDDEN_STEPS))])


def _is_checked(graph: Graph, blame: Blame, judged: Fit) -> bool:
    """Without a tag that is seen on both sides of its stretch, blaming the camera would excuse any slip."""
    if blame.sensor != CAMERA or not blame.length:
        return True
    _, places, tags = graph.columns(CAMERA)
    first, last = np.sort(places[blame.is_loose[places]])[[0, -1]].tolist()
    if len(np.intersect1d(tags[places < first], tags[places > last])):
        return True
    # Or else the two paths must meet again.
    one, other = (graph.group.between(x.nodes[first], x.nodes[first : last + 2]) for x in (blame.fit, judged))
    gaps_m = np.linalg.norm((one - other)[:, : graph.group.dim], axis=1)
    return bool(last < len(graph.ids) - 1 and gaps_m[-1] < gaps_m.max() / 2)


def _pulls_too_hard(fit: Fit) -> bool:
    return any(pull.chi2 >= GATE for pull in fit.pulls)


def _is_quiet(fit: Fit) -> bool:
    return fit.misfit < GATE and not _pulls_too_hard(fit)
