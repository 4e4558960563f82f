import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace
from numpy.testing import assert_allclose
from scipy.linalg import block_diag

from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.fit import Fit
from driftmap.engines.clustered.wire import gaussians, letters, pieces
from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting
from driftmap.model.messages import MAX_LETTER_BYTES, Record


@given(st.lists(st.integers(-(2**63) + 1, 2**63 - 1) | st.integers(-3, 3), min_size=1))
def test_integers_come_back_exactly(values):
    out = Writer()
    out.put(*values)
    source = Reader(out.to_bytes())
    assert source.get(len(values)) == values
    assert not source


@pytest.mark.parametrize("spread", [1, 1e3, 1e6])
def test_a_rounded_root_keeps_every_sigma_however_ill_conditioned(spread):
    rng = np.random.default_rng(0)
    axes = np.linalg.qr(rng.normal(size=(12, 12)))[0]
    root = np.linalg.qr(np.geomspace(1, spread, 12)[:, None] * axes, mode="r")
    out = Writer()
    sent = gaussians.write_root(out, root, bits=8)
    assert_allclose(gaussians.read_root(Reader(out.to_bytes()), 12), sent)
    assert_allclose(np.linalg.svd(sent @ np.linalg.inv(root))[1], 1, atol=0.01)


def test_a_survey_millions_of_metres_out_keeps_its_micrometres():
    value, out = np.array([6_543_210.123456, -512_345.654321]), Writer()
    gaussians.write_exact(out, value, np.eye(2) / 0.005)
    assert_allclose(gaussians.read_exact(Reader(out.to_bytes()), 2)[0], value, rtol=0, atol=1e-6)


def test_many_items_are_spread_over_letters_that_fit():
    items = [letters.Item(letters.Says.END, seq, end=bytes(90 + seq)) for seq in range(60)]
    bodies = list(letters.pack(2, items))
    assert max(map(len, bodies)) <= MAX_LETTER_BYTES
    assert [item for body in bodies for item in letters.unpack(body)[1]] == items


def first_fit(**overrides):
    source = open_source("demo", robots=1, overrides={"duration_s": 15} | overrides)
    log, group = list(source.measurements(0)), GROUPS[overrides.get("dimension", 2)]
    steps, seen = ([m for m in log if isinstance(m, kind)] for kind in (Odometry, Sighting))
    fit = Fit(Chain.build(group, 0, steps, seen, opens=True))
    fit.settle_alone(1e-4)
    return fit


def record_of(fit, shape, expected):
    label = pieces.Label(True, np.array([[3, 90], [92, 2**62]]), np.array([7, 95]), 1.8e9 + 0.25, 65535)
    body = pieces.encode(label, fit.chain, shape, fit.triangle, expected, bits=7)
    return Record(0, 0, *fit.chain.span, 0, body)


def rows_of(group, claim, shape):
    """The claim's root and target over the last pose and the landmarks."""
    first, *second = claim.factors
    if not second:
        return first.root, first.target
    near = np.repeat(np.isin(first.landmarks, second[0].landmarks), group.dim)
    _, for_end, for_points = group.point_residual(shape.end, shape.points, 0.0)
    seen = np.hstack([for_end.reshape(-1, group.dof), block_diag(*for_points)])
    root = np.vstack([second[0].root @ seen[near], np.pad(first.root, ((0, 0), (group.dof, 0)))])
    return root, np.concatenate([second[0].target, first.target])


@pytest.mark.parametrize("dimension", [2, 3])
@pytest.mark.parametrize(
    "overrides",
    [{}, {"tags.spacing_m": 2.5}, {"tags.spacing_m": 30}, {"tags.untagged": 1}, {"noise.odometry_m": 1e-6}],
    ids=["tagged", "crowded", "sparse", "untagged", "stiff"],
)
def test_a_piece_keeps_its_label_its_sigmas_and_its_gradient(dimension, overrides):
    fit = first_fit(dimension=dimension, **overrides)
    group, shape = fit.group, pieces.on_grid(fit.group, fit.shape, bits=7)
    fit.settle_at(shape)
    root, residual = fit.triangle[:-1, :-1], fit.triangle[:-1, -1]
    inverse = np.linalg.inv(root)
    expected = inverse @ (np.random.default_rng(0).normal(size=len(root)) - residual)
    content = pieces.decode(group, record_of(fit, shape, expected))
    assert (content.covered.tolist(), content.rejected.tolist()) == ([[3, 90], [92, 2**62]], [7, 95])
    assert (content.taken_s, content.checksum) == (1.8e9 + 0.25, 65535)
    assert content.claim.factors[0].landmarks == tuple(fit.landmarks.tolist())
    sent, target = rows_of(group, content.claim, shape)
    assert_allclose(np.linalg.svd(sent @ inverse)[1], 1, atol=0.031)
    error = sent.T @ (sent @ expected - target) - root.T @ (root @ expected + residual)
    assert np.abs(inverse.T @ error).max() < 0.02


def test_a_batch_decodes_as_its_pieces_do_alone():
    fits = [first_fit(**{"tags.spacing_m": spacing_m}) for spacing_m in (3, 30, 8)]
    records = [record_of(fit, fit.shape, np.zeros(len(fit.triangle) - 1)) for fit in fits]
    batch = pieces.decode_many(GROUPS[2], records)
    for i, record in enumerate(records):
        together, alone = pieces.content(GROUPS[2], batch, i, record), pieces.decode(GROUPS[2], record)
        for a, b in zip(together.claim.factors, alone.claim.factors, strict=True):
            assert (a.landmarks, a.root.tolist(), a.target.tolist()) == (
                b.landmarks,
                b.root.tolist(),
                b.target.tolist(),
            )


def test_a_piece_that_is_cut_short_is_refused():
    fit = first_fit()
    record = record_of(fit, fit.shape, np.zeros(len(fit.triangle) - 1))
    for size in range(len(record.body) - 1):
        with pytest.raises(ValueError, match="piece"):
            pieces.decode(fit.group, replace(record, body=record.body[:size]))
