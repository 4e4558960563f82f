"""From the disks of one shift to the start of the next: what they hold, and whether the input may follow.

`earlier/` gets a copy of every log, for the audit and for a robot that loses its disk. So the new folder
needs nothing from the old one afterwards. A log that lacks `seq`s which were used is made whole there, from
the last such copy and the last input, and its robot is fed what it lacks before anything new.
"""

import bisect
import itertools
import math
import os
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from driftmap.fleet.folder import RunFolder, copy_disk
from driftmap.fleet.folders.likeness import Likeness, moved_tags, repeat_in
from driftmap.fleet.folders.shifts import Earlier, FurtherShift, Past, day_of, earlier_seqs, today
from driftmap.fleet.plan import Waiting
from driftmap.formats.export import Renaming
from driftmap.formats.recording import About, about
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, Noisy, PosePrior, Survey, encodable, encode_batch
from driftmap.model.source import Source, Truth, as_written
from driftmap.robot.admission import MAX_ID, Admitted, check_values, parse_batch
from driftmap.robot.departures import departures_in
from driftmap.robot.errors import DamagedLogError
from driftmap.robot.log import ENTRY_MEASUREMENTS, Log
from driftmap.robot.sqlite_disk import LOG_FILE, MARK_FILE, SqliteDisk, owner_of, read_batches, read_log
from driftmap.system.cores import core_count, in_parallel
from driftmap.system.files import locked, remove
from driftmap.world import Shift

SAME_PLACE_M = 0.01
_LEAST_REPEAT = 8  # Measurements. A shorter log may be the beginning of another by chance.

_Reader = Callable[[Source, int, int], Iterator[Measurement]]


def kept_earlier(folder: RunFolder) -> Earlier:
    """The shifts before the one in this folder."""
    causes = []
    for path in folder.summaries:
        try:
            return msgspec.msgpack.decode(path.read_bytes(), type=Earlier)
        except (OSError, msgspec.DecodeError) as error:
            causes.append(str(error))
    raise InputError(f"the record of the earlier shifts in {folder.earlier} is lost: {causes[0]}")


def keep_earlier(folder: RunFolder, earlier: Earlier) -> None:
    for path in folder.summaries:
        path.write_bytes(msgspec.msgpack.encode(earlier))


class _Log(NamedTuple):
    """The most that is known of one robot's log."""

    past: Past
    base: Path  # A folder that has the first `in_base` of its measurements. The rest are the last input's.
    in_base: int
    flaw: str  # Why the robot can't work on its disk.
    end_t: float
    stored_s: float
    likeness: Likeness


class Succession:
    """The stopped fleet in `folder`, of which it only reads.

    `before` is the shifts before the last, and `last` that one's input, if it can still be read. `used` is
    how many `seq`s robots are known to have used. `lead_s` is that of the last shift's clock. The logs of the
    `differing` robots are not what they have shared, and count for nothing. `noted` and `renaming` are what
    is known of the last input without it.
    """

    def __init__(
        self,
        folder: RunFolder,
        before: Earlier | None,
        last: Source | None,
        used: Mapping[int, int],
        lead_s: float = 0.0,
        differing: Collection[int] = (),
        noted: About | None = None,
        renaming: Renaming | None = None,
    ) -> None:
        self._folder, self._last, self._used, self._differing = folder, last, used, differing
        self._before = before or Earlier(0, {}, 0.0, 0.0, None, [], None, recorded=False)
        on_disks = [int(disk.name) for disk in folder.disks() if disk.name.isdecimal()]
        self._departures = [x for r in on_disks for x in departures_in(folder.disk(r)) if x.robot != r]
        robots = sorted({*on_disks, *self._before.robots, *used})
        logs = zip(robots, in_parallel(self._read, robots, core_count()), strict=True)
        self._logs = {robot: log for robot, log in logs if log.past.used or robot in on_disks}
        self.earlier = self._summary(lead_s, about(last) if last else noted, renaming)

    def sound(self) -> list[int]:
        """The robots that have a disk to start on."""
        logs = self._logs.items()
        return [r for r, log in logs if not log.flaw and (self._folder.disk(r) / LOG_FILE).exists()]

    def lacking(self, spanned: Mapping[int, int] | None = None) -> list[int]:
        """The robots whose disks lack measurements that `keep_logs` has.

        One that retired earlier has handed over. It counts only if no disk of the last shift is whole, or if
        a meeting has found that the fleet's evidence has `spanned` less than its log.
        """
        worked: Collection[int] = self._last.robots if self._last else self._logs
        if all(self._logs[robot].past.unheld for robot in self.sound() if robot in worked):
            worked = self._logs
        return [
            robot
            for robot, (past, *_) in self._logs.items()
            if past.unheld
            and (robot in worked or (spanned is not None and spanned.get(robot, 0) < past.measurements))
        ]

    def _renamed_from(self, robot: int, used: int) -> int | None:
        """The seq from which the copies of its log are of a drive that now has another id.

        A backup that was renamed has only a part of that drive, so the copies must stay.
        """
        for gone in sorted(each for each in self._departures if each.robot == robot):
            with suppress(DamagedLogError):
                has_more = gone.end < used and any(next(rest, None) for rest in self._copies(robot, gone.end))
                if not has_more and any(map(gone.is_of, self._copies(robot, gone.first))):
                    return gone.first
        return None

    def _copies(self, robot: int, first: int) -> Iterator[Iterator[Measurement]]:
        """Of its log from that seq on: in `earlier/`, and in the last input."""
        yield itertools.islice(_readable(self._folder.earlier_disk(robot)), first, None)
        if self._last and robot in self._last.robots:
            yield self._last.measurements(robot, first)

    def _read(self, robot: int) -> _Log:
        past = self._before.robots.get(robot) or Past()
        disk, copy = self._folder.disk(robot), self._folder.earlier_disk(robot)
        if (disk / MARK_FILE).exists():
            os.close(
                locked(
                    disk, MARK_FILE, os.O_RDONLY, "a robot's folder", f"a robot is still running on {disk}"
                )
            )
        used = max(self._used.get(robot, 0), past.used)
        if (end := self._renamed_from(robot, used)) is not None:
            seqs = tuple(min(seq, end) for seq in past.shift_seqs)
            past, used = Past(min(past.measurements, end), shift_seqs=seqs), min(used, end)
        held, flaw = (0, _differs(disk)) if robot in self._differing else _extent(disk, copy, end)
        if held and (owner := owner_of(disk)) != robot:
            held, flaw = 0, f"the log in {disk} is robot {owner}'s. Restore that folder, or move it away"
        base, in_base = (disk, held) if held >= past.measurements else (copy, _extent(copy)[0])
        used = max(used, past.measurements, held)
        in_base = min(in_base, used)
        admitted, count, end_t, stored_s = Admitted(robot), 0, 0.0, 0.0

        def whole() -> Iterator[Measurement]:
            nonlocal count, end_t, stored_s
            lacking = ((some, 0.0) for some in self._lacking(robot, base, in_base, used))
            for measurements, taken_s in itertools.chain(read_batches(base) if in_base else (), lacking):
                admitted.admit(measurements)
                count, end_t = count + len(measurements), max(end_t, measurements[-1].t)
                stored_s = max(stored_s, taken_s)
                yield from measurements

        likeness = Likeness(whole()).thinned()
        newest = -1 if admitted.newest_pose is None else admitted.newest_pose
        seqs = (*past.shift_seqs, *[past.measurements] * (self._before.shifts + 1 - len(past.shift_seqs)))
        past = Past(count, admitted.count_poses(0, MAX_ID), newest + 1, seqs, count - held, used)
        return _Log(past, base, in_base, flaw, end_t, stored_s, likeness)

    def _lacking(
        self,
        robot: int,
        base: Path,
        first: int,
        end: int,
        read: _Reader = lambda source, *at: source.measurements(*at),
    ) -> Iterator[list[Measurement]]:
        """Those `seq`s as the last input has them, if it is what the log was fed."""
        if first >= end or self._last is None or robot not in self._last.robots:
            return
        try:
            stored = read_log(base) if first else ()
            if any(old != new for old, new in zip(stored, self._last.measurements(robot), strict=False)):
                return
            given = enumerate(read(self._last, robot, first), first)
            rest = (item for _, item in itertools.takewhile(lambda at: at[1].seq == at[0] < end, given))
            while some := list(itertools.islice(rest, ENTRY_MEASUREMENTS)):
                yield some
        except DamagedLogError:
            return

    def _summary(self, lead_s: float, known: About | None, renaming: Renaming | None) -> Earlier:
        before, logs, day = self._before, self._logs, self._last and today(self._last)
        pasts = {robot: log.past for robot, log in logs.items()}
        seeds, mine, recorded = before.seeds, before.mine, before.recorded
        has_worked = any(past.used > past.shift_seqs[-1] for past in pasts.values())
        if scenario := getattr(day, "scenario", None):
            seeds = [*seeds, *[scenario.seed] * has_worked]
            mine = scenario.seed if scenario.mine.seed is None else scenario.mine.seed, scenario.length_m
        named: dict[int, int] = dict(before.named)
        for peer, end in (each for log in logs.values() for each in log.likeness.named.items()):
            named[peer] = max(named.get(peer, 0), end)
        truth = _truth_of(self._last, pasts) if has_worked else before.truth
        tags = ((day and day.truth([])) or Truth()).landmarks
        # A vehicle that was added to an input's fleet is fed by a client, on a clock of its own.
        timed = logs.keys() & day.robots if day and not isinstance(day, Waiting) else logs.keys()
        fed_t = {before.shifts: (before.end_t, before.end_t + day.duration_s)} if day else {}
        # A disk from a later shift than this folder's last has a day whose seed is not on record.
        recorded |= any(logs[robot].end_t > last_t + 1e-3 for _, last_t in fed_t.values() for robot in timed)
        return Earlier(
            shifts=before.shifts + 1,
            robots=pasts,
            end_t=max([before.end_t, *(logs[robot].end_t for robot in timed)]),
            stored_s=max((log.stored_s for log in logs.values()), default=0.0),
            truth=truth,
            seeds=seeds,
            mine=mine,
            recorded=recorded or (has_worked and not isinstance(day, Shift)),
            named=named,
            tags=before.true_tags() | tags,
            about=msgspec.structs.replace(known, start_s=0.0) if known else before.about,
            clocks_s=before.clocks_with(day or known),
            lead_s=max(lead_s, before.lead_s),
            renaming=day_of(self._last).renaming() if self._last else renaming or before.renaming,
            edition=1,
            has_frame=before.has_frame or any(log.likeness.is_anchored for log in logs.values()),
            fed_t=before.fed_t | fed_t,
            leads_s=before.leads_s | {before.shifts: getattr(day or known, "leads_s", {})},
        )

    def check(self, shift: FurtherShift, robots: Sequence[int]) -> None:
        """Raises `InputError` unless that shift can follow, for its `robots` on this machine."""
        for robot in filter(self._logs.__contains__, robots):
            log, has_news = self._logs[robot], next(shift.today.measurements(robot), None) is not None
            if log.flaw:
                raise InputError(f"robot {robot} can't work another shift as it is: {log.flaw}")
            if has_news and log.past.measurements < log.past.used:
                raise InputError(
                    f"robot {robot} has lost seqs {log.past.measurements} to {log.past.used - 1}, which its "
                    "peers may hold. Restore its disk; or post them again under `up --robots N --from`; or "
                    "leave the robot out, or give it a new id"
                )
        is_proved = self._check_truth(shift)
        if is_proved and isinstance(shift.today, Shift) and not self.earlier.recorded:
            return  # Its seed is new.

        def likeness(robot: int) -> tuple[Likeness, tuple[int, int] | None]:
            """And a repeat from its own log. The other robots' are compared by samples, if they are long."""
            whole, log = Likeness(_admissible(shift, robot)), self._logs.get(robot)
            if not (log and log.in_base) or (whole.is_short and log.likeness.is_short):
                return whole.thinned(), None
            return whole.thinned(), repeat_in({robot: Likeness(read_log(log.base))}, {robot: whole})

        # Of the whole input, since another machine's robot may be given what one here has taken in.
        found = list(in_parallel(likeness, shift.robots, core_count()))
        old = {robot: log.likeness for robot, log in self._logs.items()}
        new = {robot: each for robot, (each, _) in zip(shift.robots, found, strict=True)}
        dimensions = [{each.dimension for each in logs.values()} - {None} for logs in (old, new)]
        if all(dimensions) and dimensions[1] - dimensions[0]:
            raise self._another_mine(shift, "it has another number of dimensions")
        if not is_proved and (how := moved_tags(old.values(), new.values())):
            raise self._another_mine(shift, how)
        repeats = itertools.chain(
            [repeat_in(old, new)], (own for _, own in found), self._whole_repeats(shift, robots)
        )
        if repeat := next(filter(None, repeats), None):
            robot, seq = repeat
            number = bisect.bisect_right(self._logs[robot].past.shift_seqs, seq)
            raise InputError(
                f"robot {robot} took in these measurements in shift {number}, or some of them, and they "
                "would count twice. INPUT must hold the new shift alone; one that was stopped goes on with "
                "the very command that began it"
            )

    def _check_truth(self, shift: FurtherShift) -> bool:
        """Whether what is known of both mines shows that they are one."""
        earlier, day = self.earlier, shift.today
        truth = day.truth([]) or Truth()
        old, new = earlier.true_tags(), truth.landmarks
        shared = old.keys() & new.keys()
        moved = {t for t in shared if len(old[t]) != len(new[t]) or math.dist(old[t], new[t]) > SAME_PLACE_M}
        # A generated truth is exact, and names every tag that is meant to have moved.
        is_redrawn = (
            isinstance(day, Shift)
            and not earlier.recorded
            and earlier.truth is not None
            and not moved <= {*earlier.truth.second_places, *truth.second_places}
        )
        if is_redrawn or 2 * len(moved) > len(shared):
            how = f"{len(moved)} of {len(shared)} tags are elsewhere"
            raise self._another_mine(shift, f"{how}. Give it the same drawing, mine.* and tags.* settings")
        known = about(day)
        if known.grid and earlier.about.grid and known.grid != earlier.about.grid:
            raise self._another_mine(shift, "its coordinates are on another grid")
        is_proved = bool(shared) or bool(known.tunnels and known.tunnels == earlier.about.tunnels)
        has_map = any(past.used for past in earlier.robots.values())
        if isinstance(day, Shift) and has_map and not (is_proved or earlier.mine):
            raise self._another_mine(
                shift, "its mine is made up, and the fleet's is not. Name the day's INPUT"
            )
        return is_proved

    def _another_mine(self, shift: FurtherShift, how: str) -> InputError:
        return InputError(f"{shift.name} is in another mine than {self._folder.path}: {how}")

    def _whole_repeats(self, shift: FurtherShift, robots: Sequence[int]) -> Iterator[tuple[int, int]]:
        """Made-up logs with no noise have no value of their own, and are known only by their order."""
        short: dict[int, int] = {}
        for robot in filter(self._logs.__contains__, robots):
            log = self._logs[robot]
            for first, end in itertools.pairwise([*log.past.shift_seqs, log.in_base]):
                held = itertools.islice(read_log(log.base, first), end - first) if first < end else ()
                shared, has_more = _shared_beginning(held, shift.today.measurements(robot))
                if shared >= _LEAST_REPEAT:
                    yield robot, first
                elif shared and not has_more:
                    short[robot] = first
        # However short a day is, nothing is lost by refusing it if that is all it has.
        news = [r for r in robots if not all(map(_recurs, shift.today.measurements(r)))]
        if short.keys() >= set(news):
            yield from ((robot, short[robot]) for robot in news)

    def copy_disks(self, to: RunFolder) -> None:
        for robot in self._logs:
            copy_disk(self._folder.disk(robot), to.disk(robot))

    def keep_logs(self, to: RunFolder) -> None:
        """Fill its `earlier/` afresh."""
        remove([to.earlier])
        to.earlier.mkdir(parents=True)
        for robot, log in self._logs.items():
            place = to.earlier / str(robot)
            copy_disk(log.base, place, [LOG_FILE] if log.in_base else [])
            if log.in_base < log.past.measurements:
                with closing(SqliteDisk(place, robot)) as disk:
                    for some in self._lacking(
                        robot, log.base, log.in_base, log.past.measurements, as_written
                    ):
                        texts = [msgspec.Raw(msgspec.json.encode(encodable(item))) for item in some]
                        Log(disk).store(some[0].seq, texts, self.earlier.stored_s)


def _admissible(shift: FurtherShift, robot: int) -> Iterator[Measurement]:
    """The day's measurements. If a robot refused one, the corrected input would be a repeat."""
    admitted = Admitted(robot)
    for item in shift.today.measurements(robot):
        try:
            check_values(item)
        except InputError as error:
            raise InputError(f"robot {robot} would refuse {shift.name}: seq {item.seq}: {error}") from None
        try:
            admitted.admit([item])
        except InputError as error:
            raise InputError(f"robot {robot} would refuse {shift.name}: {error}") from None
        yield item
    if (admitted.newest_pose or 0) + shift.first_pose(robot) > MAX_ID:
        raise InputError(f"robot {robot}'s pose ids in {shift.name} are too high to follow its earlier ones")
    posted = shift.as_written(robot, earlier_seqs(shift, robot))
    try:
        while batch := list(itertools.islice(posted, ENTRY_MEASUREMENTS)):
            parse_batch(encode_batch(batch))
    except InputError as error:
        raise InputError(f"robot {robot} would refuse {shift.name}, once it is counted on: {error}") from None


def _extent(disk: Path, copy: Path | None = None, compared: int | None = None) -> tuple[int, str]:
    """How many measurements a log has; or none, and why, if it is damaged or departs from its `copy`."""
    count, earlier = 0, itertools.islice(_readable(copy) if copy else (), compared)
    try:
        for count, item in enumerate(read_log(disk), 1):
            if item != next(earlier, item):
                return 0, f"at seq {count - 1} {_differs(disk)}"
    except DamagedLogError as error:
        return 0, str(error)
    return count, ""


def _differs(disk: Path) -> str:
    return f"the log in {disk} differs from what it shared. Restore that folder, or empty it"


def _readable(disk: Path) -> Iterator[Measurement]:
    try:
        yield from read_log(disk)
    except DamagedLogError:
        return


def _truth_of(source: Source | None, logs: dict[int, Past]) -> Truth | None:
    """A robot at a time, as a whole fleet's poses may not fit in memory."""
    if source is None or (truth := source.truth([])) is None:
        return None
    known = source.earlier.robots.keys() if isinstance(source, FurtherShift) else set()
    robots = (robot for robot in logs if robot in source.robots or robot in known)
    false = (entry for robot in robots for entry in (source.truth([robot]) or truth).false)
    return msgspec.structs.replace(truth, false=[(r, seq) for r, seq in false if seq < logs[r].measurements])


def _recurs(item: Measurement) -> bool:
    """A dock's prior and a survey are the same every day, and prove nothing."""
    return isinstance(item, PosePrior | Survey) or not isinstance(item, Noisy)


def _shared_beginning(held: Iterable[Measurement], given: Iterable[Measurement]) -> tuple[int, bool]:
    """If one begins the other, its distinct values up to a few; and whether `given` goes on."""

    def values(log: Iterable[Measurement]) -> Iterator[tuple[object, ...]]:
        return (
            (getattr(each, "landmark", None), *each.value)
            for each in log
            if isinstance(each, Noisy) and not isinstance(each, Survey)
        )

    distinct, rest = set[object](), values(given)
    for old, new in zip(values(held), rest, strict=False):
        if old != new:
            return 0, True
        if len(distinct) < _LEAST_REPEAT:
            distinct.add(old)
    return len(distinct), next(rest, None) is not None
