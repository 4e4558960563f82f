"""Gives an engine release 0.2's records as retained ones, and withdraws its own once they are replaced.

A record's place in its owner's stream depends on its length, so the archive can't be rewritten: peers would
no longer agree on what they hold. The old records therefore stay there, and still reach every robot. Those of
a robot that never returns stay for good.
"""

from collections.abc import Set
from itertools import groupby
from typing import cast

from msgspec.structs import replace

from driftmap.engines.base import Outbox
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.wire import retained_records
from driftmap.engines.clustered.wire.topics import RETAINED_TOPICS, dimension_of_topic
from driftmap.model.messages import Change, Record
from driftmap.upgrade.release_0_2.pulls import Pulls
from driftmap.upgrade.release_0_2.records import PIECE_TOPICS, TOPICS, converted

_NOBODY = -1  # Who floods them, as far as the engine knows.


class Inheritance:
    def __init__(self, robot: int, engine: ClusteredEngine) -> None:
        self._robot, self._engine = robot, engine
        # By old record, while it is live or its retained record is in use.
        self._retained: dict[Record, Record] = {}
        self._live: set[Record] = set()
        self._own: set[Record] = set()  # Those that are live, and that it has not withdrawn.
        self._revision = 0  # The highest of its own.

    def translated(self, change: Change) -> Change:
        """What the engine is to hear in its place."""
        for old in (record for record in change.added if record.topic in TOPICS):
            self._revision = max(self._revision, old.revision * (old.owner == self._robot))
            if old.topic in PIECE_TOPICS:
                old_until = self._pulls_of(old).new_path.old_until
                old_until[old.owner] = max(old_until.get(old.owner, -1), old.last)
        removed, added = (
            [x for x in some if x.topic in TOPICS and x.body] for some in (change.removed, change.added)
        )
        self._live = self._live.difference(removed).union(added) if removed or added else self._live
        self._own.difference_update(removed)
        self._own.update(record for record in added if record.owner == self._robot)
        change = change.where(lambda record: record.topic not in TOPICS or bool(record.body))
        return Change([*map(self._as_retained, change.removed)], [*map(self._as_retained, change.added)])

    def amend(self, outbox: Outbox) -> None:
        """After a step. The archive is to keep the old records whose retained records are in use."""
        if not self._retained:
            return
        in_use = {old for old, x in self._retained.items() if x in self._pulls_of(x).retained.of(x.owner)}
        outbox.records += self._withdrawals(in_use)
        outbox.relics = {*outbox.relics, *in_use}
        self._retained = {old: x for old, x in self._retained.items() if old in self._live or old in in_use}

    def _pulls_of(self, record: Record) -> Pulls:
        return cast(Pulls, self._engine.old_evidence(dimension_of_topic(record.topic)))

    def _as_retained(self, record: Record) -> Record:
        """Releases 0.3 and 0.4 flooded some as retained records themselves."""
        if record.topic in TOPICS:
            retained = self._retained[record] = self._retained.get(record) or converted(record)
            topic, span = (
                RETAINED_TOPICS[dimension_of_topic(record.topic) - 2],
                retained_records.span_of(retained),
            )
            return Record(_NOBODY, topic, span, span, 0, retained_records.to_bytes(retained))
        if (
            record.topic in RETAINED_TOPICS
            and record.body
            and (old := retained_records.from_bytes(record.body)).topic in TOPICS
        ):
            return replace(record, body=retained_records.to_bytes(converted(old)))
        return record

    def _withdrawals(self, in_use: Set[Record]) -> list[Record]:
        """One for each run of its own that the engine has issued afresh."""
        ordered, out = sorted(self._own, key=lambda record: (record.topic, record.first)), []
        for (topic, is_needed), some in groupby(ordered, lambda record: (record.topic, record in in_use)):
            if not is_needed and (run := list(some)):
                out.append(Record(self._robot, topic, run[0].first, run[-1].last, self._revision + 1, b""))
                self._own.difference_update(run)
        return out
