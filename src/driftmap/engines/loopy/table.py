"""Rows of arrays that grow at the end."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from driftmap.model.arrays import Ints


class Table:
    """Named columns. Each is given as one row, which sets its shape and type."""

    def __init__(self, **row: Any) -> None:
        self._columns = {name: np.zeros_like([value]) for name, value in row.items()}
        self._count = self._capacity = 0

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, name: str) -> NDArray[Any]:
        return self._columns[name][: self._count]

    def add(self, count: int, **values: Any) -> Ints:
        """Appends rows, zero where no value is given, and returns their indices."""
        start, self._count = self._count, self._count + count
        if self._count > self._capacity:
            self._capacity = 2 * self._count
            for name, column in self._columns.items():
                self._columns[name] = np.zeros((self._capacity, *column.shape[1:]), column.dtype)
                self._columns[name][:start] = column[:start]
        for name, value in values.items():
            self._columns[name][start : self._count] = value
        return np.arange(start, self._count)
