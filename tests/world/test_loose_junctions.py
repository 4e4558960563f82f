"""Hand-drawn lines join wherever one ends within a metre of another."""

import json

import numpy as np
from scipy.sparse.csgraph import connected_components

from driftmap.world.centre_lines import read_drawing


def drawing_of(lines, path):
    path.write_text(json.dumps({"type": "MultiLineString", "coordinates": lines}))
    return read_drawing(path, 2, False)


def test_side_tunnels_that_end_on_either_side_of_a_main_one_join_it(tmp_path):
    rng = np.random.default_rng(0)
    for _ in range(100):
        (x, other), (y, below) = 50 + rng.uniform(-0.7, 0.7, 2), rng.uniform(0.1, 0.95, 2)
        lines = [[[0, 0], [100, 0]], [[50, 60], [x, y]], [[50, -60], [other, -below]]]
        assert drawing_of(lines, tmp_path / "lines.json").notes == []


def test_ends_that_chain_within_a_metre_are_one_junction(tmp_path):
    rng = np.random.default_rng(0)
    for ends in np.array([50, 0]) + rng.uniform(-0.7, 0.7, (300, 4, 2)):
        if connected_components(np.linalg.norm(ends[:, None] - ends, axis=2) < 1)[0] == 1:
            far = [0, 0], [100, 0], [50, 50], [50, -50]
            drawing = drawing_of(list(zip(far, ends.tolist(), strict=True)), tmp_path / "lines.json")
            assert not any("reached" in note for note in drawing.notes)
            assert sum(tunnel.chainage_m[-1] for tunnel in drawing.tunnels) < 208
