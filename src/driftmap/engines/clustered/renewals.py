"""Conditionals that wait for the terms that they need.

One that went out sooner would replace a conditional that peers can use with one that they can't. If its owner
then died, the prior or closure on that pin would be lost.
"""

from collections.abc import Iterable

from driftmap.engines.clustered.contract import Draft, Subject
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.raw import items_in
from driftmap.engines.clustered.sums.delivery import Delivery
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.geometry import Group
from driftmap.model.messages import Record


class Renewals:
    def __init__(self, group: Group, robot: int, own: OwnRecords, delivery: Delivery) -> None:
        self._group, self._robot, self._own, self._delivery = group, robot, own, delivery
        self._topic = topic_of(Subject.CONDITIONAL, group.dim)
        self.waiting: dict[int, Draft] = {}  # By pin.

    def hold(self, drafts: Iterable[Draft]) -> list[Draft]:
        """Returns those that are no conditionals."""
        others = []
        for draft in drafts:
            if draft.subject is Subject.CONDITIONAL:
                self.waiting[draft.first] = draft
            else:
                others.append(draft)
        return others

    def release(self) -> list[Draft]:
        """All or none, since each is given the pin before it."""
        drafts = list(self.waiting.values())
        if drafts and (unsent := self._delivery.unsent()).sizes:
            for draft in filter(self._replaces_one, drafts):
                record = Record(self._robot, self._topic, draft.first, draft.last, 0, draft.body)
                if any(unsent.meets(item.needs) for item in items_in(self._group, record)):
                    return []
        self.waiting = {}
        return drafts

    def _replaces_one(self, draft: Draft) -> bool:
        return any(old.body for old in self._own.overlapping(self._topic, draft.first, draft.last))
