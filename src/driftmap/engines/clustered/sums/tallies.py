"""How many other robots' closures pull at each robot's path in a sum.

The force on a pose is only in notes. A robot that has lost some learns from these counts that its poses lack
one. A term has one need of the peer's path for each closure, but a sum drops or merges needs. So its inner
side lists, for each robot, the range from 0 that has as many numbers as both sides have such closures. Ranges
that touch are joined, so it stays one row.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Set

import numpy as np

from driftmap.engines.clustered.sums.coverage import Coverage, without_rows
from driftmap.engines.clustered.sums.held import INNER, SIDES, HeldSum
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.sums import Account, Rows, Share, accounted


def pulls_in(account: Account) -> Counter[int]:
    """By robot, in a term."""
    needs, owned = _sizes(account.needs.tolist()), _sizes(account.ranges.tolist())
    return Counter({x: n for x, n in needs.items() if x not in owned})


def tally_of(held: HeldSum) -> Counter[int]:
    return _sizes(held.tallies.tolist())


def tallied(held: HeldSum, inner: Share, pulls: Counter[int]) -> Share:
    """What its inner side is to gain, with so many more."""
    before = tally_of(held) if pulls else pulls
    rows = [(robot, before[robot], before[robot] + count - 1) for robot, count in sorted(pulls.items())]
    return inner._replace(account=inner.account._replace(needs=np.array(rows, dtype=np.int64).reshape(-1, 3)))


def unanswered(
    holdings: Holdings, terms: Iterable[Account], answered: Callable[[], Set[tuple[int, int]]]
) -> int:
    """How many in the believed sums, and in those terms, pull at the holder's path and have no end there."""
    robot, logged = holdings.robot, [(holdings.robot, 0, holdings.logged)]
    found = [(account, pulls_in(account)) for account in terms if Coverage.of(account.needs).meets(logged)]
    for name, side in holdings.believed():
        held = holdings.sums[name]
        if (side == INNER or not held.sizes[INNER]) and (tally := tally_of(held))[robot]:
            found.append((accounted([held.shape(x).share.account for x in SIDES]), tally))
        elif held.term_start:
            found.append((held.account(side), pulls_in(held.account(side))))
    if not (pulling := [(without_rows(x.ranges, x.rejected), n[robot]) for x, n in found if n[robot]]):
        return 0
    ends = np.array([(owner, seq, seq) for owner, seq in answered()], dtype=np.int64).reshape(-1, 3)
    return sum(max(count - len(ends) + len(without_rows(ends, rows)), 0) for rows, count in pulling)


def _sizes(rows: Rows) -> Counter[int]:
    sizes = Counter[int]()
    for robot, first, last in rows:
        sizes[robot] += last - first + 1
    return sizes
