"""Words for a measurement that an answer lacks: what it is, and how far it has come."""

import numpy as np

from driftmap.audit.evidence import absent, included_of
from driftmap.audit.tables import NOUNS, TO_PEERS, Kind, Log
from driftmap.model.beliefs import Evidence
from driftmap.model.ranges import within


def gap_in(robot: int, evidence: Evidence, log: Log, seq: int, last: int, owners: Evidence | None) -> str:
    """The measurement's owner has that `log`, acknowledged up to `last`, and the evidence `owners`."""
    kind, owner = Kind(log.kinds[seq]), log.robot
    whose = "its own" if owner == robot else f"robot {owner}'s"
    what = f"{whose} {NOUNS[kind]} (seq {seq})"
    if kind in TO_PEERS:
        table = log.tables[kind]
        what += f" to robot {table.peer[table.seq == seq][0]}"
    if more := len(absent(evidence, owner, last)) - 1:
        what += f" and {more:,} more from that log"
    if owner != robot and owners and within(included_of(owners, owner), np.array([seq]))[0]:
        return f"lacks {what}: robot {owner} uses it, but it has not yet arrived or been taken in"
    cause = "has not yet joined it to its other end" if kind in TO_PEERS else "has not yet worked it in"
    return f"lacks {what}: robot {owner} has it safely stored, but {cause}"
