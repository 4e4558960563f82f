"""Tests the surveys and sightings that went in untested, to give a track to a landmark that no piece holds.

The other sightings are tested against such a *leader* one by one. If they are rough, each passes, though
together they refute it. So it gets the same test once they are in, and if it fails, another leads next time.
"""

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Ints
from driftmap.outliers.gating.growth import Growth
from driftmap.outliers.hypotheses.resolution import NEAR_SIGMAS, VOUCHING
from driftmap.outliers.structure.trilateration import is_rough


def failing_leaders(growth: Growth) -> Ints:
    """Their ends."""
    backbone, given = growth.backbone, growth.backbone.given
    leaders = backbone.holding[given.of_kind(Kind.DOUBTFUL)[given.end_claim[backbone.holding]]]
    return np.union1d(_strained(growth, leaders), _outvoted(growth, leaders)) if len(leaders) else leaders


def _outvoted(growth: Growth, leaders: Ints) -> Ints:
    """Those whose distances from other tags have cost a local frame a whole track of sightings."""
    backbone, candidates, state = growth.backbone, growth.candidates, growth.state
    lost = np.flatnonzero(growth.discordant & state.across & candidates.sighting)
    is_arc = backbone.given.polar[candidates.claim[lost]] & is_rough(backbone.ends, candidates.end[lost])
    lost, tags = lost[~is_arc], []
    for track in (lost[alike] for alike in batches(candidates.far[lost]) if len(alike) >= VOUCHING):
        points = backbone.matched_points(state.solution.values, track)[0]
        gaps_m = np.linalg.norm(points - np.median(points, axis=0), axis=1)
        if (gaps_m < NEAR_SIGMAS / 2 * backbone.ends.sigma_m[candidates.end[track]]).sum() >= VOUCHING:
            tags.append(candidates.far[track[0]])
    return leaders[np.isin(backbone.tracks.end_node[leaders], tags)]


def _strained(growth: Growth, leaders: Ints) -> Ints:
    """The worst of those that fail their test, since a false one strains its neighbours too."""
    backbone, given, solution = growth.backbone, growth.backbone.given, growth.state.solution
    node = backbone.tracks.end_node
    is_witness = (solution.inside[: len(given.claims)] & ~backbone.untested)[given.end_claim]
    is_sole = np.bincount(node[leaders])[node[leaders]] == 1  # Several lead only if most ranges agree.
    if not len(leaders := leaders[is_sole & np.isin(node[leaders], node[is_witness])]):
        return leaders
    claims = given.end_claim[leaders]
    chi2 = growth.state.tester.while_in(claims, backbone.stiffness_of(claims)).chi2
    ratios = chi2 / (max(growth.scale, growth.drift) * gate(given.claim_rows[claims]))
    return leaders[ratios > max(1.0, ratios.max() / 4)]
