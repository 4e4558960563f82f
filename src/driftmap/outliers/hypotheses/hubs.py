"""Which track the others are associated with, where a landmark is in three frames or more.

Frames are joined by associations, surveys and lone sightings, and a landmark's all lead to one track. Two
frames that both lack that one can't see that they share the landmark. If it is what they need to be joined,
one of theirs takes its place.
"""

from collections import defaultdict
from itertools import product

import numpy as np

from driftmap.outliers.gating.growth import Growth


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
