"""An edge that is saved again with fewer digits is one measurement."""

import numpy as np

from driftmap.formats import open_source
from tests.open_bugs import with_control


@with_control
def test_a_copy_with_four_decimal_places_counts_once(trigger, tmp_path):
    steps = np.random.default_rng(0).normal([1, 0, 0], [0.05, 0.05, 0.01], (30, 3))
    lines = [
        f"EDGE_SE2 {n} {n + 1} {x} {y} {turn} 400 0 0 400 0 10000\n"
        for places in (9, 4 if trigger else 6)
        for n, (x, y, turn) in enumerate(steps.round(places))
    ]
    (path := tmp_path / "joined.g2o").write_text("".join(lines))
    assert len(list(open_source(path, robots=1).measurements(0))) == 1 + len(steps), "they count twice"
