"""How many of each peer's closures pulled at a robot's path in the sums of releases 0.3 and 0.4.

Those sums have no `tallies`. So a robot that still has its old notes publishes the counts, once, and a later
life without those notes learns from them that its poses lack forces. One that had lost them before can't
tell which peers' closures named it, so it is unsure until it has met them all.
"""

from collections import defaultdict
from collections.abc import Set

import numpy as np

from driftmap.engines.clustered.contract import Draft, Standing, Subject
from driftmap.engines.clustered.wire import bits


def draft_of(answered: Set[tuple[int, int]], believed: Standing) -> Draft:
    """From the owner and seq of each closure whose end it has."""
    seqs = defaultdict[int, list[int]](list)
    for owner, seq in sorted(answered):
        seqs[owner].append(seq)
    terms = ((x, np.array(some)[believed.includes(x, np.array(some))]) for x, some in seqs.items())
    rows = np.array([(x, some[-1], len(some)) for x, some in terms if len(some)], dtype=np.int64)
    return Draft(Subject.UNCOUNTED, 0, 0, bits.pack(*rows.reshape(-1, 3).T.tolist()))


def lacking(body: bytes, answered: Set[tuple[int, int]]) -> int:
    """How many of the closures that it counts have no end now."""
    owners, seqs = np.array(sorted(answered), dtype=np.int64).reshape(-1, 2).T
    rows = zip(*bits.unpack(body), strict=True)
    return sum(max(int(count - ((owners == x) & (seqs <= last)).sum()), 0) for x, last, count in rows)
