"""The course of a run on one machine: start, replay, settle, answer, probe, and hand in the record.

The settling starts at the last acknowledgement, link event or fault on any machine, and any fault starts it
again. A snapshot costs its robot a solve, so most are asked only once they say that they have settled, and
about a dozen throughout. The settle time is when the last right answer arrived, so it is never too low.
A settling in which the machine was stopped is not timed, since the robots keep what they had reached.
A fleet that stays up takes the same course once it is told to finish.
Probes come after the answers are saved, and the audit after the robots have stopped.
"""

import asyncio
import contextlib
import os
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable

import aiohttp

from driftmap.audit.promises import SETTLE_LIMIT_S, first_of
from driftmap.fleet.auditing.gather import Gathered, gather, save_samples
from driftmap.fleet.auditing.probes import Probes
from driftmap.fleet.auditing.watch import Asker, Watch
from driftmap.fleet.calls import open_session
from driftmap.fleet.control import Control
from driftmap.fleet.errors import FleetError
from driftmap.fleet.folders.manifest import Manifest
from driftmap.fleet.local.joining import Joining
from driftmap.fleet.local.keeper import Keeper
from driftmap.fleet.local.machine import Machine
from driftmap.fleet.local.minutes import Minutes
from driftmap.fleet.local.pacing import Gauge
from driftmap.fleet.local.usage import Meter, cpu_s_of
from driftmap.fleet.record import BEHIND_S, MachineRecord
from driftmap.fleet.roll import Harm, Stage
from driftmap.fleet.tasks import background
from driftmap.formats import DataSet
from driftmap.model.source import vehicles_of
from driftmap.system.clock import Pace

# Serves a machine's live page for as long as the block lasts, and gives its URL.
PageServer = Callable[[Machine, aiohttp.ClientSession], contextlib.AbstractAsyncContextManager[str]]

TICK_S = 0.05
WHOLE_PATHS_LIMIT = 1_000_000  # Beyond this many measurements on a machine, only every 20th pose is saved.


class Course:
    """With `to_finish`, the shift ends where it resumes."""

    def __init__(
        self,
        machine: Machine,
        manifest: Manifest,
        resumes: bool,
        serve_page: PageServer,
        to_finish: bool = False,
    ) -> None:
        self._machine, self._manifest, self._serve_page = machine, manifest, serve_page
        self._job, self._clock, self._progress = machine.job, machine.clock, machine.progress
        self._crew, self._roll, self._feeding = machine.crew, machine.roll, machine.feeding
        self._roll.roster = manifest.roster()
        self._joining = Joining(machine, manifest)
        self._control = Control(machine, self._joining)
        self._resumes, self._played, self._unwitnessed = resumes, False, False
        self._to_finish = to_finish
        self._finish_s: float | None = None  # As the machine has been told.
        self._sent_since_quiet: list[tuple[float, Counter[tuple[int, int]]]] = []  # Running totals, by link.

    async def _stay_up(self) -> None:
        """Replay the input, and then keep the fleet running until it is told to finish."""
        self._progress.say(
            f"{len(self._crew.in_state('running'))} robots are up; {self._job.folder.fleet} lists them"
        )
        while self._finish_s is None and self._machine.end_s and self._roll.standing.quiet_s is None:
            self._show_replay()
            await asyncio.sleep(self._tick_s())
        if self._finish_s is None:
            self._manifest.note_settling()
            self._progress.show("running until Ctrl-C")
        while self._finish_s is None:
            await asyncio.sleep(self._tick_s())

    async def run(self) -> Gathered | None:
        """Go through a whole run. Returns every machine's record, if this one is to write the report."""
        async with self._under_way() as session:
            asker, watch, meter, settle_s = self._asker, self._watch, self._meter, self._job.plan.settle_s
            if settle_s is None:
                await self._stay_up()
            while (
                quiet_s := await self._settle(watch, SETTLE_LIMIT_S if settle_s is None else settle_s)
            ) is None:
                async with background(watch.mid_shift(self._machine.airwaves, self._machine.end_s)):
                    await self._until_quiet()
            await self._machine.end_settling()
            record = await self._answer(asker, watch, meter, quiet_s)
            await self._reach(Stage.ANSWERED)
            await self._probe(asker, record)
            record.failures += [first_of(watch.refusals)] if watch.refusals else []
            record.backlog_s, record.feed_lag_s = watch.backlog_s, self._feeding.worst_lag_s
            self._control.record = record
            await self._reach(Stage.RECORDED)
            await self._minutes.fetch(session)
            return await self._hand_in(session, record, quiet_s)

    @contextlib.asynccontextmanager
    async def _under_way(self) -> AsyncIterator[aiohttp.ClientSession]:
        machine = self._machine
        async with contextlib.AsyncExitStack() as stack:
            for relay, feeder in zip(machine.airwaves.relays, self._feeding.feeders, strict=True):
                stack.callback(relay.hang_up)
                stack.callback(feeder.hang_up)
            session = await stack.enter_async_context(open_session(self._job.fleet_key))
            machine.recall(self._manifest)
            self._asker = asker = Asker(self._crew, self._job.folder, self._clock, session)
            self._watch, self._meter = (
                Watch(asker, self._crew, self._feeding, self._job.source),
                Meter(self._crew),
            )
            self._minutes = minutes = Minutes(machine, asker, self._meter)
            self._keeper = keeper = Keeper(machine, self._watch, self._meter, minutes)
            self._control.minutes, machine.after_wipe = minutes.own, keeper.note
            await stack.enter_async_context(self._control.serving())
            machine.page_url = await stack.enter_async_context(self._serve_page(machine, session))
            roll_call = self._roll.call(session, machine.end_s)
            upkeep = (
                self._crew.listen(),
                machine.ledger.follow(),
                roll_call,
                machine.airwaves.find_routes(self._roll),
            )
            await stack.enter_async_context(background(*upkeep))
            await self._start()
            self._progress.say(f"the live page is at {machine.page_url}")
            for room in (member for member in self._crew.members.values() if member.role == "control_room"):
                self._progress.say(f"the control room's own page is at {room.url}/")
            chores = machine.keep_fleet_file(), machine.follow_roster(), machine.airwaves.count_bytes()
            looks = (
                keeper.follow(),
                minutes.follow(),
                minutes.keep_fetching(session),
                Gauge(machine, asker).follow(),
            )
            stack.push_async_callback(self._note_the_rest)
            await stack.enter_async_context(
                background(self._play(), self._follow(), self._sweep(), *chores, *looks)
            )
            yield session

    async def _note_the_rest(self) -> None:
        with contextlib.suppress(FleetError):  # The fleet may be ending because a feeder or a relay has.
            if self._roll.standing.stage < Stage.ANSWERED:
                await self._feeding.refresh(self._crew.members, self._progress)
                await self._keeper.note()

    async def _sweep(self) -> None:
        async with background(self._meter.sweep()):
            while self._roll.standing.stage < Stage.ANSWERED:
                await asyncio.sleep(1.0)

    async def _start(self) -> None:
        await self._joining.recall()
        robots = list(self._crew.members)
        manifest, last, acknowledged = self._manifest, self._machine.logbook.last, self._feeding.acknowledged
        if self._resumes:  # They may have been wiped since the shift began.
            acknowledged.update(dict.fromkeys(robots, -1))
        if self._machine.is_audited or self._to_finish:
            acknowledged.update(last.owed)
        async with background(self._show_start()):
            await self._crew.restart(robots)
            failures = await self._crew.until_started(robots)
            # One damaged disk must not keep the rest of a fleet from resuming.
            if failures and (not self._resumes or len(failures) == len(robots)):
                raise FleetError(failures[0])
            harm = await self._roll.join(acknowledged)
        if manifest.started_at is None:
            started_at = time.time() - self._job.pace.elapsed_s(self._clock.now_s)
            manifest.note_start(
                started_at, self._clock.setting.epoch_s - started_at + self._job.pace.gain_s(0.0)
            )
        else:
            manifest.note_stop(self._clock.now_s)
        harm = harm.joined(last.harm) if self._machine.is_audited else harm
        self._feeding.lost.update(harm.lost)
        self._unwitnessed = harm.unwitnessed or not self._recall_receipts()
        self._crew.crashes[:0] = harm.crashes
        if self._to_finish and self._roll.has_returned:  # The others are running.
            self._roll.order_finish()
        elif self._to_finish and self._roll.standing.finish_s is None:
            self._roll.standing.finish_s = self._clock.setting.floor_t
        await self._follow_finish()
        self._machine.begin_shift()
        await self._feeding.start(
            self._crew.members, self._roll.has_returned or manifest.started_at is not None
        )

    async def _follow_finish(self) -> None:
        orders_s = self._roll.standing.finish_s, self._roll.agreement.finish_s
        if (finish_s := min((t for t in orders_s if t is not None), default=None)) not in (
            None,
            self._finish_s,
        ):
            assert finish_s is not None
            await self._machine.end_at(finish_s)
            self._manifest.note_early_end(finish_s)
            self._finish_s = finish_s

    def _recall_receipts(self) -> bool:
        """Of before a power cut, which the seats may not have heard of. False if they went with the disk."""
        if not (receipts := self._machine.receipts):
            return True
        kept, acknowledged = receipts.open(), self._feeding.acknowledged
        for robot in acknowledged.keys() & (kept or {}).keys():
            acknowledged[robot] = max(acknowledged[robot], (kept or {})[robot])
        return kept is not None or not self._roll.has_returned

    async def _play(self) -> None:
        machine = self._machine
        async with asyncio.TaskGroup() as group:
            group.create_task(machine.airwaves.play())
            group.create_task(machine.play_faults())
            group.create_task(machine.airwaves.reaches(machine.end_s))
        self._played = True

    async def _follow(self) -> None:
        """Keep this machine's `quiet_s` up to date."""
        standing, airwaves = self._roll.standing, self._machine.airwaves
        while standing.stage < Stage.ANSWERED:
            await self._follow_finish()
            await self._feeding.refresh(self._crew.members, self._progress)
            standing.harm = Harm(dict(self._feeding.lost), self._crew.crashes, self._unwitnessed)
            quiet_s = None
            if self._played and self._feeding.is_done(self._crew.members):
                quiet_s = max(self._machine.end_s, self._feeding.last_receipt_s, self._machine.last_fault_s)
                if quiet_s != standing.quiet_s:
                    self._sent_since_quiet = [(self._clock.now_s, await airwaves.sent_bytes())]
            self._machine.note_quiet(quiet_s)
            await asyncio.sleep(0.01 if self._played and quiet_s is None else self._tick_s())

    def _tick_s(self) -> float:
        """Until the shift's end nothing is urgent, and every wake-up costs CPU."""
        left_s = self._clock.pace.real_span_s(self._clock.now_s, self._machine.end_s)
        return min(max(left_s, TICK_S) if not self._played else 2 * TICK_S, 0.25)

    def _quiet_s(self) -> float | None:
        """When the whole fleet's settling began, as far as this machine knows."""
        own_s, agreed_s = self._roll.standing.quiet_s, self._roll.agreement.quiet_s
        return None if own_s is None or agreed_s is None else max(own_s, agreed_s)

    async def _until_quiet(self) -> None:
        while self._quiet_s() is None:
            self._show_replay()
            await asyncio.sleep(0.01 if self._played else self._tick_s())

    async def _settle(self, watch: Watch, settle_s: float) -> float | None:
        """Watch until the settling time runs out, and return when it began; None if it was interrupted."""
        if (quiet_s := self._quiet_s()) is None:
            return None
        self._manifest.note_settling()
        ordered_s = (self._finish_s or 0.0) if self._job.plan.settle_s is None else 0.0
        robots = self._crew.in_state("running")
        async with background(
            watch.settling(robots, self._roll.agreement.measurements or 0, quiet_s),
            self._count_bytes(quiet_s),
        ):
            while (left_s := max(quiet_s, ordered_s) + settle_s - self._clock.now_s) > 0:
                detail = (
                    f"{left_s:.0f} s left; {len(watch.settled)} of {len(robots)} robots say they have settled"
                )
                self._progress.show("settling", 1 - left_s / max(settle_s, left_s), detail)
                await asyncio.sleep(min(left_s, TICK_S))
                if self._quiet_s() != quiet_s:
                    return None
        return quiet_s

    async def _count_bytes(self, quiet_s: float) -> None:
        """By link, so that the floor can leave out what was sent after the fleet was right."""
        while True:
            self._sent_since_quiet.append((self._clock.now_s, await self._machine.airwaves.sent_bytes()))
            await asyncio.sleep(max(1.0, (self._clock.now_s - quiet_s) / 8))

    async def _answer(self, asker: Asker, watch: Watch, meter: Meter, quiet_s: float) -> MachineRecord:
        self._progress.show("saving the answers")
        airwaves, feeding, folder = self._machine.airwaves, self._feeding, self._job.folder
        robots = self._crew.in_state("running", "starting")
        record = MachineRecord(acknowledged=dict(feeding.acknowledged), cuts=list(self._machine.cuts))
        record.stops = self._manifest.stops
        answers = asyncio.gather(*(asker.last_look(r, feeding.acknowledged[r], quiet_s) for r in robots))
        sent_bytes, record.answers = await asyncio.gather(airwaves.sent_bytes(), answers)
        save_samples(record.answers, folder.answer, folder)
        at_quiet = self._sent_since_quiet[0][1]
        record.sent_bytes = [(*pair, n, max(n - at_quiet[pair], 0)) for pair, n in sent_bytes.items()]
        counts = [
            *self._sent_since_quiet,
            (min((a.asked_s for a in record.answers), default=self._clock.now_s), sent_bytes),
        ]
        record.settling_bytes = {
            pair: [(at_s, count[pair]) for at_s, count in counts]
            for pair, n in sent_bytes.items()
            if n > at_quiet[pair]
        }
        record.byte_counts = airwaves.byte_counts.items()
        record.channel_use = await airwaves.channel_use()
        record.timed = watch.timed
        record.acknowledgements = {robot: rows.tobytes() for robot, rows in feeding.acknowledgements.items()}
        record.fed_unseen, (fast_s, real_s) = feeding.fed_unseen, self._keeper.fast_s
        record.speed = fast_s / real_s if self._job.plan.speed == "max" and real_s else None
        record.latencies_s = {
            "acknowledge": feeding.latencies_s.items(),
            "feed": feeding.lags_s.items(),
            "snapshot": [each.took_s for each in watch.timed],
        }
        record.overhead_cpu_s = {
            "relays": sum(cpu_s_of(relay.pid) for relay in airwaves.relays),
            "feeders": sum(cpu_s_of(feeder.pid) for feeder in feeding.feeders),
            "supervisors": cpu_s_of(os.getpid()),
        }
        record.usage = await meter.usage()
        if isinstance(self._job.source, DataSet) or sum(record.acknowledged.values()) < WHOLE_PATHS_LIMIT:
            record.trajectories = await asyncio.gather(*(asker.sample(r, path="/v1/poses") for r in robots))
            save_samples(record.trajectories, folder.poses, folder)
        return record

    async def _probe(self, asker: Asker, record: MachineRecord) -> None:
        vehicles = len(vehicles_of(self._job.source))
        probes = Probes(asker, self._crew, self._machine.airwaves, self._feeding, self._roll, vehicles)
        self._progress.show("waiting for every robot to say that it has settled")
        settled = await probes.until_settled()
        record.planner_samples = await probes.planner_samples()
        self._progress.show("replaying old datagrams and restarting a robot")
        await probes.replay_and_restart(settled)
        await self._reach(Stage.REPEATED)
        self._progress.show("cutting the robots off, and reading their logs back")
        record.isolations, record.read_backs = await asyncio.gather(probes.isolations(), probes.read_backs())
        record.killed, record.dead, record.unwitnessed = probes.killed, probes.dead(), self._unwitnessed
        record.repeats, record.notes = probes.repeats, probes.notes
        if self._machine.end_s < (duration_s := self._job.source.duration_s):
            record.notes.append(
                f"the shift was finished at {self._machine.end_s:,.0f} of its {duration_s:,.0f} s"
            )
        record.failures = [*self._crew.failures(), *self._feeding.failures.values()]

    async def _reach(self, stage: Stage) -> None:
        self._roll.standing.stage = stage
        while self._roll.agreement.stage < stage and not self._control.dismissed:
            self._show_waiting()
            await asyncio.sleep(0.01)

    async def _hand_in(
        self, session: aiohttp.ClientSession, own: MachineRecord, quiet_s: float
    ) -> Gathered | None:
        while not self._control.dismissed:
            if self._roll.agreement.reporter == self._job.index:
                return await gather(session, self._machine, own, quiet_s)
            self._progress.show("handing in this machine's record")
            await asyncio.sleep(TICK_S)
        return None

    async def _show_start(self) -> None:
        total = len(self._crew.members)
        while self._roll.standing.stage == Stage.STARTING:
            ready = len(self._crew.in_state("running"))
            if any(member.pid for member in self._crew.members.values()):
                self._progress.show("starting robots", ready / total, f"{ready} of {total}")
            else:
                self._progress.show("loading the engine (the first run compiles it)")
            await asyncio.sleep(TICK_S)
        while True:
            self._show_waiting()
            await asyncio.sleep(TICK_S)

    def _show_replay(self) -> None:
        if self._roll.standing.quiet_s is not None and self._roll.agreement.behind:
            self._show_waiting()
            return
        duration_s, lag_s = self._machine.end_s, self._feeding.lag_s
        fed_t = min(max(self._clock.now_s - (0.0 if self._roll.is_steered else lag_s), 0.0), duration_s)
        detail = f"{fed_t:.0f} of {duration_s:.0f} s"
        speed, slow_t = self._clock.pace.speed_at(self._clock.now_s), self._roll.pace.slow_t
        if self._roll.is_steered:
            detail += f", at {speed:.3g} times real time"
            speed = self._keeper.recent_speed or speed
        if (left_s := Pace(speed, slow_t).real_span_s(self._clock.now_s, duration_s)) >= 60:
            detail += f"; about {left_s / 60:.0f} min left"
        if lag_s > BEHIND_S:
            detail += f"; the feed is {lag_s:.0f} s behind"
        if absent := self._crew.in_state("down", "paused"):
            detail += f"; {len(absent)} down or paused"
        self._progress.show("replaying", fed_t / duration_s if duration_s else None, detail)

    def _show_waiting(self) -> None:
        if behind := [index for index in self._roll.agreement.behind if index != self._job.index]:
            names = ", ".join(self._job.plan.hosts[index] for index in behind[:5])
            self._progress.show("waiting for other machines", None, names + (", ..." if behind[5:] else ""))
