"""What one machine saw of a run, in a form that can be sent to the machine that writes the report."""

from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple

import msgspec

from driftmap.audit.observed import ReadBack, Stop, Usage

BEHIND_S = 3.0  # A feed or an engine that lags more than this is worth a mention.


class Sample(msgspec.Struct, frozen=True):
    """An answer that was saved, unread, as `RunFolder.sample(robot, number)`. No number: no answer."""

    robot: int
    asked_s: float
    answered_s: float
    number: int | None
    acknowledged: int | None = None
    settled_s: float | None = None  # The last time that the robot was heard to call this very belief settled.
    cut_off: bool = False
    took_s: float = 0.0  # In real time.


class PlannerSample(msgspec.Struct):
    """A planner's call, beside a snapshot of the same belief."""

    snapshot: Sample
    call: Literal["nearby", "joint", "relative", "pose", "robots"]
    body: bytes
    start: str = ""
    end: str = ""
    within_m: float = 0.0
    peers: list[int] = []


class Cut(NamedTuple):
    """From `at_s` on the robot is off the air (down, paused or isolated), or back on it."""

    at_s: float
    robot: int
    off: bool


class MachineRecord(msgspec.Struct):
    """Raw observations of one machine's robots, on the fleet's clock."""

    acknowledged: dict[int, int] = {}
    # Rows of a time and the last `seq`, as doubles. Releases before 0.7 listed them.
    acknowledgements: dict[int, bytes | list[tuple[float, int]]] = {}
    answers: list[Sample] = []
    timed: list[Sample] = []
    trajectories: list[Sample] = []  # Every pose of each robot, unless the shift was too long.
    repeats: list[tuple[str, Sample, Sample]] = []
    planner_samples: list[PlannerSample] = []
    isolations: list[tuple[Sample, Sample]] = []  # Before and after being cut off.
    read_backs: list[ReadBack] = []
    killed: list[int] = []  # By the probes, before the logs were read back.
    dead: list[int] = []  # Down or paused at the end, with a disk that should hold what was acknowledged.
    unwitnessed: bool = False  # As in `Harm`.
    has_returned: bool = False  # Before 0.7: then `acknowledgements` lacks those from before it did.
    fed_unseen: dict[int, int] = {}  # How many a robot may have taken in sooner than those rows say.
    speed: float | None = None  # The mean that `--speed max` reached.
    cuts: list[Cut] = []
    stops: list[Stop] = []
    sent_bytes: list[tuple[int, int, int, int]] = []  # Sender, recipient, in all, and while settling.
    settling_bytes: dict[tuple[int, int], list[tuple[float, int]]] = {}  # By link: time, and bytes so far.
    byte_counts: list[tuple[float, int]] = []
    channel_use: list[float] = []
    usage: dict[int, Usage] = {}
    overhead_cpu_s: dict[str, float] = {}  # By the kind of process.
    latencies_s: dict[str, list[float]] = {}
    backlog_s: float = 0.0  # The most that an engine was behind, once the measurements had stopped.
    feed_lag_s: float = 0.0
    failures: list[str] = []
    notes: list[str] = []

    def samples(self) -> set[Sample]:
        repeated = (sample for _, before, after in self.repeats for sample in (before, after))
        beside = (each.snapshot for each in self.planner_samples)
        isolated = (sample for pair in self.isolations for sample in pair)
        return {*self.answers, *self.timed, *self.trajectories, *repeated, *beside, *isolated}


def notes_of(records: Sequence[MachineRecord]) -> Iterator[str]:
    """Machines that were too busy share a note, which gives the worst of them."""
    yield from (note for record in records for note in record.notes)
    for what, lags_s in (
        ("the feed fell up to {:.0f} s behind", [x.feed_lag_s for x in records]),
        ("when the measurements stopped, an engine was {:.0f} s behind them", [x.backlog_s for x in records]),
    ):
        if count := sum(lag_s > BEHIND_S for lag_s in lags_s):
            who = f"{count} of {len(records)} machines {'were' if count > 1 else 'was'}"
            yield f"{what.format(max(lags_s))}: {who if records[1:] else 'the machine was'} too busy"
