"""Passes on where an absent robot last was, if its newest report can't be placed, or was never flooded.

A report may get here without the tags or the pin that it hangs from, and it replaces the one before in every
archive. Whoever has placed an earlier one goes on using that. One of them floods it, so that a newcomer lists
the robot too. A holder has at most one such record for each robot, and withdraws it once the newest report
can be placed, or another holder's record is as good.

In a large fleet only its neighbours may have a robot's newest report. They pass that on in the same way if
the robot leaves or starts again, until it has flooded one that is as new. After a start its two witnesses
don't wait for their turns, since the fleet may be settled as soon as it says that it is done.
"""

from collections import defaultdict
from math import inf, log2

from driftmap.engines.clustered.contract import Draft, Subject
from driftmap.engines.clustered.evidence.shared import Shared
from driftmap.engines.clustered.peers.heard import Heard, Word, pin_of
from driftmap.engines.clustered.recovery.retained_records import TURN_S, wait_for_turn_s
from driftmap.engines.clustered.sums.membership import Membership
from driftmap.engines.clustered.wire.lineage import name_of
from driftmap.engines.clustered.wire.relayed_poses import PassedOn
from driftmap.model.messages import Change


class RelayedPoses:
    def __init__(self, robot: int, heard: Heard) -> None:
        self._robot, self._heard = robot, heard
        self._flooded: defaultdict[int, dict[int, Word]] = defaultdict(dict)  # By robot, and then by holder.
        self._own: set[int] = set()  # The robots of which this one has a record.
        self._due_s: dict[int, float] = {}  # By robot: when this one's turn comes.
        self.wake_s = inf

    def absorb(self, change: Change) -> None:
        """Of the records that have relayed poses, the robot's own included."""
        for record in (record for record in change.removed if record.body):
            self._flooded[record.first].pop(record.owner, None)
            self._note(record.first)
        for record in (record for record in change.added if record.body):
            if word := self._heard.add_earlier(record.first, *PassedOn.from_bytes(record.body)):
                self._flooded[record.first][record.owner] = word
                self._note(record.first)

    def _note(self, robot: int) -> None:
        self._heard.changed.add(robot)
        (self._own.add if self._robot in self._flooded[robot] else self._own.discard)(robot)

    def step(self, shared: Shared, membership: Membership, now_s: float) -> list[Draft]:
        """It looks only at absent robots of which there is news, and at those whose turn has come."""
        if not (membership.in_sync and len(membership.hops) > 1):
            self.wake_s = inf
            return []
        changed, drafts = self._heard.changed, []
        due = {robot for robot, due_s in self._due_s.items() if now_s >= due_s}
        confided = self._heard.confided
        restarted = {x for x, word in confided.items() if membership.lives.get(x, word.life) != word.life}
        for robot in sorted(changed.difference(membership.hops) | (changed & (self._own | restarted)) | due):
            is_absent, own = robot not in membership.hops, self._flooded[robot].get(self._robot)
            word = confided.get(robot) if is_absent or robot in restarted else None
            word = word or (self._heard.placed(robot) if is_absent else None)
            if word and self._is_wanted(word, shared) and not (own and own.said.pose >= word.said.pose):
                changed.discard(robot)
                wait_s = _neighbours_turn_s(membership) if robot in confided else wait_for_turn_s(membership)
                is_urgent = robot in restarted and robot in self._heard.witnessed
                if is_urgent or now_s >= self._due_s.setdefault(robot, now_s + wait_s):
                    body = PassedOn(word.life, word.body).to_bytes()
                    drafts.append(Draft(Subject.RELAYED_POSES, robot, robot, body))
                    self._due_s.pop(robot, None)
                continue
            (changed.discard if is_absent else changed.add)(robot)  # It is looked at again when it leaves.
            self._due_s.pop(robot, None)
            if own and not self._is_wanted(own, shared, is_flooded=True):
                drafts.append(Draft(Subject.RELAYED_POSES, robot, robot, b""))
        self.wake_s = min(self._due_s.values(), default=inf)
        return drafts

    def _is_wanted(self, word: Word, shared: Shared, is_flooded: bool = False) -> bool:
        """Of two records with one pose, that of the lower id stays."""
        if name_of(word.robot, word.life) in shared.outcasts:
            return False
        if not (self._heard.is_unflooded(word) or self._is_stranded(word, shared)):
            return False
        rank = word.said.pose, -self._robot if is_flooded else -inf
        return not any(
            (rival.said.pose, -holder) > rank
            for holder, rival in self._flooded[word.robot].items()
            if holder != self._robot
            and name_of(rival.robot, rival.life) not in shared.outcasts
            and not self._heard.is_refused(rival)
        )

    def _is_stranded(self, word: Word, shared: Shared) -> bool:
        """Whether a state has replaced that word's, and has come without what its own word hangs from.

        The last solve may be minutes old. On known ground the next would place that word without its path.
        """
        newest, seq = self._heard.uncovered(word.robot, word.life)
        if not newest or newest.body == word.body or shared.covers(word.robot, [seq])[0]:
            return False
        pin, tags = pin_of(newest.said), newest.said.tags[: len(newest.said.seen)]
        return self._heard.is_refused(newest) or not shared.has_variables(word.robot, pin, tags)


def _neighbours_turn_s(membership: Membership) -> float:
    """Only a few robots hold such a report, and those are near."""
    return TURN_S * log2(1 + sum(x < membership.own[0] and hops == 1 for x, hops in membership.hops.items()))
