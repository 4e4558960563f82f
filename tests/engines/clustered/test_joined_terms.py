"""A piece and its joint, restated as one table."""

from dataclasses import replace

import numpy as np

from driftmap.engines.clustered.chain.fit import alignment
from driftmap.engines.clustered.contract import PathTerm
from driftmap.engines.clustered.sums.restating import joined, share_of
from driftmap.gaussian import coordinates
from tests.engines.clustered import tunnel

# Tags at a junction in space. The shortest tree measures the last from the second.
POINTS = np.array(
    [
        [2.5, -2.0, 0.4],
        [8.6, 3.1, 0.8],
        [19.4, -1.8, 2.2],
        [24.4, 3.2, 0.6],
        [34.1, 4.3, 1.3],
        [32.8, -1.5, 1.8],
        [29.6, -11.5, 1.7],
    ]
)


def message_of(ids, sigma_m):
    """In the frame of the points."""
    message = tunnel.message(ids, POINTS[ids], np.random.default_rng(0), 1e-9)
    turn = np.kron(np.eye(len(ids)), alignment(message.points, POINTS[ids])[0])
    information = turn @ message.information @ turn.T * (1e-9 / sigma_m) ** 2
    return replace(message, points=POINTS[ids], information=information)


def test_a_piece_is_not_bent_by_the_move_of_a_tag_that_only_its_joint_names():
    ids = np.arange(len(POINTS))
    piece, joint = message_of(ids[2:], 0.002), message_of(ids[:-1], 1.0)
    term = PathTerm(tunnel.term(1, 9, piece), replace(tunnel.term(0, 0, joint), beside=joint.landmarks))
    table = share_of(0, joined(term)).table.as_table()
    information = np.zeros((len(table.rows), len(table.rows)))
    information[tuple(table.pairs.T)] = information[tuple(table.pairs.T[::-1])] = table.information

    def forces(points):
        value, jacobian = coordinates.linearised(table.rows, ids, points)
        gaps = coordinates.difference(table.rows, value, table.nominal)
        return (jacobian.T @ (information @ gaps - table.vector))[6:]

    moved = POINTS + 0.1 * (ids == 1)[:, None]
    bend = np.linalg.pinv(piece.information, rcond=1e-9) @ (forces(moved) - forces(POINTS))
    assert np.abs(bend).max() < 5e-5
