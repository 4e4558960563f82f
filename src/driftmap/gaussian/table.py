"""A Gaussian over lengths and angles between landmarks. No rigid motion changes them, and tables add.

    d = coordinates(rows, landmarks) − nominal, with angles wrapped into ±π
    cost = ½ dᵀ Λ d − ηᵀ d

Rows are named by landmark ids, so two tables add where their rows have the same name. Rows may be redundant,
and a row may have η alone.

Tilts add *vertical* rows, which only a shift or a yaw leaves unchanged. Such a row is an angle or a torsion
whose last landmark is its first again, and stands for a point straight above that one.
"""

from dataclasses import dataclass
from enum import IntEnum

from driftmap.model.arrays import Floats, Ints

FLAW_COLUMNS = 3


class Row(IntEnum):
    """What a row (kind, a, b, c, d) measures. Columns that a kind doesn't use are 0."""

    LENGTH = 0  # |b − a|, with a < b.
    # At a, from b − a to c − a, with b < c: anticlockwise in the plane, and from 0 to π in space.
    ANGLE = 1
    # In space: about the axis b − a, from the side that c is on to the side that d is on, with a < b.
    TORSION = 2
    # Coordinate d of landmark a, in the frame of robot b's pose c. With η alone, its nominal is 0.
    SEEN = 3


@dataclass(frozen=True, slots=True, eq=False)
class Table:
    rows: Ints  # (n, 5), distinct.
    nominal: Floats  # (n,)
    vector: Floats  # η, (n,)
    pairs: Ints  # (m, 2): where Λ's entries are, as i ≤ j, in lexical order.
    information: Floats  # (m,)
    # (n, FLAW_COLUMNS): the part of η that is due to the sensors' calibration; η's variance beyond Λ's
    # diagonal; and the part of that diagonal whose owners are sure of their errors.
    flaws: Floats | None = None
