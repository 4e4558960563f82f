"""Keeps one robot's understated noise from ruling the map.

What a robot's own elimination left over shows its true noise, whatever its peers do. If everyone's is alike,
the belief's `noise_scale` widens all error bars and no mean moves. But a robot that states millimetres and
measures metres would pin the map to its errors. So its claims are given the noise that they show.
"""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import replace
from statistics import median_low

from driftmap.gaussian.factor import MINE, Claim
from driftmap.outliers.noise import surely

WORST_RATIO = 16.0  # In variance, over the typical robot's or sum's. Real sensors of one make differ by less.
LEAST_REDUNDANCY = 30  # Of a robot or sum that counts as typical.

Source = int | tuple[int, ...]  # A robot, or a sum's name.


def excess_noise(claims: Collection[Claim]) -> dict[Source, float]:
    """The robots and sums that are far noisier than they say, and by what factor in variance."""
    totals: dict[Source, list[float]] = defaultdict(lambda: [0.0, 0])
    for claim in claims:
        if claim.redundancy:
            total = totals[_source(claim)]
            total[0], total[1] = total[0] + claim.misfit, total[1] + claim.redundancy
    scales = {source: surely(misfit, int(freedom)) for source, (misfit, freedom) in totals.items()}
    typical = median_low(
        [scales[source] for source in totals if totals[source][1] >= LEAST_REDUNDANCY] or [float("inf")]
    )
    return {
        source: totals[source][0] / totals[source][1] / typical
        for source in totals
        if scales[source] > WORST_RATIO * typical
    }


def reweighted(claim: Claim, excess: dict[Source, float]) -> Claim:
    if (scale := excess.get(_source(claim))) is None:
        return claim
    if (table := claim.table) is not None:
        table = replace(table, vector=table.vector / scale, information=table.information / scale)
    if (factor := claim.factor) is not None:
        pull, curve, cubic = (
            x if x is None else x / scale for x in (factor.pull, factor.curve, factor.cubic)
        )
        root, target = factor.root / scale**0.5, factor.target / scale**0.5
        factor = replace(factor, root=root, target=target, pull=pull, curve=curve, cubic=cubic)
    return replace(claim, factor=factor, table=table, misfit=claim.misfit / scale)


def _source(claim: Claim) -> Source:
    """A survey is no robot's."""
    if claim.factor is None:
        return claim.name
    return (
        claim.factor.poses[0] if claim.factor.anchor == MINE and claim.factor.poses else claim.factor.anchor
    )[0]
