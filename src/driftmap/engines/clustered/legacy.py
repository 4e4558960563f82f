"""All that the engine asks about evidence which earlier releases issued, and which stays in a fleet for good.

These classes answer for a fleet that has none. A robot puts those of `upgrade/hooks.py` in their place.
"""

from collections.abc import Callable, Container, Iterable, Sequence, Set

from driftmap.engines.base import Setup
from driftmap.engines.clustered.contract import Draft, Forces, Term
from driftmap.engines.clustered.evidence.raw import RawRecords
from driftmap.engines.clustered.evidence.shared import Shared
from driftmap.engines.clustered.path.path import Path, Stragglers
from driftmap.engines.clustered.recovery.backlog import Backlog
from driftmap.engines.clustered.recovery.retained_records import RetainedRecords
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.model.measurements import Closure, Measurement
from driftmap.model.messages import Change, Record

Timed = tuple[Closure, float]  # With when it was stored.
Placed = tuple[int, Term]  # With a seq of the path beside it.
Answered = Callable[[], Set[tuple[int, int]]]  # The owner and seq of each closure whose end the robot has.


class OldEvidence:
    """Path and closures that are kept as an earlier release stated them, until they are issued again."""

    def seal(self, backlog: Backlog, logged: int) -> None:
        """The part of the log that such path has."""

    def withholds(self, closure: Closure, taken_s: float) -> bool:
        """Whether it takes the closure, to release it later. It may be offered twice."""
        return False

    def seqs(self) -> Iterable[int]:
        """Of the robot's own closures that it would withhold."""
        return ()

    def release(self, last_seq: int, *back: Container[int]) -> tuple[list[Timed], list[Timed]]:
        """The closures to agree again, and those that were promoted. `back` are robots that have upgraded."""
        return [], []

    def whole(self, terms: list[Placed], promoted: Sequence[Timed]) -> tuple[list[Placed], Sequence[Timed]]:
        """Those of the decided closures that may be issued now."""
        return terms, promoted

    def word(self, path: Path, backlog: int) -> Iterable[Draft]:
        """What the robot has to say of its old path."""
        return ()

    def has_news(self) -> bool:
        """Whether the retained records have changed in a way that the next step must act on."""
        return False

    def forces_with(self, others: Forces, pushing_pins: bool) -> Forces:
        """Adds those of one kind. The kind that pushes pins itself must not shift their conditionals too."""
        return others


class OldCounts:
    """Of closures in sums that don't say whose path they pull at."""

    unmet: frozenset[int] = frozenset()  # Robots whose closures the poses may lack.

    def step(self, upgraded: Set[int], said: list[Record], is_lost: bool, ends: Answered) -> Iterable[Draft]:
        """Call it in sync, with the counts that the robot has published, and whether its notes were lost."""
        return ()

    def lacking(self, said: list[Record], ends: Answered) -> int:
        """How many of the closures that those count have no end now."""
        return 0

    def meet(self, peers: Set[int]) -> bool:
        """Returns whether any was unmet."""
        return False

    def take_notes(self) -> dict[bytes, bytes | None]:
        return {}


class Legacy:
    """One robot's. It checks the log against records that have no marks, and makes each mapper's parts."""

    stragglers: Stragglers | None = None

    def __init__(self, setup: Setup) -> None:
        self._setup = setup

    @property
    def has_unchecked(self) -> bool:
        return False

    def hear(self, change: Change) -> None:
        """Of other robots' records."""

    def differs_by(self, first_new: int, last_seq: int) -> int | None:
        """Of a log that this release has stored from the one seq to the other. What agrees is forgotten."""
        return None

    def first_wrong(self, more: Sequence[Measurement]) -> int | None:
        """The same for measurements that are about to be stored. It may be called from any thread."""
        return None

    def parts(
        self, holdings: Holdings, raw: RawRecords, retained: RetainedRecords, shared: Shared
    ) -> tuple[OldEvidence, OldCounts]:
        return OldEvidence(), OldCounts()
