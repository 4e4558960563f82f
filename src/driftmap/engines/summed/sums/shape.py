"""A table with its landmarks laid out: what the belief, and a robot's own path, read from a sum."""

from dataclasses import replace
from functools import cached_property

import numpy as np
from scipy.sparse import coo_array, csr_array, eye_array
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import spsolve

from driftmap.engines.summed.sums.layout import STRENGTHS, laid_out
from driftmap.engines.summed.wire.sums import Account
from driftmap.engines.summed.wire.tables import WholeTable
from driftmap.gaussian import coordinates
from driftmap.gaussian.factor import Body, Claim, Kind
from driftmap.gaussian.message import Gaussian
from driftmap.gaussian.table import Row, Table
from driftmap.model.arrays import Bools, Floats, Ints

OPEN_LOOP = 0.03  # Metres or radians by which a row may miss its value, before the layout is solved properly.
_CLOSING_STEPS = 4


class Shape:
    def __init__(self, whole: WholeTable, dim: int) -> None:
        self._whole, self._dim, self.landmarks = whole, dim, whole.landmarks
        self.table = whole.as_table()

    @cached_property
    def weights(self) -> Floats:
        """For each landmark, the information on the lengths that end at it: how well this sum knows it."""
        is_length = self.table.rows[:, 0] == Row.LENGTH
        ends = self._corners[is_length, :2].ravel()
        return np.bincount(ends, self._diagonal[is_length].repeat(2), len(self.landmarks)).astype(float)

    def claims(self, name: tuple[int, ...], account: Account) -> list[Claim]:
        """One for each rigid body. Nearly always there is just one."""
        _, members, points = self._layout
        bodies = [Body(self.landmarks[has], shape[has]) for has, shape in zip(members, points, strict=True)]
        if not bodies:
            return [Claim((*name, 0), Kind.AMENDMENT, table=self.table)] if len(self.table.rows) else []
        if len(bodies) == 1 and self._inside(members[0])[self._diagonal > 0].all():
            claims = [Claim((*name, 0), Kind.SUM, table=self.table, body=bodies[0])]
        else:
            homes, claims = self._homes(members), []
            for home in np.unique(homes).tolist():
                kind, body = (Kind.SUM, bodies[home]) if home < len(bodies) else (Kind.AMENDMENT, None)
                claims.append(
                    Claim((*name, home), kind, table=_part_of(self.table, homes == home), body=body)
                )
        return [replace(claims[0], misfit=account.misfit, redundancy=account.redundancy), *claims[1:]]

    def near(self, landmarks: Ints) -> Gaussian | None:
        """The marginal over those of the landmarks that one body holds, from the rows around them."""
        best, members, points = self._layout
        asked = np.isin(self.landmarks, landmarks)
        counts = (members & asked).sum(axis=1)
        if counts.max(initial=0) < self._dim:
            return None
        has, shape = members[counts.argmax()], points[counts.argmax()]
        usable = self._inside(has) & (self._diagonal > 0)
        around = np.zeros(len(has), dtype=bool)
        around[self._corners[usable & asked[self._corners].any(axis=1)]] = True
        chosen = np.flatnonzero(usable & self._inside(around))
        ids, shape = self.landmarks[around], shape[around]
        value, jacobian = coordinates.linearised(self.table.rows[chosen], ids, shape)
        pulled = jacobian.T @ _dense(self.table, chosen)
        gap = coordinates.difference(self.table.rows[chosen], best[chosen], value)
        return Gaussian(ids, shape, pulled @ jacobian, pulled @ gap).marginal(landmarks)

    @cached_property
    def _diagonal(self) -> Floats:
        """Of Λ. It is 0 only for a row with η alone."""
        diagonal, (i, j) = np.zeros(len(self.table.rows)), self.table.pairs.T
        diagonal[i[i == j]] = np.maximum(self.table.information[i == j], 1.0)
        return diagonal

    @cached_property
    def _corners(self) -> Ints:
        """Each row's landmarks, by their places, with the first repeated to make four."""
        places = self._whole.rows[:, [0, 2, 3, 4]]
        return np.where(coordinates.named(self.table.rows), places, places[:, :1])

    def _inside(self, has: Bools) -> Bools:
        return np.logical_and.reduce(has[self._corners], axis=1)

    @cached_property
    def _layout(self) -> tuple[Floats, Bools, Floats]:
        best, members, points = laid_out(self._whole, self._dim)
        places = self._whole.rows[:, [1, 0, 2, 3, 4]]
        for has, shape in zip(members, points, strict=True):
            firm = np.flatnonzero(self._inside(has) & (self._diagonal >= STRENGTHS[0]))
            value = coordinates.evaluate(np.ascontiguousarray(places[firm]), shape, self._dim)[0]
            if np.abs(coordinates.difference(places[firm], best[firm], value)).max(initial=0) > OPEN_LOOP:
                shape[has] = self._closed(has, shape[has], best)
        return best, members, points

    def _closed(self, has: Bools, points: Floats, best: Floats) -> Floats:
        """Spreads out the gap that laying a loop out leaves where its ends meet."""
        chosen = self._inside(has) & (self._diagonal > 0)
        rows, weights = self.table.rows[chosen], self._diagonal[chosen, None]
        for _ in range(_CLOSING_STEPS):
            value, jacobian = coordinates.sparse_linearised(rows, self.landmarks[has], points)
            weighted = csr_array(jacobian * weights).T
            normal = weighted @ jacobian + 1e-6 * eye_array(points.size)
            step = spsolve(normal.tocsc(), weighted @ coordinates.difference(rows, best[chosen], value))
            points = points + step.reshape(points.shape)
            if np.abs(step).max() < OPEN_LOOP:
                break
        return points

    def _homes(self, members: Bools) -> Ints:
        """For each row, the first body that holds it and all that Λ ties it to; or the number of bodies."""
        count, pairs = len(self.table.rows), self.table.pairs
        ties = coo_array((np.ones(len(pairs)), tuple(pairs.T)), shape=(count, count))
        groups = connected_components(ties, directed=False)[1]
        homes = np.full(count, len(members))
        for body in reversed(range(len(members))):
            homes[~np.isin(groups, groups[~self._inside(members[body])])] = body
        return homes


def _part_of(table: Table, chosen: Bools) -> Table:
    kept = chosen[table.pairs].all(axis=1)
    pairs, information = (np.cumsum(chosen) - 1)[table.pairs[kept]], table.information[kept]
    return Table(table.rows[chosen], table.nominal[chosen], table.vector[chosen], pairs, information)


def _dense(table: Table, rows: Ints) -> Floats:
    """Λ over those rows."""
    place = np.full(len(table.rows), -1)
    place[rows] = np.arange(len(rows))
    pairs = place[table.pairs]
    kept = (pairs >= 0).all(axis=1)
    out, (i, j) = np.zeros((len(rows), len(rows))), pairs[kept].T
    out[i, j] = out[j, i] = table.information[kept]
    return out
