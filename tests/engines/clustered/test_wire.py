import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from numpy.testing import assert_allclose

from driftmap.engines.clustered.wire import gaussians, letters
from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.model.messages import MAX_LETTER_BYTES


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
    items = [letters.Item(letters.Says.END, seq, data=bytes(90 + seq)) for seq in range(60)]
    bodies = list(letters.pack(2, items))
    assert max(map(len, bodies)) <= MAX_LETTER_BYTES
    assert [item for body in bodies for item in letters.unpack(body)[1]] == items
