"""Fills the `logbook` as the shift goes on, and carries on from what it holds."""

import asyncio
import time
from collections import Counter

import msgspec

from driftmap.fleet.auditing.watch import Watch
from driftmap.fleet.local.logbook import Entry
from driftmap.fleet.local.machine import Machine
from driftmap.fleet.local.minutes import Minutes
from driftmap.fleet.local.usage import Meter

PERIOD_S = 5.0
_LOOK_S, _RECENT_S = 0.25, 60.0


class Keeper:
    def __init__(self, machine: Machine, watch: Watch, meter: Meter, minutes: Minutes) -> None:
        self._machine, self._watch, self._meter, self._minutes = machine, watch, meter, minutes
        logbook, airwaves, total = machine.logbook, machine.airwaves, 0
        for entry in logbook.earlier:
            for robot in entry.acknowledgements.keys() & machine.feeding.acknowledgements.keys():
                machine.feeding.acknowledgements[robot].frombytes(entry.acknowledgements[robot])
            machine.cuts += entry.cuts
            watch.timed += [
                x for x in entry.timed if machine.job.folder.sample(x.robot, x.number or 0).exists()
            ]
            total += sum(count for *_, count in entry.sent_bytes)
            airwaves.byte_counts.add((entry.at_s, total))
        watch.refusals += logbook.last.refusals
        meter.recall(logbook.last.usage)
        self._sent = airwaves.earlier_bytes = logbook.sent_bytes()
        self.fast_s = [sum(entry.fast_s[part] for entry in logbook.earlier) for part in (0, 1)]
        self._noted_fast_s, self.recent_speed = self.fast_s, 0.0
        self._rows = {robot: len(rows) for robot, rows in machine.feeding.acknowledgements.items()}
        self._timed, self._cuts, self._count = len(watch.timed), len(machine.cuts), len(minutes.own)
        self._turn = asyncio.Lock()
        logbook.earlier.clear()

    async def follow(self) -> None:
        """Once the input is over there is no more to note, but the minutes of a fleet that stays up."""
        clock, roll, due_s, is_over = self._machine.clock, self._machine.roll, 0.0, False
        while True:
            was_s, was_t = time.monotonic(), clock.now_s
            await asyncio.sleep(PERIOD_S if is_over else _LOOK_S)
            if 0 < was_t < clock.now_s < roll.pace.slow_t:
                self.fast_s = [
                    self.fast_s[0] + clock.now_s - was_t,
                    self.fast_s[1] + time.monotonic() - was_s,
                ]
                speed, weight = (
                    (clock.now_s - was_t) / (time.monotonic() - was_s),
                    _LOOK_S / min(self.fast_s[1], _RECENT_S),
                )
                self.recent_speed += (
                    (speed - self.recent_speed) * min(weight, 1.0) if self.recent_speed else speed
                )
            if time.monotonic() >= due_s and (not is_over or len(self._minutes.own) > self._count):
                due_s, is_over = time.monotonic() + PERIOD_S, roll.standing.quiet_s is not None
                await self.note()

    async def note(self) -> None:
        async with self._turn:
            entry = self._entry(await self._machine.airwaves.sent_bytes())
            await asyncio.shield(asyncio.to_thread(self._machine.logbook.add, entry))

    def _entry(self, sent: Counter[tuple[int, int]]) -> Entry:
        """Answers in the settling are left out, since no settling is timed across a stop."""
        machine, feeding, timed = self._machine, self._machine.feeding, self._watch.timed
        members = machine.crew.members
        owed = {robot: feeding.owed(robot, members[robot].wiped_s) for robot in feeding.acknowledgements}
        entry = Entry(
            at_s=machine.clock.now_s,
            noted_at=time.time(),
            owed={robot: seq for robot, seq in owed.items() if seq is not None},
            harm=msgspec.structs.replace(harm := machine.roll.standing.harm, crashes=[*harm.crashes]),
            refusals=self._watch.refusals[:1],
            usage=self._meter.so_far(),
            acknowledgements={
                r: rows[self._rows[r] :].tobytes() for r, rows in feeding.acknowledgements.items()
            },
            sent_bytes=[(*pair, count) for pair, count in (sent - self._sent).items()],
            timed=[sample for sample in timed[self._timed :] if sample.answered_s < machine.end_s],
            cuts=machine.cuts[self._cuts :],
            minutes=self._minutes.own[self._count :],
            fast_s=(self.fast_s[0] - self._noted_fast_s[0], self.fast_s[1] - self._noted_fast_s[1]),
        )
        self._rows = {robot: len(rows) for robot, rows in feeding.acknowledgements.items()}
        self._timed, self._cuts, self._count = len(timed), len(machine.cuts), len(self._minutes.own)
        self._sent, self._noted_fast_s = sent, self.fast_s
        return entry
