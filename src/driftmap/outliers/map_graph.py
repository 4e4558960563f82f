"""From the claims that a robot holds to its belief."""

from collections.abc import Mapping
from typing import Any

from driftmap.gaussian.factor import Claim
from driftmap.gaussian.problem import Problem
from driftmap.geometry import Group
from driftmap.outliers.belief import Belief
from driftmap.outliers.inliers import Inliers
from driftmap.outliers.selection import select


class MapGraph:
    """Each belief is a function of its set of claims. The last one only says where to start looking."""

    def __init__(self, group: Group) -> None:
        self.group = group
        self._inliers: Inliers | None = None
        self._belief: Belief | None = None

    def belief(self, claims: Mapping[Any, Claim]) -> Belief:
        """The same claims, as objects, give the same belief."""
        if (
            self._belief is None
            or self._inliers is None
            or self._inliers.standing.keys() != set(claims.values())
        ):
            self._belief = None  # Its room is needed.
            selection = select(Problem(self.group, claims.values()), self._inliers)
            self._inliers, self._belief = selection.inliers, Belief(selection)
        return self._belief
