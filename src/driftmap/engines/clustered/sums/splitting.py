"""Splits a table that holds several bodies into one for each, whose product is the table.

In space two bodies may share two landmarks, and so the length between them, and still swing about that hinge.
"""

import numpy as np

from driftmap.gaussian import coordinates
from driftmap.gaussian.table import Table
from driftmap.model.arrays import Bools, Floats


def split(table: Table, inside: Bools, best: Floats) -> list[Table]:
    """A table for each body, which has the rows `inside` it, and a last one for whatever no body has.

    Bodies share a row's Λ as strongly as each is tied to it. Each has its least cost at the `best` values.
    """
    count, (i, j) = len(table.rows), table.pairs.T
    inside = np.vstack([inside, ~inside.any(axis=0)])
    holds_both = inside[:, i] & inside[:, j]
    holds_both[-1] = ~holds_both[:-1].any(axis=0)
    entries = holds_both / holds_both.sum(axis=0) * table.information
    ties = np.abs(entries) * (i != j)
    shares = inside * (
        1.0 + np.array([np.bincount(i, tie, count) + np.bincount(j, tie, count) for tie in ties])
    )
    shares /= shares.sum(axis=0)
    entries[:, i == j] = (shares[:, i] * table.information)[:, i == j]
    gap = coordinates.difference(table.rows, best, table.nominal)
    pulls = np.array(
        [
            np.bincount(i, own * gap[j], count) + np.bincount(j, own * gap[i] * (i != j), count)
            for own in entries
        ]
    )
    vectors, parts = pulls + shares * (table.vector - pulls.sum(axis=0)), []
    for rows, kept, vector, own, share in zip(inside, holds_both, vectors, entries, shares, strict=True):
        rows[table.pairs[kept]] = True
        pairs = (np.cumsum(rows) - 1)[table.pairs[kept]]
        flaws = None if table.flaws is None else (share[:, None] * table.flaws)[rows]
        parts.append(Table(table.rows[rows], table.nominal[rows], vector[rows], pairs, own[kept], flaws))
    return parts
