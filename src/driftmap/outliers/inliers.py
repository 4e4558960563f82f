"""What outlier rejection decides about a set of claims."""

from dataclasses import dataclass

from driftmap.gaussian.factor import Claim
from driftmap.gaussian.problem import Keys
from driftmap.model.arrays import Floats, Ints

IN, REJECTED, WAITING = range(3)  # A claim's standing.


@dataclass(frozen=True, eq=False)
class Inliers:
    keys: Keys
    values: Floats  # By node.
    frames: Ints  # By node: the origin's node, so 0 for the mine's frame; or NOWHERE.
    standing: dict[Claim, int]
    scale: float  # Of the gate.
    cold: str  # Why the guess gave way to the cold growth, if it did.
