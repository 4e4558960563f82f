"""Reads back summed path. A stretch of it is joined by summed steps, and a pose beside one is summed."""

from collections.abc import Callable

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.window import FADED, Window, grown
from driftmap.engines.clustered.contract import Surroundings
from driftmap.engines.clustered.path.issued import Issued, among, overlap
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.sensors.screening.screening import in_one_place
from driftmap.model.arrays import Bools, Ints
from driftmap.model.ranges import within

# A correlation that is as good as none for what is published: the map moves by that share of its own sigma.
FULLY_FADED = 1e-3
JOINT_FADED = 1e-4  # The same where path is joined to path. Those errors add up along a tunnel, and turn it.


def is_summed(store: Store, issued: Issued, number: int) -> bool:
    near = store.blocks[store.block_of(number) : store.block_of(number + 1) + 1]
    seqs = np.array([seq for block in near for seq in block.seqs[:1] + block.seqs[-1:]], dtype=np.int64)
    may_be = overlap(seqs.reshape(-1, 2), issued.summed).any()  # This much needs no measurement read back.
    return bool(may_be and within(issued.summed, store.steps_around(number)).any())


def beside(steps: Bools) -> Bools:
    """The poses at either end of those steps."""
    return np.append(steps, False) | np.append(False, steps)


def unbroken(holds: Bools, place: int) -> tuple[int, int]:
    """The first and last place that the steps which hold join to that one."""
    breaks = np.flatnonzero(~holds)
    at = int(breaks.searchsorted(place))
    return int(breaks[at - 1]) + 1 if at else 0, int(breaks[at]) if at < len(breaks) else len(holds)


def around(
    store: Store, first: int, last: int, number: int, holds: Callable[[Ints], Bools]
) -> tuple[int, Chain]:
    """Those of the poses `first..last` that steps which hold join to one of them, and where they start."""
    run = store.run_of(number)
    first, last = max(first, run[0]), min(last, run[1])
    chain = store.chain(first, last)
    start, stop = unbroken(holds(chain.steps.seqs), number - first)
    return first + start, chain.part(start, stop)


def summed_window(
    store: Store,
    issued: Issued,
    first: int,
    last: int,
    surroundings: Surroundings | None,
    faded: float = FADED,
    pins_origin: bool = False,
) -> tuple[int, Window]:
    """Of the stretch with the pose numbered `first`. With `pins_origin`, a run's first pose is a pin."""

    def window_over(start: int, stop: int) -> tuple[int, Window]:
        start, chain = around(store, start, stop, first, lambda seqs: within(issued.summed, seqs))
        is_pinned = pins_origin and start == store.run_of(first)[0]
        chain = with_summed_tilts(store, issued, in_sums(issued, chain, first - start))
        return start, Window.of(chain, surroundings, is_pinned)

    return grown(store.group, first, last, window_over, faded, store.looks_per_pose(first))


def is_in_sums(issued: Issued, chain: Chain) -> Bools:
    """By sighting: whether a sum uses it."""
    seqs = chain.sightings.seqs
    return within(issued.summed, seqs) & ~among(issued.rejected, seqs)


def in_sums(issued: Issued, chain: Chain, place: int) -> Chain:
    """With only those sightings, and each tag where it is seen from near that place."""
    return in_one_place(chain.keeping(is_in_sums(issued, chain)), place)


def with_summed_tilts(store: Store, issued: Issued, chain: Chain, first: int = 0) -> Chain:
    """Those that a sum uses, from that place on."""
    return store.tilted(
        chain, lambda seqs: within(issued.summed, seqs) & ~among(issued.rejected, seqs), first
    )


def needs_of(issued: Issued, chain: Chain) -> Ints:
    """Seqs whose terms cover a chain of summed path: its ends, and each term between that is known."""
    seqs = chain.seqs
    return np.unique(
        np.concatenate([chain.steps.seqs[:1], chain.steps.seqs[-1:], seqs[among(issued.joints, seqs)]])
    )
