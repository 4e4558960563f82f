"""What the judge decides about a problem, and how that is carried over to the next one."""

from dataclasses import dataclass, field, replace

import numpy as np

from driftmap.graph.factor import Claim
from driftmap.graph.problem import Problem
from driftmap.graph.solution import Solution
from driftmap.model.arrays import Floats, Ints

NEW, IN, REJECTED, WAITING = range(4)  # A claim's standing.
NOWHERE = -1  # The frame of a node that isn't in the belief.


@dataclass(frozen=True, eq=False)
class Verdict:
    values: Floats  # By node.
    frames: Ints  # By node: the origin's node, so 0 for the mine's frame; or NOWHERE.
    standing: Ints  # By claim.
    clashes: dict[Claim, tuple[int, ...]] = field(default_factory=dict)
    noise_scale: float = 1.0
    solution: Solution | None = None  # Its problem may be rewired, with extra nodes.
    memo: object = None  # The judge's own notes, from one verdict to the next.
    unsettled: frozenset[Claim] = frozenset()  # Claims that are in, but must not be folded yet.
    quietness: float = 1.0  # The most that the true variance can be over the stated one, if that is below 1.

    @classmethod
    def blank(cls, problem: Problem) -> "Verdict":
        """Nothing is known yet."""
        frames = np.full(len(problem.keys), NOWHERE)
        frames[0] = 0
        return cls(problem.blank_values(), frames, np.full(len(problem.claims), NEW))

    def carried(self, old: Problem, new: Problem) -> "Verdict":
        """This verdict on the old problem, renumbered for the new one."""
        blank, new_node, new_claim = Verdict.blank(new), old.nodes_in(new), old.claims_in(new)
        kept = np.flatnonzero((new_node >= 0) & (self.frames[: len(new_node)] != NOWHERE))
        blank.values[new_node[kept]] = self.values[kept]
        blank.frames[new_node[kept]] = new_node[self.frames[kept]]
        blank.standing[new_claim[new_claim >= 0]] = self.standing[new_claim >= 0]
        clashes = {claim: landmarks for claim, landmarks in self.clashes.items() if claim in new.position}
        return replace(
            blank, clashes=clashes, noise_scale=self.noise_scale, memo=self.memo, quietness=self.quietness
        )
