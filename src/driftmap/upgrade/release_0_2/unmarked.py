"""Tells whether measurements can be those that release 0.2 shared under the same seqs.

That release published no marks, so only its records can show a new drive. They state each prior and survey,
and for each piece of path its seqs, its poses and its landmarks.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from operator import attrgetter

from driftmap.engines.base import Setup
from driftmap.engines.clustered.contract import Draft, Subject
from driftmap.engines.clustered.identity.earlier import is_single_of
from driftmap.engines.clustered.legacy import Legacy
from driftmap.engines.clustered.wire import inherited, retained_records, singles
from driftmap.engines.clustered.wire.lineage import TAG_BITS
from driftmap.engines.clustered.wire.singles import Form
from driftmap.engines.clustered.wire.topics import RETAINED_TOPICS, dimension_of_topic, subject_of
from driftmap.geometry import GROUPS, Group
from driftmap.model.measurements import Measurement, Odometry, Sighting, Start
from driftmap.model.messages import Change, Record
from driftmap.model.ranges import numbers_in

_seq_of = attrgetter("seq")


class UnmarkedRecords(Legacy):
    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self._unchecked: list[tuple[int, int, Record]] = []  # With the first and last seq.

    @property
    def has_unchecked(self) -> bool:
        return bool(self._unchecked)

    def hear(self, change: Change) -> None:
        """They come as retained records with no author."""
        bodies, new = (x.body for x in change.added if x.topic in RETAINED_TOPICS and x.body), []
        for retained in map(retained_records.from_bytes, bodies):
            if retained.owner != self._setup.robot or not retained.body or retained.revision % 2**TAG_BITS:
                continue
            if subject_of(retained.topic) is Subject.SINGLE:
                new.append((retained.first, retained.last, retained))
            elif subject_of(retained.topic) is Subject.INHERITED:
                cover, claims = inherited.read(_group_of(retained), retained)
                if claims and claims[0].factor and len(cover.ranges):
                    new.append((int(cover.ranges[0, 0]), int(cover.ranges[-1, 1]), retained))
        self._unchecked = self._unchecked + new

    def differs_by(self, first_new: int, last_seq: int) -> int | None:
        for first, last, record in self._unchecked:
            first, last = max(first, first_new), min(last, last_seq)
            if first <= last and (wrong := self._wrong(record, self._setup.read_log(first, last))):
                return min(wrong)
        self._unchecked = [each for each in self._unchecked if each[1] > last_seq]
        return None

    def first_wrong(self, more: Sequence[Measurement]) -> int | None:
        wrong = []
        for first, last, record in self._unchecked:
            start, stop = bisect_left(more, first, key=_seq_of), bisect_right(more, last, key=_seq_of)
            wrong += self._wrong(record, more[start:stop]) if start < stop else []
        return min(wrong, default=None)

    def _wrong(self, record: Record, some: Sequence[Measurement]) -> list[int]:
        group = _group_of(record)
        if subject_of(record.topic) is Subject.SINGLE:
            draft = Draft(Subject.SINGLE, record.first, record.last, record.body)
            said, m = singles.of_draft(group, draft)[0], some[0]
            is_due = said.form in (Form.PRIOR, Form.SURVEY) and m.seq == said.seq
            return [m.seq] if is_due and not is_single_of(group, said, m) else []
        cover, (piece, *_) = inherited.read(group, record)
        assert piece.factor
        used = set(numbers_in(cover.ranges).tolist()).difference(cover.rejected.tolist())
        poses, landmarks = range(record.first - 1, record.last + 1), set(piece.factor.landmarks)

        def belongs(m: Measurement) -> bool:
            if isinstance(m, Sighting):
                return m.pose in poses and m.landmark in landmarks
            return m.to in poses if isinstance(m, Odometry) else isinstance(m, Start)

        return [m.seq for m in some if m.seq in used and not belongs(m)]


def _group_of(record: Record) -> Group:
    return GROUPS[dimension_of_topic(record.topic)]
