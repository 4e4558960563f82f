"""The newest pose without a solve, where that is known to be safe: the last fix, carried on by odometry.

That is an estimate from a part of what the robot holds, so it is right only while the rest agrees with it.
`Track.follow` lists the measurements that leave a fix standing, and `unweighed` the radio's news. After
anything else there is no quick pose until the next fix.
"""

import math
from collections import deque
from collections.abc import Collection, Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.news import has_closure, is_state
from driftmap.gaussian.widening import MARGIN
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import Estimates, Provenance
from driftmap.model.measurements import Measurement, Odometry, Sighting
from driftmap.model.messages import Change, Record, SumNews
from driftmap.robot.admission import Admitted
from driftmap.robot.fixes import Fix, Wanted
from driftmap.robot.log import Log
from driftmap.robot.surroundings import NeedsSolve, Surroundings
from driftmap.robot.track import Track
from driftmap.robot.unweighed import Unweighed

_RECENT = 256  # Measurements that are kept at hand, which is a few seconds' worth.
_EARLIER = 512  # Those before a fix, whose poses a late sighting or a keyframe's step may name.
_MOST_UNREAD = 2048  # To follow more would hold up acknowledgements.
# Sightings that each agree may together show a sensor's error. A steady caller gets fixes in the background,
# and one that has been away for more than these waits for one.
_MOST_UNASKED = 256


class Reckoned(NamedTuple):
    estimate: Estimates  # Empty if the robot can't place its newest pose.
    provenance: Provenance
    reckoned_s: float = 0.0  # For how long, by the measurements' times, it rests on odometry alone.
    unsolved_news: bool = False
    surroundings: Surroundings | None = None  # As seen from that pose.


class Reckoner:
    """It works only when it is asked, and then only on what has come since it was last asked or fixed."""

    def __init__(self, admitted: Admitted, log: Log) -> None:
        self._admitted, self._log = admitted, log
        self.recent: deque[Measurement] = deque(maxlen=_RECENT)  # The end of what this life has stored.
        self._fix: Fix | None = None
        self._track: Track | None = None
        self._followed = -1  # The last seq that is in the fix or the track.
        self._asked = -1  # The last seq as of which a pose was asked for.
        self._handovers = 0
        self._wanted = Wanted(), Wanted()  # Before the last fix was asked for, and since.
        self.last_fix: Fix | None = None  # Whether or not it stands.
        self.unweighed = Unweighed()

    def hand_over(self) -> int:
        """Numbers the next inbox."""
        self._handovers += 1
        return self._handovers

    def hear(self, change: Change, sums: Sequence[SumNews], published: Collection[Record]) -> None:
        """States are no news, nor is what the robot has just `published` of its log."""
        if self._asked < 0 or self.unweighed.first_informed > self._handovers:
            self.expire()
            return
        said = (record for record in change.added if not is_state(record))
        news = [record for record in said if record not in published or has_closure(record)]
        # A record that is itself outdated when it comes may still remove an older one.
        lapsed = {(x.owner, x.topic) for x in change.removed} - {(x.owner, x.topic) for x in change.added}
        if sums or lapsed or news:
            self.unweighed.add(self._handovers + 1, [*news, *(x for x in change.removed if not is_state(x))])

    def expire(self) -> None:
        """Only a fix from a later hand-over will do."""
        self.unweighed.first_informed = self._handovers + 1

    def want(self, more: Wanted) -> None:
        self._wanted = self._wanted[0], self._wanted[1].joined(more)

    def take_wanted(self) -> Wanted:
        """For the next fix."""
        (earlier, since), self._wanted = self._wanted, (self._wanted[1], Wanted())
        return earlier.joined(since)

    def fix(self, fix: Fix) -> Reckoned:
        """Goes on from that fix. Returns its own pose, which is right for whoever had asked before."""
        self._fix, self._track, self._followed = fix, None, fix.seq
        self.last_fix = fix
        return Reckoned(fix.estimate, fix.provenance, 0.0, self.unweighed.has_any_for(fix), fix.surroundings)

    def at(self, seq: int, latest: Provenance, of_pose: bool = True) -> Reckoned | None:
        """The newest pose as of that `seq`, which never goes back. None if that takes a new fix.

        `latest` is of the last solve, whatever that was for. If not `of_pose`, only its tags hold.
        """
        found, self._asked = self._reckoned(seq, latest, of_pose), seq
        return found

    def _reckoned(self, seq: int, latest: Provenance, of_pose: bool) -> Reckoned | None:
        fix = self._fix
        if fix is None or self.unweighed.may_overturn(fix, self._admitted.robot, of_pose):
            return None
        if not _covers_alike(fix.provenance, latest):
            return None
        has_news = self.unweighed.has_any_for(fix)
        try:
            if seq > self._followed:
                self._follow(fix, seq)
            if (track := self._track) and track.pose != fix.estimate.ids[0]:
                return Reckoned(
                    track.estimate(), fix.provenance, track.reckoned_s, has_news, track.surroundings()
                )
        except (NeedsSolve, np.linalg.LinAlgError):
            self._fix = None
            return None
        surroundings = self._track.surroundings() if self._track else fix.surroundings
        return Reckoned(fix.estimate, fix.provenance, 0.0, has_news, surroundings)

    def _follow(self, fix: Fix, seq: int) -> None:
        if seq > self._followed + _MOST_UNREAD:
            raise NeedsSolve("a long stretch")
        if self._track is None:
            if not len(fix.estimate.ids) or (dim := self._admitted.dimension) is None:
                raise NeedsSolve("no pose to go on from")
            if fix.estimate.means.shape[1] != GROUPS[dim].size:
                raise NeedsSolve("a start that was placed in the peers' dimension")
            first, robot = max(fix.seq + 1 - _EARLIER, 0), self._admitted.robot
            tied = (pair for each in fix.provenance.conflicts for side in each.values() for pair in side)
            if fix.is_torn or any(owner == robot and seq >= first for owner, seq in tied):
                raise NeedsSolve("a tie around here, which any measurement may tip")
            earlier = self._measurements(first, fix.seq)
            steps, seen = ([m.seq for m in earlier if isinstance(m, kind)] for kind in (Odometry, Sighting))
            if not fix.rejected.isdisjoint(steps + seen[-1:]):
                raise NeedsSolve("the wheels may be spinning")
            self._track = Track(GROUPS[dim], robot, fix, earlier)
        unread = self._measurements(self._followed + 1, seq)
        if sum(isinstance(m, Sighting) and m.seq > self._asked for m in unread) > _MOST_UNASKED:
            raise NeedsSolve("many sightings at once")
        self._track.follow(unread)
        self._followed = seq

    def _measurements(self, first: int, last: int) -> list[Measurement]:
        if self.recent and (start := self.recent[0].seq) <= first:
            return list(islice(self.recent, first - start, last + 1 - start))
        return self._log.read(first, last)


def _covers_alike(one: Provenance, other: Provenance) -> bool:
    """Whether two solves have the same conflicts, and nearly the same errors of the sensors."""

    def errors(of: Provenance) -> dict[str | int, float]:
        found = {name: error.covered for name, error in of.calibration.items() if error.covered}
        sizes = {robot: size - 1 for robot, size in of.tag_sizes.items()}
        return dict(
            [("noise_scale", of.noise_scale), ("odometry_noise", 1.0), *found.items(), *sizes.items()]
        )

    first, second = errors(one), errors(other)
    if (one.conflicts, one.disputed, first.keys()) != (other.conflicts, other.disputed, second.keys()):
        return False
    return all(math.isclose(first[name], second[name], rel_tol=MARGIN - 1) for name in first)
