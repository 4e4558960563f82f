"""Which closures one belief uses, so that a robot's own poses bear the forces of just those.

What is held is not enough to tell. A belief may use a relic, or pass over a term for another life's telling.
"""

from collections.abc import Iterable
from functools import cached_property
from itertools import chain, count

from driftmap.engines.clustered.contract import Standing
from driftmap.engines.clustered.evidence.evidence import Choice
from driftmap.engines.clustered.evidence.raw import Item, RawRecords
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.model.arrays import Bools, Ints

_BELIEFS = count(-1, -1)  # Unlike any count of setbacks.


def has_rivals(holdings: Holdings, raw: RawRecords, relics: Iterable[Item]) -> bool:
    """Whether a belief may use other terms than the live ones and the sums."""
    doubled = (item for terms in raw.terms.values() for item in terms if holdings.meets(item.rows))
    rows = (row for item in chain(doubled, relics) if item.shape for row in item.rows)
    return not (holdings.skipped <= holdings.void and all(holdings.has(*row) for row in rows))


class InUse:
    def __init__(self, choice: Choice, held: Standing) -> None:
        self._choice, self._held, self._number = choice, held, next(_BELIEFS)

    @cached_property
    def _unlike_held(self) -> tuple[Coverage, Coverage]:
        """What has no term beside the holdings' rejections, and where those rejections don't count."""
        holdings, used = self._choice.holdings, {*self._choice.sides}
        sums, held = holdings.sums, holdings.unskipped()
        rows = [item.account.rejected if item.shape else item.account.ranges for item in self._choice.items]
        rows += [sums[x].account(side).rejected for x, side in used - held]
        unused = [sums[x].account(side).ranges for x, side in held - used]
        return Coverage.of_all(rows), Coverage.of_all(unused)

    def includes(self, robot: int, seqs: Ints) -> Bools:
        termless, unused = (x.covers(robot, seqs) for x in self._unlike_held)
        termless |= self._choice.holdings.rejects(robot, seqs) & ~unused
        return self._choice.coverage.covers(robot, seqs) & ~termless

    def has_raw(self, robot: int, seqs: Ints) -> Bools:
        return self._held.has_raw(robot, seqs)

    def setbacks(self, robot: int) -> int:
        """Any other belief may differ."""
        return self._number
