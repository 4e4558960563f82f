"""How loose the steps must be, in and around a stretch in which they seem to be wrong.

Sightings tell only how far a robot went between two looks. So there one step is as suspect as the next, and
after the last look nothing shows where a slip has ended.
"""

import numpy as np

from driftmap.engines.clustered.sensors.screening.stands import runs_in
from driftmap.engines.clustered.sensors.separation.fits import Hypothesis
from driftmap.engines.clustered.sensors.separation.graph import CAMERA, FIXES, Graph
from driftmap.model.arrays import Floats, Ints

HIDDEN_STEPS = 8  # So many of a slip may lie before the last look that passes.
_ALIKE = 16  # So many steps in a row may be wrong alike, however many looks lie among them.
_ROOM = 2.5  # The sigma of all the slack in a stretch, over the error that it shows.


def faded(first: int, stop: int) -> tuple[int, int]:
    """A stretch with room for its fault to fade in and out."""
    more = (stop - first + 1) // 2
    return max(first - more, 0), stop + more


def slackened(graph: Graph, hypothesis: Hypothesis, first: int, stop: int, offset: Floats) -> Hypothesis:
    """The steps to those poses seem to be off by so much each."""
    count, slack, (start, end) = len(graph.ids), hypothesis.slack.copy(), faded(first, stop)
    looks = np.unique(np.r_[0, count, graph.columns(CAMERA)[1], graph.columns(FIXES)[1]])
    is_open = 2 * end - stop >= looks[-2]
    beyond = np.array([-2, count if is_open else 1])
    start, end = looks.take(looks.searchsorted([start, end]) + beyond, mode="clip").tolist()
    seen = np.arange(start, min(end, max(looks[-2] + 1, stop)))
    # A false step is also somewhat off on its other axes.
    usual = np.median(np.einsum("nii->ni", graph.steps.roots) ** -2.0, axis=0) * min(end - start, _ALIKE)
    shared = (_ROOM * offset * (stop - first)) ** 2 / len(seen)
    legs = np.diff(looks)[looks.searchsorted(seen).clip(1) - 1]
    slack[seen] = np.maximum(slack[seen], usual) + np.minimum(shared, legs.clip(_ALIKE)[:, None] * offset**2)
    if len(blind := slack[seen[-1] + 1 : end]):
        blind += shared * min(len(seen) / len(blind), 1.0) + _unseen(graph, start, seen[-1], offset)
    return hypothesis._replace(slack=slack)


def around_verdicts(graph: Graph, hypothesis: Hypothesis, rejected: Ints, nodes: Floats) -> Hypothesis:
    """With those steps out, and those beside each run of them as wrong as it is at those nodes."""
    steps = graph.steps
    errors = graph.group.pose_residual(nodes[steps.a], nodes[steps.b], steps.values)[0]
    for first, stop in runs_in(np.isin(steps.seqs, rejected)):
        places, offset = steps.b[first:stop], errors[first:stop].mean(axis=0)
        hypothesis = slackened(graph, hypothesis, places.min(), places.max() + 1, offset)
    return hypothesis._replace(out=np.union1d(hypothesis.out, rejected))


def _unseen(graph: Graph, first: int, last: int, offset: Floats) -> Floats:
    """For the steps after a stretch, as long as they keep up the change of pace that its offset shows."""
    steps, moves = graph.steps, np.zeros((len(graph.ids), graph.group.dof))
    moves[steps.b] = graph.group.log(steps.values) / (steps.b - steps.a)[:, None]
    changes = moves[last:] - moves[max(first - HIDDEN_STEPS, 1)]
    goes_on = np.logical_and.accumulate(changes @ offset < -offset @ offset / 2)[1:]
    return np.asarray(changes[1:] ** 2 * goes_on[:, None] * goes_on.sum())
