"""Claiming a folder for a run: an unused one, one to overwrite or go on from, or the run's own to resume.

Whatever can be refused is refused before the folder's run is touched, and a `changeover` does the rest.
"""

import contextlib
import tempfile
from collections.abc import Callable, Collection, Mapping, Sequence
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from driftmap.engines.registry import plain_name_of
from driftmap.fleet.folder import RunFolder, fleet_id_at, write_json
from driftmap.fleet.folders import changeover
from driftmap.fleet.folders.inputs import (
    fed_later_s,
    has_fed,
    is_same_day,
    lacks_what_was_fed,
    replaces_a_robot,
    save_input,
)
from driftmap.fleet.folders.ledger import Entries, least_entries_in
from driftmap.fleet.folders.manifest import Manifest, RefilledError, RemadeError, kept_source, shifts_before
from driftmap.fleet.folders.shifts import Earlier, FurtherShift, Past, earlier_seqs, today
from driftmap.fleet.folders.succession import Succession, keep_earlier
from driftmap.fleet.plan import Layout, Plan
from driftmap.fleet.roll import SEATS
from driftmap.fleet.roster import claim_of, new_name
from driftmap.model.errors import InputError
from driftmap.model.source import Source
from driftmap.robot.sqlite_disk import marked_in, read_log
from driftmap.system.files import remove
from driftmap.world import Shift, scenario_names


class Findings(NamedTuple):
    spanned: dict[int, int]  # How many `seq`s of each robot the evidence spans.
    differing: Collection[int] = ()  # Those who retire with a log that is not what they have shared.


class Summons(NamedTuple):
    """Who meets before a further shift."""

    folder: RunFolder
    staying: Sequence[int]
    retiring: Sequence[int]
    stand_ins: Mapping[int, Path]  # Disks for those who retire with no sound log. The rest are in the folder.
    whole_logs: Mapping[int, Path]  # For those who are first fed what their disks lack.


Gather = Callable[[Summons], Findings]  # See `Muster.run`.
Join = Callable[[Layout, Earlier], Earlier]  # See `pool_shifts`.


class Claim:
    """Opens the `source`, and changes no run until `commit`. The folder is locked until `stack` ends."""

    def __init__(
        self,
        folder: RunFolder,
        plan: Plan,
        index: int,
        overwrite: bool,
        gather: Gather,
        stack: contextlib.ExitStack,
        to_finish: bool = False,
        join: Join = lambda _, own: own,
    ) -> None:
        """A run that is only `to_finish` goes on from the folder's own copy of its input."""
        self._folder, self._plan, self._index, self._stack = folder, plan, index, stack
        self._in_place = plan.after == str(folder.path.resolve())
        self._draft: RunFolder | None = None
        self._tips = Entries().tips
        if overwrite and self._in_place:
            raise InputError(
                "--overwrite would delete the disks that --from goes on from; give another --out"
            )
        self._is_locked = False
        if folder.path.exists():
            self._lock()
        self._run = _run_in(folder)
        self._has_begun = self._run is not None and _has_begun(self._run, folder)
        resumed = None if overwrite else kept_source(folder) if to_finish else self._resumed_source()
        self.resumes = resumed is not None
        if resumed is None:
            self._require_dispensable(overwrite)
        self.source = resumed or plan.open()
        self.layout = Layout(plan, self.source.robots)
        if plan.after and not self.resumes:
            self.source = self._follow(RunFolder(Path(plan.after)), gather, join)
            self.layout = Layout(plan, self.source.robots)  # A data set's robots may have other ids now.

    def commit(self) -> Manifest:
        folder, run = self._folder, self._run
        if run and self.resumes:
            if run.finished:
                run.note_finish(False)
            if not self._plan.after:
                self._renew_input(run.copies())
            folder.withdraw_fleet()
            return run
        draft = self._drafted()
        if not self._in_place:
            folder.clear()
        names = {self._index: run.machines[self._index]} if run and self._index in run.machines else {}
        if names and self._has_begun:  # Or it could take its place in the fleet that it has deleted.
            names = {self._index: new_name(claim_of(folder.path))}
        day = today(self.source)
        Manifest.create(draft, self._plan, self._index, *save_input(draft, self._plan, day), names, day)
        earlier = self.source.earlier if isinstance(self.source, FurtherShift) else None
        used = {robot: past.used for robot, past in earlier.robots.items()} if earlier else {}
        used = {robot: count for robot, count in used.items() if self.layout.is_on(robot, self._index)}
        write_json(draft.ledger, Entries(used, tips=self._tips))
        changeover.commit(draft, folder, earlier.shifts if earlier and self._in_place else None)
        return Manifest(folder)

    def _renew_input(self, copies: Sequence[Path]) -> None:
        """What was not yet fed may have been corrected. With no room for a new copy, none is better."""
        folder = self._folder
        with contextlib.suppress(InputError):
            if not any(map(Path.exists, copies)) or is_same_day(self.source, kept := kept_source(folder)):
                return
            if lacks_what_was_fed(self.source, kept, folder):
                return
        with contextlib.suppress(OSError):
            remove(copies)
            save_input(draft := self._drafted(), self._plan, self.source)
            for copy in draft.input.iterdir():
                copy.rename(folder.input / copy.name)

    def _lock(self) -> None:
        if_taken = _still_running(self._folder) if self._in_place else ""
        self._stack.enter_context(self._folder.held(if_taken))
        self._is_locked = True
        changeover.finish(self._folder)

    def _drafted(self) -> RunFolder:
        if not self._is_locked:
            self._lock()
            if self._folder.occupants():
                raise InputError(f"another run has just used {self._folder.path}; change --out")
        self._draft = self._draft or self._stack.enter_context(changeover.drafting(self._folder))
        return self._draft

    def _resumed_source(self) -> Source | None:
        """Robots go on from their disks, unless that would mix two fleets or two inputs."""
        run, plan, folder = self._run, self._plan, self._folder
        if run and self._in_place and run.plan.after and folder.shifts.is_dir():
            plan = replace(plan, after=run.plan.after)  # It began in place, wherever the folder was then.
        if not (run and run.has_plan(plan) and run.index == self._index):
            return None
        if run.finished and not (plan.after and run.in_audit):
            return None
        if plan.after:
            try:
                kept = kept_source(folder)
            except RefilledError:
                return None
            assert isinstance(kept, FurtherShift)
            if not _is_gone(plan.input):  # Else the copy will do.
                given = run.as_fed(plan, lambda day: FurtherShift(day, kept.earlier, folder, False))
                if not (is_same_day(today(given), kept.today) and has_fed(given, folder)):
                    return None
            before = RunFolder(Path(plan.after))
            own = Layout(plan, kept.robots).robots_on[self._index]
            if not self._in_place and _has_gone_on(before, kept) and _is_over(folder, kept, own, before):
                raise InputError(
                    f"{plan.after} has measurements that came after {folder.path} began from it. To go on "
                    f"with those, change --out or add --overwrite; to do without, give --from {folder.path}"
                )
            return kept
        if not self._has_begun:
            return None
        source = run.as_fed(plan)
        is_retimed = not run.is_older and any(fed_later_s(source, folder))
        if is_retimed or not has_fed(source, folder) or replaces_a_robot(source, folder, run.added):
            raise InputError(
                f"the robots in {folder.path} were fed other measurements than {plan.input} now holds. For a "
                "further shift give --from; or change --out, or add --overwrite"
            )
        return source

    def _require_dispensable(self, overwrite: bool) -> None:
        run, plan, folder = self._run, self._plan, self._folder
        if run and (run.plan.after or self._has_begun) and not (overwrite or self._in_place):
            raise InputError(f"{folder.path} holds an earlier run; change --out, or add --overwrite")
        if plan.input and plan.input not in scenario_names() and folder.owns(Path(plan.input)):
            raise InputError(f"{plan.input} is part of the run that would be overwritten; change --out")
        if plan.after and not self._in_place and folder.owns(Path(plan.after)):
            raise InputError(f"{plan.after} is part of the run that would be overwritten; change --out")
        if run and not self._in_place and (strays := run.strays()):
            raise InputError(f"{strays[0]} is no part of the run there; move it away, or change --out")
        if not (run and self._has_begun):
            return
        for index, host in enumerate(run.plan.hosts[:SEATS]):
            name = run.machines.get(index) if index != run.index else None
            if name and fleet_id_at(f"http://{host}:{run.plan.base_port}").startswith(name):
                raise InputError(
                    f"the fleet in {folder.path} is still running on {host}. Stop it there or, to join it "
                    "again, leave out --overwrite"
                )

    def _follow(self, before: RunFolder, gather: Gather, join: Join) -> FurtherShift:
        """Fills the draft with the disks, once those who retire have handed over, and with their logs."""
        with contextlib.ExitStack() as stack:
            if not self._in_place:
                Manifest(changeover.latest(before))  # The lock would make a folder that is not there.
                stack.enter_context(before.held(_still_running(before)))
                changeover.finish(before)
            last = Manifest(before)
            self._require_same_fleet(last, before)
            earlier = shifts_before(before) if last.plan.after else None
            entries, is_spread = least_entries_in(before), len(self._plan.hosts) > 1
            if earlier and is_spread:
                own = (r for r in earlier.robots if r in entries.used or before.earlier_disk(r).exists())
                earlier = replace(earlier, robots={robot: earlier.robots[robot] for robot in own})
            renaming = None
            try:
                source: Source | None = kept_source(before)
            except RemadeError as error:
                renaming = error.renaming
                if (source := error.left) and isinstance(self.source, Shift) and not today(source).truth([]):
                    raise InputError(f"{error}, so it may be another mine; start a new fleet") from None
            except InputError:  # The disks are what counts.
                source = None

            def checked(
                used: dict[int, int], differing: Collection[int] = ()
            ) -> tuple[Succession, list[int]]:
                succession = Succession(
                    before, earlier, source, used, last.lead_s, differing, last.about, renaming
                )
                shift = self._shift_after(succession.earlier)
                staying = Layout(self._plan, shift.robots).robots_on[self._index]
                if is_spread and (gone := succession.earlier.robots.keys() - {*staying}):
                    raise InputError(
                        f"robot {min(gone)} has its disk in {before.path}, and this input would retire it or "
                        "put it on another machine. On many machines, a further shift keeps the same robots"
                    )
                succession.check(shift, staying)
                return succession, staying

            self._tips, strangers, spanned = entries.sure_tips(), entries.strangers(before), dict[int, int]()
            succession, staying = checked(entries.used, strangers)
            succession.keep_logs(draft := self._drafted())
            if not self._in_place:
                succession.copy_disks(draft)
            summons = self._summons(succession, before if self._in_place else draft, staying, stack)
            if summons.retiring or not all(entries.vouch_for(r, before.disk(r)) for r in staying):
                spanned, differing = gather(summons)
                known = {r: past.used for r, past in succession.earlier.robots.items() if r not in differing}
                here = {r: end for r, end in spanned.items() if r in staying or not is_spread}
                beyond = {robot: end for robot, end in here.items() if end > known.get(robot, 0)}
                if beyond or differing:
                    succession, staying = checked(known | beyond, {*strangers, *differing})
                    succession.keep_logs(draft)
                again = self._summons(succession, summons.folder, staying, stack, spanned)
                if again.whole_logs.keys() - (summons.whole_logs.keys() - {*beyond, *differing}):
                    gather(again)
            whole = succession.earlier
            if is_spread:
                whole = join(self.layout, replace(whole, machines=last.machines, spanned=spanned))
                _require_whole_logs(whole)
            keep_earlier(draft, whole)
            return self._shift_after(whole)

    def _shift_after(self, earlier: Earlier) -> FurtherShift:
        return FurtherShift(self.source, earlier, self._folder, self._plan.seed is not None)

    def _summons(
        self,
        succession: Succession,
        folder: RunFolder,
        staying: Sequence[int],
        stack: contextlib.ExitStack,
        spanned: Mapping[int, int] | None = None,
    ) -> Summons:
        """Once a robot has retired, no log that is fed later can agree closures with it."""
        draft, sound, lacking = self._drafted(), succession.sound(), succession.lacking(spanned)
        retiring, stand_ins = sorted({*sound, *lacking} - {*staying}), {}
        for robot in {*retiring} - {*sound}:
            stand_ins[robot] = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=draft.path)))
        whole_logs = {robot: draft.earlier_disk(robot) for robot in lacking if retiring}
        return Summons(folder, staying, retiring, stand_ins, whole_logs)

    def _require_same_fleet(self, last: Manifest, before: RunFolder) -> None:
        if (len(last.plan.hosts), last.index) != (len(self._plan.hosts), self._index):
            raise InputError(
                f"{before.path} is the folder of machine {last.index} of {len(last.plan.hosts)}, so a "
                "further shift needs as many --hosts, and that --index"
            )
        if before.is_shelf:
            raise InputError(f"{before.path} holds a shift's results, and no disks; give the fleet's folder")
        if plain_name_of(last.plan.engine) != plain_name_of(self._plan.engine):
            raise InputError(
                f"the disks in {before.path} are those of the engine {last.plan.engine}; leave out --engine"
            )


def engine_in(path: Path) -> str | None:
    """That of the run in this folder, if there is one."""
    try:
        return Manifest(changeover.latest(RunFolder(path))).plan.engine
    except InputError:
        return None


def _require_whole_logs(earlier: Earlier) -> None:
    """Another machine's robots may hold more of a log than its own machine knows of."""
    for robot, end in earlier.spanned.items():
        if end > (used := earlier.robots.get(robot, Past()).used):
            raise InputError(
                f"robot {robot} has lost seqs {used} to {end - 1}, which its peers hold. Restore its disk"
            )


def _is_gone(name: str | None) -> bool:
    return name is not None and name not in scenario_names() and not Path(name).exists()


def _is_over(folder: RunFolder, shift: FurtherShift, robots: Sequence[int], other: RunFolder) -> bool:
    """Whether nothing of that shift is left to feed, or the other folder's fleet has followed it."""
    has_rest = False
    for robot in robots:
        last = marked_in(folder.disk(robot))
        has_rest |= next(shift.measurements(robot, last + 1), None) is not None
        if last >= earlier_seqs(shift, robot):
            with contextlib.suppress(InputError, OSError):
                here, there = (next(read_log(each.disk(robot), last), None) for each in (folder, other))
                if here and here == there:
                    return True
    return not has_rest


def _has_gone_on(before: RunFolder, shift: FurtherShift) -> bool:
    """Whether a log there ends on news since that shift began from it. One that was set aside is ignored."""
    pasts = shift.earlier.robots
    aside = {robot for robot, past in pasts.items() if past.unheld == past.measurements} - {*shift.robots}
    robots = {int(disk.name) for disk in before.disks() if disk.name.isdecimal()}

    def has_news(robot: int) -> bool:
        past, last = pasts.get(robot, Past()), marked_in(disk := before.disk(robot))
        with contextlib.suppress(InputError, OSError):
            if 0 <= last < past.measurements:
                ends = read_log(disk, last), shift.measurements(robot, last)
                return any(there != here for there, here in islice(zip(*ends, strict=False), 1))
        return last >= past.used

    return any(map(has_news, robots - aside))


def _still_running(folder: RunFolder) -> str:
    return f"the fleet in {folder.path} is still running; stop it before its next shift"


def _run_in(folder: RunFolder) -> Manifest | None:
    if not (occupants := folder.occupants()):
        return None
    try:
        return Manifest(folder)
    except InputError:
        raise InputError(
            f"{folder.path} holds {occupants[0]}, which no run of driftmap left; change --out"
        ) from None


def _has_begun(run: Manifest, folder: RunFolder) -> bool:
    """Robots take posts before the shift's clock starts, and disks may have been put there by hand."""
    try:
        return run.started_at is not None or any(next(read_log(disk), None) for disk in folder.disks())
    except (InputError, OSError):
        return True
