"""The records that have a factor in the graph, because its knot isn't folded."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from driftmap.graph.factor import Claim, PoseKey
from driftmap.graph.folding.bulk import FIRST, HOLD, PULL, Codec
from driftmap.graph.folding.gate import ACCEPTED, JUDGED, REFUSED, UNTESTED
from driftmap.graph.problem import Folded
from driftmap.model.messages import Record

_WHOLE = (1 << FIRST | 1 << HOLD, 1 << PULL)


@dataclass(slots=True, eq=False)
class _Loose:
    record: Record
    poses: tuple[PoseKey, ...]
    roles: int = 0  # A bit for each factor that belongs in the graph.
    doubted: bool = False  # The judge must see it whole before any of it is folded again.
    claim: Claim | None = None  # As the last verdict had it, unless that is out of date.


class LooseRecords:
    """By ticket. A claim is made only when the graph is about to be judged: most never need one."""

    def __init__(self, codec: Codec) -> None:
        self._codec = codec
        self._records: dict[int, _Loose] = {}
        self._tickets: dict[tuple[int, ...], int] = {}  # By the name of its claim.
        self._unshown: dict[int, _Loose] = {}
        self._withdrawn: list[tuple[int, ...]] = []
        self.unsure: set[Claim] = set()  # Those that the last verdict left out, or hasn't settled.

    @property
    def unjudged(self) -> int:
        return sum(loose.roles == _WHOLE[0] for loose in self._unshown.values())

    def footings(self, tickets: Iterable[int]) -> list[int]:
        records = self._records
        return [self._footing(records[ticket]) if ticket in records else ACCEPTED for ticket in tickets]

    def _footing(self, loose: _Loose) -> int:
        if loose.doubted:
            return REFUSED
        if loose.roles not in _WHOLE:
            return ACCEPTED
        return UNTESTED if loose.claim is None else REFUSED if loose.claim in self.unsure else JUDGED

    def show(self, ticket: int, role: int, record: Record, poses: tuple[PoseKey, ...]) -> None:
        loose = self._records.get(ticket) or self._records.setdefault(ticket, _Loose(record, poses))
        self._set_roles(ticket, loose, loose.roles | 1 << role)

    def hide(self, ticket: int, role: int) -> None:
        loose = self._records[ticket]
        self._set_roles(ticket, loose, loose.roles & ~(1 << role))

    def ticket_of(self, claim: Claim) -> int:
        return self._tickets[claim.name]

    def doubt(self, tickets: Iterable[int]) -> list[PoseKey]:
        """Returns the poses that must be opened to make them whole."""
        poses: list[PoseKey] = []
        for loose in map(self._records.__getitem__, tickets):
            loose.doubted = loose.claim is None or loose.roles not in _WHOLE
            poses += () if loose.roles in _WHOLE else loose.poses
        return poses

    def take_changes(self, sample: int | None) -> tuple[list[tuple[int, ...]], list[Claim]]:
        """The names of the claims to take out, and the claims to put in."""
        tickets, claims = list(self._unshown) if sample is None else self._sampled(sample), []
        wholes = self._codec.claims([self._records[ticket].record for ticket in tickets]) if tickets else []
        for ticket, claim in zip(tickets, wholes, strict=True):
            loose, self._tickets[claim.name] = self._unshown.pop(ticket), ticket
            loose.claim, loose.doubted = claim if loose.roles in _WHOLE else _part(claim, loose.roles), False
            claims.append(loose.claim)
        withdrawn, self._withdrawn = self._withdrawn, []
        return withdrawn, claims

    def _sampled(self, count: int) -> list[int]:
        """Each owner's first pieces, from which the gate can follow its path; and all that is let in."""
        tickets, waiting = [], defaultdict(list)
        for ticket, loose in self._unshown.items():
            if loose.doubted or loose.roles not in _WHOLE:
                tickets.append(ticket)
            elif loose.poses:
                waiting[loose.record.owner].append((loose.record.first, ticket))
        share = -(-count // max(len(waiting), 1))
        return tickets + [ticket for pieces in waiting.values() for _, ticket in sorted(pieces)[:share]]

    def _set_roles(self, ticket: int, loose: _Loose, roles: int) -> None:
        if loose.claim is not None:
            self._withdrawn.append(loose.claim.name)
            del self._tickets[loose.claim.name]
        loose.roles, loose.claim, self._unshown[ticket] = roles, None, loose
        if not roles:
            del self._records[ticket], self._unshown[ticket]


def _part(claim: Claim, roles: int) -> Folded:
    """One of a piece's two factors. Its misfit goes with the first."""
    first = roles == 1 << FIRST
    noise = (claim.misfit, claim.redundancy) if first else (0.0, 0)
    anchors = tuple(factor.anchor for factor in claim.factors)
    return Folded(
        claim.name, claim.kind, (claim.factors[not first],), *noise, claim.trusted, claim.tag, anchors
    )
