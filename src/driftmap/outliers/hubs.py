"""Which track the others are associated with, where a landmark is in three frames or more.

Frames are joined by associations, and a landmark's all lead to one track. Two frames that both lack that one
can't see that they share the landmark. If it is what they need to be joined, one of theirs takes its place.
"""

from collections import defaultdict
from itertools import combinations

import numpy as np

from driftmap.outliers.growth import Growth


def better_hubs(growth: Growth) -> dict[int, int]:
    """By landmark's node: an end whose track should be that one."""
    backbone, candidates, frames = growth.backbone, growth.candidates, growth.state.frames
    hinges = growth.state.across & (candidates.end < 0)
    spokes: dict[int, dict[int, int]] = defaultdict(dict)  # By landmark and frame, a track.
    held: dict[int, set[int]] = defaultdict(set)  # By frame, its hinges.
    for near, far in zip(candidates.near[hinges].tolist(), candidates.far[hinges].tolist(), strict=True):
        landmark = int(backbone.landmark[near])
        spokes[landmark].setdefault(int(frames[near]), near)
        held[int(frames[near])].add(landmark)
        held[int(frames[far])].add(landmark)
    hubs: dict[int, int] = {}
    for landmark, tracks in spokes.items():
        for a, b in combinations(sorted(tracks), 2):
            if landmark not in hubs and len(held[a] & held[b]) >= backbone.given.group.dim:
                ends = backbone.holding[backbone.tracks.end_node[backbone.holding] == tracks[a]]
                hubs[landmark] = int(np.min(ends))
    return hubs
