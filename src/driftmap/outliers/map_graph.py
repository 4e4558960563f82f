"""From the claims that a robot holds to its belief."""

from collections.abc import Collection, Mapping
from typing import Any

from driftmap.gaussian.factor import Claim
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.soundness import UnsoundClaimError
from driftmap.geometry import Group
from driftmap.outliers.belief import Belief
from driftmap.outliers.inliers import Inliers
from driftmap.outliers.reweighting import excess_noise, reweighted
from driftmap.outliers.selection import select


class MapGraph:
    """Each belief is a function of its set of claims. The last one only says where to start looking."""

    def __init__(self, group: Group) -> None:
        self.group = group
        self._inliers: Inliers | None = None
        self._belief: Belief | None = None
        self._claims: set[Claim] = set()

    def belief(self, claims: Mapping[Any, Claim]) -> Belief:
        """The same claims, as objects, give the same belief."""
        if (given := set(claims.values())) != self._claims or self._belief is None:
            self._belief, self._claims = None, given  # The last belief's room is needed.
            self._inliers, self._belief = self._found(claims.values())
        return self._belief

    def _found(self, claims: Collection[Claim]) -> tuple[Inliers, Belief]:
        unsound: set[Claim] = set()
        while True:
            sound = [claim for claim in claims if claim not in unsound]
            excess = excess_noise(sound)
            stated = {reweighted(claim, excess): claim for claim in sound} if excess else {}
            try:
                selection = select(Problem(self.group, stated or sound), self._inliers)
            except UnsoundClaimError as error:
                unsound.add(stated.get(error.claim, error.claim))
            else:
                noisy = {source: scale**0.5 for source, scale in excess.items() if isinstance(source, int)}
                return selection.inliers, Belief(selection, stated, noisy, unsound)
