"""The bytes of records, letters and sums."""

from driftmap.engines.clustered.contract import Statement, Subject
from driftmap.engines.clustered.wire import conditionals, pieces, singles
from driftmap.geometry import Group
from driftmap.model.messages import Record


def statements(group: Group, record: Record, subject: Subject) -> list[Statement]:
    """What a piece, a conditional or a single says. An empty body says nothing."""
    if not record.body:
        return []
    if subject == Subject.PIECE:
        return pieces.statements(group, record.owner, record.first, record.last, record.body)
    if subject == Subject.CONDITIONAL:
        return conditionals.statements(group, record.owner, record.first, record.body)
    assert subject in (Subject.SINGLE, Subject.ROTATION)
    return singles.statements(group, record.owner, record.first, record.body)
