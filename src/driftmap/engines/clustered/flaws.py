"""What keeps one belief from being the optimum of all that its robot holds."""

from collections import Counter
from collections.abc import Set
from dataclasses import dataclass

from driftmap.engines.clustered.evidence import Choice
from driftmap.engines.clustered.raw import poses_in
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.outliers.belief import Belief


@dataclass(frozen=True)
class Flaws:
    of_solve: str
    # How many measurements it holds and leaves out, by the robots that they concern, their owner among them.
    left_out: Counter[frozenset[int]]

    @classmethod
    def of(cls, held: Coverage, choice: Choice, belief: Belief, used: Coverage) -> "Flaws":
        """`held` is what the first choice covered, and `choice` the last."""
        unused, left_out = Counter(held.sizes) - Counter(used.sizes), Counter[frozenset[int]]()
        for item in choice.items if unused else ():
            if item.owner in unused and not used.meets(item.rows):
                named = {robot for claim in item.claims for robot, _ in poses_in(claim)}
                left_out[frozenset({item.owner, *named})] += item.size
                unused[item.owner] -= item.size
        left_out.update({frozenset({robot}): count for robot, count in (+unused).items()})
        if not belief.converged:
            return cls("its solve has not converged, as happens with an absurd trusted measurement", left_out)
        if belief.loose:
            return cls(
                f"the measurements hold {belief.loose} poses or tags too loosely to solve for", left_out
            )
        return cls("", left_out)

    def reason(self, reach: Set[int]) -> str:
        """Empty if there is none. Only a robot that is out of reach could supply what its part waits for."""
        count = sum(count for robots, count in self.left_out.items() if robots <= reach)
        return self.of_solve or (f"it holds {count} measurements that it can't place" if count else "")
