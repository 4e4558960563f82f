"""One shift, and one way in which a parked listener hears of it."""

import random
from typing import NamedTuple

from driftmap.model.source import LinkEvent
from tests.engines.clustered.contacts.listening import COURIER, LISTENER, Listening, Verdict
from tests.engines.clustered.contacts.mines import MINES, Shift
from tests.engines.clustered.fleet.table import Logs
from tests.engines.clustered.release_0_5 import stored

DIRECT = 0, LISTENER

# The links that take turns to be up. In the turn of a None, none is.
WAYS = {
    "live": [DIRECT],
    "lossy": [DIRECT],  # It loses a fifth of the datagrams, and reorders the rest.
    "gaps": [DIRECT, None],
    "courier": [(0, COURIER), (LISTENER, COURIER)],
    "shared": [DIRECT, None],  # All robots share one channel.
}


class Trial(NamedTuple):
    mine: str  # One of `MINES`, or a stored shift, which goes on from where an earlier release left it.
    way: str
    seed: int

    def fleet(self, probe_every=8):
        draw = random.Random(f"{self.mine} {self.seed}")
        is_stored = self.mine in stored.SHIFTS
        logs, meet_s = Shift(stored.logs_of(self.mine)) if is_stored else MINES[self.mine](self.seed, draw)
        links = _turns(WAYS[self.way], draw, end_s=max(log[-1].t for log in logs.values()))
        links += [LinkEvent(meet_s, 0, robot, up=True) for robot in logs if robot]
        parked = [LISTENER, COURIER] if self.way == "courier" else [LISTENER]
        source = Logs(logs | {robot: [] for robot in parked}, sorted(links, key=lambda link: link.t))
        source.shared_channel = self.way == "shared"
        fleet = Listening(source, self.seed, self.way == "lossy", probe_every)
        if is_stored:
            disks, used = stored.unpacked(self.mine)
            fleet.go_on_from(disks, used[LISTENER])
        return fleet

    def run(self, probe_every=8) -> Verdict:
        return self.fleet(probe_every).judge()


def _turns(pairs, draw, end_s):
    """Each is up for 8 to 20 s in turn, and all stay up after the shift."""
    if len(pairs) == 1:
        return [LinkEvent(0.0, *pairs[0], up=True)]
    events, start_s = [], 0.0
    while start_s < end_s:
        for pair in pairs:
            stop_s = min(start_s + draw.uniform(8, 20), end_s)
            if pair:
                events += [LinkEvent(start_s, *pair, up=True), LinkEvent(stop_s, *pair, up=False)]
            start_s = stop_s
    return events + [LinkEvent(end_s + 0.1, *pair, up=True) for pair in pairs if pair]
