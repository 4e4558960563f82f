"""What the map and the plots are given, without a browser."""

from xml.etree import ElementTree

import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import Estimates
from driftmap.view.drawing import Drawer, Frame
from driftmap.view.plot import BOTTOM, COLOURS, TOP, Axis, Curve, Plot, svg


@pytest.mark.parametrize(("dim", "chi_square"), [(2, 5.991), (3, 7.815)])
def test_a_local_frame_is_drawn_from_its_origins_true_pose(dim, chi_square):
    source = open_source("demo", overrides={"dimension": dim, "mine.origin": [5e5, 7e6, 0.0][:dim]})
    (origin,), truth = source.true_poses(3, [40]), np.array(source.truth([]).landmarks[5])
    sigmas = np.array([0.1, 0.01, 0.01])[:dim]
    two_sigmas_ahead = GROUPS[dim].to_local(origin, truth) + 0.2 * np.eye(dim)[0]
    believed = Estimates(np.array([5]), ["robot:3:40"], two_sigmas_ahead[None], np.diag(sigmas**2)[None])
    marks = Drawer(source).landmarks(believed)
    *gap, reach = np.frombuffer(marks.errors, "<f4")
    assert marks.frames == [Frame("robot:3:40", "mine")]
    assert (np.frombuffer(marks.positions) + gap)[:dim] == pytest.approx(truth, abs=1e-6)
    assert reach == pytest.approx(4 / chi_square, rel=1e-3)


def test_a_thinned_path_keeps_its_ends_and_its_large_ids():
    ids = 2**62 + np.arange(1000)
    poses = Estimates(ids, ["mine"] * 1000, np.zeros((1000, 3)), np.tile(np.eye(3), (1000, 1, 1)))
    marks = Drawer(open_source("demo")).path(99, poses, 10)
    assert (len(marks.ids), marks.ids[0], marks.ids[-1]) == (10, str(ids[0]), str(ids[-1]))
    assert marks.errors == b""


def heights_in(plot):
    (line,) = ElementTree.fromstring(svg([plot])).findall(".//{*}polyline")
    return [float(point.split(",")[1]) for point in line.get("points").split()]


def test_a_logarithmic_axis_spaces_decades_evenly_and_leaves_out_what_is_unknown():
    curve = Curve([0, 1, 2, 3], [1, 10, np.nan, 100], COLOURS[0], "<a & b>")
    bottom = 200 - BOTTOM
    assert heights_in(Plot("<", Axis("s"), Axis(log=True), [curve])) == [bottom, (bottom + TOP) / 2, TOP]


@pytest.mark.parametrize(("values", "drawn"), [([], 0), ([np.nan], 0), ([7.0], 2), ([0.0, 0.0], 2)])
def test_a_plot_with_next_to_nothing_in_it_is_still_a_plot(values, drawn):
    curve = Curve(np.arange(len(values)), values, COLOURS[0])
    assert len(heights_in(Plot("", Axis(), Axis(), [curve]))) == drawn
