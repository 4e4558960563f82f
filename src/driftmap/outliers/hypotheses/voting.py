"""Whether the few claims that place a part of the map are outvoted.

A prior may be all that ties a part to the mine, and a doubtful step all that ties it to another. No χ² test
can find such a claim wrong: it fits exactly, and whatever disagrees with it fails. So the claims on either
side of each such cut are counted. A prior, a survey, a step or an association is one vote, and so are all of
a body's lone sightings of one landmark. A run of closures may be one mistake, so it takes more than a run to
beat one.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.growth import Growth
from driftmap.outliers.gating.runs import RUN
from driftmap.outliers.gating.state import State
from driftmap.outliers.hypotheses.suspects import two_placed
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.backbone import Backbone

MAX_TRIES = 6
ROUNDING = 1e-6  # Of a sum of votes.


class Cut(NamedTuple):
    holding: Ints  # The candidates that are in, and are the only link between two parts of a frame.
    opposed: Ints  # Those between the same parts that fail.


def votes(backbone: Backbone) -> Floats:
    candidates = backbone.candidates
    weight = np.where(candidates.placing | (candidates.end < 0), 1.0, 1 / RUN)
    seen = np.flatnonzero((candidates.far >= backbone.given.pose_count) & (weight < 1))
    tracks = backbone.body[candidates.near[seen]] * len(backbone.body) + candidates.far[seen]
    _, track, sightings = np.unique(tracks, return_inverse=True, return_counts=True)
    weight[seen] = 1 / sightings[track]
    return weight


def cuts(state: State) -> list[Cut]:
    """Those with any opposition. The later claims come first, so that a tie leaves the earliest in."""
    candidates, body = state.candidates, state.backbone.body
    linking, inner = np.flatnonzero(state.on & candidates.placing), state.on & ~candidates.placing
    part = np.where(body == NOWHERE, np.arange(len(body)), body)
    part = forest.joined(np.arange(len(body)), part[candidates.near[inner]], part[candidates.far[inner]])[
        part
    ]
    near, far, count = part[candidates.near], part[candidates.far], len(body)
    if not len(crossing := np.flatnonzero(state.failed & (near != far))):
        return []
    pairs, pair = np.unique(
        (np.minimum(near, far) * count + np.maximum(near, far))[linking], return_inverse=True
    )
    a, b = pairs // count, pairs % count
    tree, only = np.flatnonzero(forest.spanning(count, a, b)), forest.bridges(count, a, b)
    parent, edge, _ = forest.rooted(count, a[tree], b[tree])

    def way_up(node: int) -> set[int]:
        way = set()
        while parent[node] != node:
            way.add(int(tree[edge[node]]))
            node = parent[node]
        return way

    opposed = defaultdict(list)
    for candidate in crossing.tolist():
        for link in way_up(near[candidate]) ^ way_up(far[candidate]):
            opposed[link].append(candidate)
    found = [Cut(linking[pair == link], np.array(others)) for link, others in opposed.items() if only[link]]
    return sorted(found, key=lambda cut: -cut.holding[0])


def tied(state: State) -> list[Cut]:
    """The cuts where as many priors, surveys and steps fail as hold, each with those alone opposed."""
    placing = state.candidates.placing
    found = [Cut(holding, opposed[placing[opposed]]) for holding, opposed in cuts(state)]
    return [cut for cut in found if len(cut.opposed) >= len(cut.holding)]


def outvoted(state: State) -> list[Cut]:
    """The cuts that would lose if all that is opposed agreed.

    A tie among several counts, since a true survey may fit a wrong prior by chance, and the other side too.
    """
    weight = votes(state.backbone)
    margins = [(cut, weight[cut.opposed].sum() - weight[cut.holding].sum()) for cut in cuts(state)]
    return [
        cut for cut, margin in margins if margin > ROUNDING or (margin > -ROUNDING and len(cut.holding) > 1)
    ]


def refuted(state: State) -> Bools:
    """The priors and surveys that fail, where over twice as many hold that body with no closure's help."""
    anchors, body = state.candidates.near == 0, state.backbone.body[state.candidates.far]
    holding, failing = (np.bincount(body, anchors & some)[body] for some in (state.on, state.failed))
    return anchors & state.failed & (holding > 2 * failing)


def stale_surveys(growth: Growth) -> Ints:
    """The surveys that are in though their tags are in two places, while a prior or another survey fails."""
    state, candidates = growth.state, growth.candidates
    is_stale = np.isin(growth.backbone.landmark[candidates.far], two_placed(growth))
    anchors = candidates.near == 0
    return np.flatnonzero(anchors & is_stale & state.on & (anchors & ~is_stale & state.failed).any())


def prefer_fresh_surveys(growth: Growth) -> None:
    """A stale one may have meant the other place, so it gives way to any that would pass without it."""
    anchors = growth.candidates.near == 0
    for survey in stale_surveys(growth)[:MAX_TRIES, None]:
        before = growth.checkpoint()
        growth.regrow_without(survey)
        if (anchors & growth.state.on).sum() < (anchors & before.state.on).sum():
            growth.restore(before)


def is_overruled(before: State, after: State) -> bool:
    """Whether a prior or a step has come in at the cost of more votes than it brings."""
    weight = votes(before.backbone)
    came = (after.on & ~before.on & before.candidates.alone).any()
    return bool(came and weight[after.on].sum() + ROUNDING < weight[before.on].sum())


def revote(growth: Growth) -> None:
    """Grows again without what holds each outvoted cut, and keeps the outcome if more votes are then in."""
    weight, tried = votes(growth.backbone), set[int]()
    for _ in range(MAX_TRIES):
        if (
            cut := next((cut for cut in outvoted(growth.state) if cut.holding[0] not in tried), None)
        ) is None:
            return
        tried.update(cut.holding.tolist())
        # The opposed steps may be false too, as on either side of the path between two slips.
        steps = cut.opposed[growth.candidates.alone[cut.opposed]]
        for group in [cut.holding, np.append(cut.holding, steps)][: 1 + (0 < len(steps) < len(cut.opposed))]:
            before = growth.checkpoint()
            growth.regrow_without(group)
            gained = weight[growth.state.on].sum() > weight[before.state.on].sum() + ROUNDING
            if gained and not growth.state.on[cut.holding].all():
                break
            growth.restore(before)
