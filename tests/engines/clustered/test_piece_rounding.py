"""Raw path among summed tags is rounded no finer than sums are right."""

import numpy as np

from driftmap.engines.clustered.contract import Cover
from driftmap.engines.clustered.path.expansion import expanded
from driftmap.engines.clustered.wire import pieces
from driftmap.gaussian.symmetric import unpacked
from tests.engines.clustered.drives import chain_of, drive


def test_it_is_a_quarter_smaller_and_right_to_a_few_thousandths_of_a_sigma():
    expansion = expanded(chain := chain_of(3, drive(3, 25, step_m=0.15, start_m=7.0)))
    fine, coarse = (
        pieces.draft(pieces.Piece(1, 24, Cover(taken_s=0.0), 0, expansion, is_among_sums=flag)).body
        for flag in (False, True)
    )
    assert len(coarse) < 0.75 * len(fine)
    factor = pieces.statements(chain.group, 0, 1, 24, coarse)[0].claim.factor
    sigmas, u = np.linalg.inv(factor.root), np.ones(len(factor.root))
    stated = unpacked(factor.cubic, len(u), 3) @ (sigmas @ u) @ (sigmas @ u) @ sigmas
    np.testing.assert_allclose(stated / 2, expansion.cubic @ u @ u / 2, atol=0.005)
