import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from driftmap.outliers.structure import forest

NODES = 8


@given(st.lists(st.tuples(st.integers(0, NODES - 1), st.integers(0, NODES - 1)), max_size=12))
def test_a_bridge_is_an_edge_whose_loss_parts_its_ends(edges):
    a, b = np.array(edges, dtype=np.int64).reshape(-1, 2).T.copy()
    expected = []
    for i in range(len(edges)):
        sets = forest.joined(np.arange(NODES), np.delete(a, i), np.delete(b, i))
        expected.append(sets[a[i]] != sets[b[i]])
    assert forest.bridges(NODES, a, b).tolist() == expected
