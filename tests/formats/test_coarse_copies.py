"""An edge that is saved again with fewer digits is one measurement."""

import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.geometry import GROUPS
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


def g2o_of(path, group, saves):
    """Each save has steps, whether they are written backwards, and its decimal places."""
    tag, sigmas = (
        ("EDGE_SE2", [0.05, 0.05, 0.01]) if group.dim == 2 else ("EDGE_SE3:QUAT", [0.05] * 3 + [0.01] * 3)
    )
    weights = " ".join(map(str, np.diag(np.power(sigmas, -2))[np.triu_indices(group.dof)]))
    lines = [
        f"{tag} {n + backwards} {n + 1 - backwards} {' '.join(map(str, step))} {weights}\n"
        for steps, backwards, places in saves
        for n, step in enumerate((group.inverse(steps) if backwards else steps).round(places))
    ]
    path.write_text("".join(lines))
    return len(list(open_source(path, robots=1).measurements(0))) - 1


def steps_in(group, seed):
    noise = np.random.default_rng(seed).normal(
        0, [0.05] * group.dim + [0.01] * (group.dof - group.dim), (30, group.dof)
    )
    return group.exp(noise + np.eye(group.dof)[0] + 0.3 * np.eye(group.dof)[-1])


@pytest.mark.parametrize("dim", GROUPS)
@pytest.mark.parametrize("places", [(9, 3), (9, 4), (4, 9), (4, 4), (5, 3)], ids=str)
def test_so_does_one_that_is_also_reversed_but_a_second_measurement_counts(dim, places, tmp_path):
    group, path = GROUPS[dim], tmp_path / "joined.g2o"
    first = steps_in(group, 0), False, places[0]
    assert g2o_of(path, group, [first, (steps_in(group, 0), True, places[1])]) == 30, "they count twice"
    assert g2o_of(path, group, [first, (steps_in(group, 1), True, places[1])]) == 60
