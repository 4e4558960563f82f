"""Tests the surveys and sightings that went in untested, to give a track to a landmark that no piece holds.

The other sightings are tested against such a *leader* one by one. If they are rough, each passes, though
together they refute it. So it gets the same test once they are in, and if it fails, another leads next time.
"""

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Ints
from driftmap.outliers.gating.growth import Growth


def failing_leaders(growth: Growth) -> Ints:
    """The ends of the worst, since a false one strains its neighbours too."""
    backbone, given, solution = growth.backbone, growth.backbone.given, growth.state.solution
    leaders = backbone.holding[given.of_kind(Kind.DOUBTFUL)[given.end_claim[backbone.holding]]]
    if not len(leaders):
        return leaders
    node = backbone.tracks.end_node
    is_witness = (solution.inside[: len(given.claims)] & ~backbone.untested)[given.end_claim]
    is_sole = np.bincount(node[leaders])[node[leaders]] == 1  # Several lead only if most ranges agree.
    if not len(leaders := leaders[is_sole & np.isin(node[leaders], node[is_witness])]):
        return leaders
    claims = given.end_claim[leaders]
    chi2 = growth.state.tester.while_in(claims, backbone.stiffness_of(claims)).chi2
    ratios = chi2 / (max(growth.scale, growth.drift) * gate(given.claim_rows[claims]))
    return leaders[ratios > max(1.0, ratios.max() / 4)]
