"""Finds out whether another running robot has this one's id.

Each life insists on the one record that names its id's life. Old words of a life that has ended may displace
that too, so they prove nothing. But a word that names this life as the one that it displaces comes from a
*twin*, which is running beside it. Peers keep one link for each id, so one of the two must leave the radio.
"""

from collections import Counter

from driftmap.engines.clustered.wire.states import LIFE_SPAN, Life
from driftmap.engines.clustered.wire.topics import STATE_TOPIC
from driftmap.model.messages import Change


class DuplicateIds:
    def __init__(self, life: int) -> None:
        self._word = Life(life, False)
        self._heard = Counter[int]()  # By other life: how often it has taken the record.
        self._insistent: int | None = None  # One that has just done so again.
        self.twin: Life | None = None  # Its newest word.

    def hear(self, change: Change) -> None:
        """A change in the robot's own records."""
        records = (x for x in change.added if (x.topic, x.first) == (STATE_TOPIC, LIFE_SPAN))
        for said in (Life.from_bytes(record.body) for record in records):
            if said.number != self._word.number:
                self._heard[said.number] += 1
                self.twin = said if said.displaces == self._word.number else self.twin
                if self._heard[said.number] > 1 or said is self.twin:
                    self._insistent = said.number

    @property
    def owes_reply(self) -> bool:
        return self._insistent is not None

    def word(self, is_stuck: bool, measurements: int | None) -> Life:
        """What this life has to say. It has so many measurements, unless its log doesn't stand."""
        if self._insistent is not None:
            self._word = self._word._replace(displaces=self._insistent, measurements=measurements)
            self._insistent = None
        return self._word._replace(is_stuck=is_stuck)
