"""Which track the others are associated with, where a landmark is in three frames or more.

Frames are joined by associations, surveys and lone sightings, and a landmark's all lead to one track. Two
frames that both lack that one can't see that they share the landmark. If it is what they need to be joined,
one of theirs takes its place. So does the track that a superseding survey means, of a tag in two places.
"""

from collections import defaultdict
from itertools import product

import numpy as np

from driftmap.gaussian import regular
from driftmap.outliers.gating.growth import Growth

_ROUNDING = 0.1  # In χ².


def better_hubs(growth: Growth) -> dict[int, int]:
    """By landmark's node: an end whose track should be that one."""
    backbone, candidates, frames = growth.backbone, growth.candidates, growth.state.frames
    hinges = growth.state.across & (candidates.far >= backbone.given.pose_count)
    spokes: dict[int, dict[int, int]] = defaultdict(dict)  # By landmark and frame, a track.
    held: dict[int, set[int]] = defaultdict(set)  # By frame, its hinges.
    sharing: dict[int, set[int]] = defaultdict(set)  # By landmark, the frames that lack that one.
    for near, far in zip(candidates.near[hinges].tolist(), candidates.far[hinges].tolist(), strict=True):
        landmark = int(backbone.landmark[far])
        sharing[landmark].add(int(frames[near]))
        if near >= backbone.given.pose_count:
            spokes[landmark].setdefault(int(frames[near]), near)
        held[int(frames[near])].add(landmark)
        held[int(frames[far])].add(landmark)
    hubs: dict[int, int] = {}
    for landmark, tracks in spokes.items():
        for a, b in product(sorted(tracks), sharing[landmark]):
            if a != b and landmark not in hubs and len(held[a] & held[b]) >= backbone.given.group.dim:
                ends = backbone.holding[backbone.tracks.end_node[backbone.holding] == tracks[a]]
                hubs[landmark] = int(np.min(ends))
    return hubs


def surveyed_hubs(growth: Growth) -> dict[int, int]:
    """The same, where a superseding survey fits another track better than the one it was tested against."""
    backbone, candidates, state, hubs = growth.backbone, growth.candidates, growth.state, dict[int, int]()
    track, dim = backbone.tracks.end_node[backbone.holding], backbone.given.group.dim
    for at in np.flatnonzero(
        (candidates.near == 0) & np.isin(candidates.far, backbone.tracks.partner)
    ).tolist():
        claim, own = candidates.claim[at : at + 1], candidates.far[at]
        if not backbone.given.claims[claim[0]].rank:
            continue
        is_other = (backbone.landmark[track] == backbone.landmark[own]) & (
            state.places[track] != state.places[own]
        )
        if not (is_other := is_other & (state.frames[track] == state.frames[own])).any():
            continue
        gains = np.full(is_other.sum(), float(growth.discordant[at]))  # Between frames, only a try can tell.
        if not state.across[at] and (factor := backbone.given.claims[claim[0]].factor):
            [residual], [predicted] = state.tester.innovations(claim)
            shifts = (state.solution.values[track[is_other]] - state.solution.values[own])[
                :, :dim
            ] @ factor.root.T
            one = np.eye(len(residual))
            weight = one - predicted if state.on[at] else regular.inverse(one + predicted)
            pull = residual if state.on[at] else weight @ residual
            gains = -np.einsum("ni,ni->n", shifts, 2 * pull + shifts @ weight)
        if gains.max() > _ROUNDING:
            hubs[int(backbone.landmark[own])] = int(backbone.holding[is_other][gains.argmax()])
    return hubs
