"""What keeps one belief from being the optimum of all that its robot holds."""

from collections import Counter
from collections.abc import Sequence, Set
from dataclasses import dataclass
from typing import NamedTuple

from driftmap.engines.clustered.evidence import Choice
from driftmap.engines.clustered.raw import Item, poses_in
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.holdings import Side
from driftmap.engines.clustered.wire.sums import Rows
from driftmap.outliers.belief import Belief


class Barred(NamedTuple):
    """A sum or a term that the belief has had to do without."""

    source: Side | Item
    rows: Rows
    is_unsound: bool  # Or else it could not be placed.

    def is_to_be_issued_again(self, robot: int, last_seq: int, reach: Set[int]) -> bool:
        """By that robot, whose log ends there. What a robot out of reach holds may yet place it."""
        is_hopeless = self.is_unsound or all(owner in reach for owner, _, _ in self.rows)
        return (
            is_hopeless and 0 <= max((last for x, _, last in self.rows if x == robot), default=-1) <= last_seq
        )


@dataclass(frozen=True)
class Flaws:
    of_solve: str
    # How many measurements it holds and leaves out, by the robots that they concern, their owner among them.
    left_out: Counter[frozenset[int]]
    barred: Sequence[Barred]

    @classmethod
    def of(
        cls, held: Coverage, choice: Choice, belief: Belief, used: Coverage, barred: Sequence[Barred]
    ) -> "Flaws":
        """`held` is what the first choice covered, and `choice` the last."""
        unused, left_out = Counter(held.sizes) - Counter(used.sizes), Counter[frozenset[int]]()
        for item in choice.items if unused else ():
            if item.owner in unused and not used.meets(item.rows):
                named = {robot for claim in item.claims for robot, _ in poses_in(claim)}
                left_out[frozenset({item.owner, *named})] += item.size
                unused[item.owner] -= item.size
        left_out.update({frozenset({robot}): count for robot, count in (+unused).items()})
        of_solve = ""
        if not belief.converged:
            of_solve = "its solve has not converged, as happens with an absurd trusted measurement"
        elif belief.loose:
            of_solve = f"the measurements hold {belief.loose} poses or tags too loosely to solve for"
        return cls(of_solve, left_out, barred)

    def reason(self, reach: Set[int]) -> str:
        """Empty if there is none. Only a robot that is out of reach could supply what its part waits for."""
        count = sum(count for robots, count in self.left_out.items() if robots <= reach)
        return self.of_solve or (f"it holds {count} measurements that it can't place" if count else "")
