"""JᵀJ near one chart. Where only a part of a large graph has moved, only that part is assembled again."""

from collections.abc import Callable

import numpy as np

from driftmap.graph import cholesky
from driftmap.graph.factor_arrays import FactorArrays
from driftmap.graph.linear import Chart
from driftmap.graph.pattern import Pattern
from driftmap.model.arrays import Floats, Ints

LARGE = 4000  # Factors. A smaller graph is quick enough without any shortcut.
LEVER_M = 10.0  # In a large graph, a move by this much counts as a turn of one radian.
MOST_PATCHED = 0.4  # Of the work of assembling. A patch does its share twice.


class Hessian:
    def __init__(self, factors: FactorArrays, weights: Floats, pattern: Pattern) -> None:
        self._factors, self._weights, self._pattern = factors, weights, pattern
        self.large = len(weights) >= LARGE
        self._chart: Chart | None = None
        self._entries: Floats = np.empty(0)

    def at(self, chart: Chart, slack_rad: float) -> Floats:
        """New entries, in which each factor is linearised within that much of the chart."""
        if not self.large:
            return self._add(chart, self._weights)
        if self._chart is not None:
            weights = self._weights * self._moved(self._chart, chart, slack_rad)
            work = np.diff(self._factors.root_start)
            if work[weights > 0].sum() <= MOST_PATCHED * work[self._weights > 0].sum():
                return self._add(chart, weights, self._add(self._chart, -weights, self._entries.copy()))
        self._entries = np.empty(0)  # Freed first, which lowers the peak.
        self._chart, self._entries = chart, self._add(chart, self._weights)
        return self._entries.copy()

    def follow(self, factors: Ints, change: Callable[[], None]) -> None:
        """Makes a change to those factors' numbers, and keeps up with it."""
        weights = np.zeros(len(self._weights))
        weights[factors] = self._weights[factors]
        if self._chart is not None:
            self._add(self._chart, -weights, self._entries)
        change()
        if self._chart is not None:
            self._add(self._chart, weights, self._entries)

    def _add(self, chart: Chart, weights: Floats, entries: Floats | None = None) -> Floats:
        return cholesky.assemble(self._factors.layout, chart, weights, self._pattern, entries)

    def _moved(self, old: Chart, new: Chart, slack_rad: float) -> Floats:
        """By factor: 1 if any of its variables has moved by more than that, or else 0."""
        factors = self._factors
        shifts = (new.values - old.values)[:, : factors.group.dim] / LEVER_M
        square = np.einsum("ni,ni->n", shifts, shifts)
        turns = new.rotation - old.rotation
        square[: factors.pose_count] += np.einsum("nij,nij->n", turns, turns) / 2
        moved = ~(square <= slack_rad**2)
        by_factor = moved[factors.anchor].astype(float)
        by_factor[factors.term_factor[moved[factors.term_node]]] = 1.0
        return by_factor
