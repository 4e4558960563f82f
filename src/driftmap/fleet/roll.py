"""How the machines of a fleet agree when to start, when the settling began, and who writes the report.

Every machine posts its `Standing` to the first three machines (the seats), and follows the `Agreement` of the
first that answers. A seat holds nothing but the latest standings, so any machine may be lost or come back.
Under `--speed max` that seat also steers the clock. It announces each change ahead of its time, so that all
turn at the same moment of the shift. Only the experiment is coordinated in this way: the robots know
nothing of it.
"""

import asyncio
import math
import time
from collections import Counter
from dataclasses import replace
from enum import IntEnum

import aiohttp
import msgspec

from driftmap.fleet.calls import CALL_ERRORS, RELEASE, RELEASE_HEADER
from driftmap.fleet.errors import FleetError
from driftmap.fleet.governor import BEAT_S, FIRST_SPEED, Governor, Strain, strain_of
from driftmap.fleet.plan import Layout
from driftmap.fleet.roster import Roster
from driftmap.model.errors import InputError
from driftmap.system.clock import Clock, Pace, Setting

SEATS = 3
LATE_S = 1.0  # A machine that joins later than this has missed part of the shift.
SILENCE_S = 3.5  # A machine that is this late may have failed, so the settling can't be called over.
CALM_PERIOD_S, CALM_MARGIN_S = 1.0, 5.0  # The roll call slows down, this far from both ends of the shift.
LEASE_S = 10.0  # A speed that no seat has renewed for so many real seconds falls to real time.
OTHER_RELEASE = "runs another release of driftmap. Stop the whole fleet, and start every machine on the same"
_CALL_TIMEOUT = aiohttp.ClientTimeout(total=2.0)


def period_s(machines: int) -> float:
    """How often each machine reports, so that a seat takes at most 500 calls a second."""
    return 0.02 if machines == 1 else max(0.25, machines / 500)


class Stage(IntEnum):
    STARTING = 0
    READY = 1  # Its robots answer. It stays here through the replay and the settling.
    ANSWERED = 2  # The final answers are saved.
    REPEATED = 3  # The replay and the restart are over, so that robots may be cut off.
    RECORDED = 4  # The probes are over, and its record can be fetched.


class Harm(msgspec.Struct, frozen=True):
    """What has gone wrong on a machine, which its own return must not erase."""

    lost: dict[int, int] = {}  # How many acknowledged measurements, by robot.
    crashes: list[str] = []
    unwitnessed: bool = False  # It came back without its `Receipts`, so a loss may have gone unseen.

    def joined(self, other: "Harm") -> "Harm":
        """Of two witnesses of one machine."""
        lost = Counter(self.lost) | Counter(other.lost)
        crashes = list(dict.fromkeys([*self.crashes, *other.crashes]))
        return Harm(dict(lost), crashes, self.unwitnessed or other.unwitnessed)


class Standing(msgspec.Struct):
    """Where one machine is."""

    index: int
    options: str  # A fingerprint of the plan and the input.
    stage: Stage = Stage.STARTING
    now_s: float | None = None  # Its clock's `elapsed_s`; None until it has joined the shift.
    quiet_s: float | None = None  # Its last measurement, link event or fault; None while more is to come.
    acknowledged: dict[int, int] = {}
    settled: bool = False  # After the final answers: all its robots say that they have settled.
    late: bool = False  # It joined a shift that was under way.
    harm: Harm = Harm()
    ended_without: list[int] = []  # The machines that were lost when its settling time ran out.
    name: str = ""  # As in its `Roster`, like the next three.
    claim: str = ""
    seats_name: str = ""
    names_known: int = 0
    clock: Setting = Setting()
    resumes_s: float | None = None  # Where its shift stands until it joins, if it was part of it before.
    strain: Strain = Strain()  # Under `--speed max`: see `pacing`.
    finish_s: float | None = None  # Where `driftmap finish` has ended the shift.


class Agreement(msgspec.Struct):
    """Where the machines that are not lost are."""

    reporter: int
    stage: Stage = Stage.STARTING  # The lowest.
    now_s: float | None = None
    quiet_s: float | None = None
    measurements: int | None = None  # Acknowledged in the whole fleet; known when `quiet_s` is.
    settled: bool = False  # On every machine.
    behind: list[int] = []  # The machines that are silent, or at a lower stage than the one that asked.
    lost: dict[int, float] = {}  # When each was last heard.
    promised: dict[int, int] = {}  # For a machine that is joining: what its robots acknowledged before.
    harm: Harm = Harm()  # For such a machine too.
    latecomers: list[int] = []
    names: dict[int, str] = {}  # The seat's roster, if the machine that asked lacks some of it.
    in_shift: bool = False  # The seat's own machine is, so it has heard what the others have.
    clock: Setting = Setting()
    resumes_s: float | None = None  # The latest, like the next.
    strain: float = 0.0
    finish_s: float | None = None  # The earliest.


class TurnedAway(FleetError):
    """The machine that asked is not of this fleet, and must give way unless it is in a shift of its own."""

    status = 409


class Seat:
    """Turns standings into an agreement. `at_s` is any steady clock."""

    def __init__(self, machines: int, patience_s: float, at_s: float) -> None:
        self.promised: dict[int, dict[int, int]] = {}
        self.harm: dict[int, Harm] = {}
        self.left_out: set[int] = set()  # The final answers were taken without these.
        self._machines, self._patience_s = machines, patience_s
        self._heard: dict[int, tuple[float, Standing]] = {}
        self._newcomer_s = at_s  # Machines never heard are waited for as long as others keep arriving.
        self._origin_s: float | None = None  # With `_clock`, as the last machine to be heard keeps time.
        self._clock, self._reached_s = Setting(), dict[int, float]()

    def hear(self, standing: Standing, at_s: float) -> Agreement:
        self.left_out.update(standing.ended_without)
        if standing.index not in self._heard:
            self._newcomer_s = at_s
        self._heard[standing.index] = at_s, standing
        if standing.now_s is not None:
            self.promised[standing.index], self.harm[standing.index] = standing.acknowledged, standing.harm
            self._origin_s, self._clock = at_s - standing.now_s, standing.clock
            self._reached_s[standing.index] = standing.clock.pace.shift_t(standing.now_s)
        agreement = self._agree(standing.stage, at_s)
        if standing.now_s is None:
            agreement.promised = self.promised.get(standing.index, {})
            agreement.harm = self.harm.get(standing.index, Harm())
        return agreement

    def _agree(self, asked_at: Stage, at_s: float) -> Agreement:
        lost, present, behind, quiets_s, strains = {}, {}, [], [], []
        standings = [standing for _, standing in self._heard.values()]
        for index in range(self._machines):
            heard_s, standing = self._heard.get(index) or (self._newcomer_s, None)
            if at_s - heard_s > self._patience_s or index in self.left_out:
                lost[index] = self._reached_s.get(index, 0.0)
                continue
            present[index] = standing.stage if standing else Stage.STARTING
            silent = at_s - heard_s > SILENCE_S + 2 * period_s(self._machines)
            quiets_s.append(None if silent or not standing else standing.quiet_s)
            if standing and not silent:
                strains.append(standing.strain)
            if silent or present[index] < asked_at:
                behind.append(index)
        known_s = [quiet_s for quiet_s in quiets_s if quiet_s is not None]
        quiet = len(known_s) == len(quiets_s)
        return Agreement(
            reporter=min(present),
            stage=min(present.values()),
            now_s=None if self._origin_s is None else at_s - self._origin_s,
            quiet_s=max([*known_s, *lost.values()]) if quiet else None,
            measurements=sum(sum(own.values()) + len(own) for own in self.promised.values())
            if quiet
            else None,
            settled=all(index in self._heard and self._heard[index][1].settled for index in present),
            behind=behind,
            lost=lost,
            latecomers=[index for index, (_, standing) in self._heard.items() if standing.late],
            clock=self._clock,
            resumes_s=max((each.resumes_s for each in standings if each.resumes_s is not None), default=None),
            strain=strain_of(strains),
            finish_s=min((each.finish_s for each in standings if each.finish_s is not None), default=None),
        )


class Roll:
    """One machine's side of the roll call. `pace` is the plan's, and has an infinite speed for `max`."""

    def __init__(
        self, layout: Layout, index: int, fingerprint: str, patience_s: float, clock: Clock, pace: Pace
    ) -> None:
        self.alone = len(layout.hosts) == 1
        self.has_returned = False  # A seat remembers it from earlier in the shift.
        self.standing = Standing(index, fingerprint)
        self.roster = Roster(index)
        self.agreement = Agreement(reporter=-1)
        self.seat = Seat(len(layout.hosts), patience_s, time.monotonic())
        self.pace = pace
        self._layout, self._patience_s, self._clock = layout, patience_s, clock
        self._period_s = period_s(len(layout.hosts))
        self._answered_s = self._agreed_s = time.monotonic()
        self._opinions: dict[int, tuple[float, Agreement]] = {}  # By seat, with when it came.
        self._has_company = False  # Until then it takes no name: the others may know it by an older one.
        self._followed = index
        self._unasked = set(range(len(layout.hosts))[:SEATS])

    @property
    def is_steered(self) -> bool:
        return self.pace.speed == math.inf and self._clock.now_s < self.pace.slow_t

    def soon_s(self, notice_s: float) -> float:
        """The time of the shift in so many real seconds."""
        return max(self._clock.pace.shift_t(self._clock.elapsed_s + notice_s), self._clock.now_s)

    def order_finish(self) -> None:
        """Far enough ahead for the order to reach a seat, and then every machine and its feeders."""
        if self.standing.finish_s is None and self.agreement.finish_s is None:
            self.standing.finish_s = max(self.soon_s(CALM_PERIOD_S * (1 if self.alone else 5)), 0.0)

    def slow_at(self, t: float) -> None:
        """The clock keeps real time from then on."""
        self.pace = replace(self.pace, slow_t=min(self.pace.slow_t, t))
        if self._clock.pace.slow_t > t:
            self._clock.steer(replace(self._clock.pace, slow_t=t))

    async def call(self, session: aiohttp.ClientSession, end_s: float) -> None:
        """Keep `agreement` up to date. Until the shift ends at `end_s`, there is little to agree on."""
        seats = range(len(self._layout.hosts))[:SEATS]
        await asyncio.gather(self._steer(), *(self._attend(seat, session, end_s) for seat in seats))

    async def _steer(self) -> None:
        clock, governor = self._clock, Governor()
        while self.standing.now_s is None or self.is_steered:
            await asyncio.sleep(BEAT_S)
            leads = self._followed == self.standing.index and self.standing.now_s is not None
            if leads and self.is_steered and clock.now_s > max(clock.pace.turn_t, clock.setting.floor_t):
                speed, turn_t = clock.pace.speed_at(clock.now_s), self.soon_s(3 * self._period_s)
                clock.steer(self._leased(governor.next_speed(speed, self.agreement.strain), turn_t, speed))

    def _leased(self, speed: float, turn_t: float, earlier_speed: float) -> Pace:
        lease_s = math.inf if self.alone or speed < 1 else LEASE_S * speed
        return Pace(speed, min(turn_t + lease_s, self.pace.slow_t), turn_t, earlier_speed)

    def _follow_clock(self, agreement: Agreement, asked_s: float) -> None:
        """The seat read its clock between the question and the answer. Only a larger error is mended."""
        if agreement.now_s is None or not (agreement.in_shift and self.is_steered):
            return
        clock, least_s, most_s = self._clock, agreement.now_s, agreement.now_s + time.monotonic() - asked_s
        pace = replace(agreement.clock.pace, slow_t=min(agreement.clock.pace.slow_t, self.pace.slow_t))
        own_s = pace.elapsed_s(clock.pace.shift_t(clock.elapsed_s))
        if pace != clock.pace or not least_s <= own_s <= most_s:
            clock.set(replace(clock.setting, pace=pace), min(max(own_s, least_s), most_s))

    def _start_clock(self, resumes_s: float | None) -> None:
        clock, lead_s = (
            self._clock,
            0.0 if self.alone else 1.0 + 3 * self._period_s,
        )  # For all to hear in time.
        t = max(resumes_s or 0.0, clock.now_s if clock.has_started else 0.0)
        pace = self._leased(FIRST_SPEED, t, FIRST_SPEED) if self.pace.speed == math.inf else self.pace
        epoch_s = clock.epoch_for(self.pace, self.pace.elapsed_s(t) - lead_s)
        floor_t = -lead_s if resumes_s is None else t
        clock.set(
            Setting(pace, floor_t, clock.setting.epoch_s if clock.has_started else epoch_s),
            pace.elapsed_s(t) - lead_s,
        )

    async def join(self, acknowledged: dict[int, int]) -> Harm:
        """Wait for the others and set the clock. Returns what went wrong on this machine before.

        `acknowledged` is raised to what its robots had acknowledged then, and is reported from here on.
        """
        self.standing.stage = Stage.READY
        while self._unasked:
            await asyncio.sleep(0.01)
        while (agreement := self.agreement).now_s is None:
            if agreement.stage >= Stage.READY and agreement.reporter == self.standing.index:
                self._start_clock(agreement.resumes_s)
                break
            await asyncio.sleep(0.01)
        else:
            self._clock.set(agreement.clock, agreement.now_s + time.monotonic() - self._agreed_s)
        if self.alone or self._has_company:
            self.roster.take_name()
        # A seat that was away itself remembers less than the others.
        opinions = [opinion for _, opinion in self._opinions.values()]
        self.has_returned = any(opinion.promised for opinion in opinions)
        for robot, seq in (each for opinion in opinions for each in opinion.promised.items()):
            acknowledged[robot] = max(acknowledged.get(robot, -1), seq)
        self.standing.acknowledged, self.standing.harm = acknowledged, agreement.harm
        self.standing.now_s, self.standing.clock = self._clock.elapsed_s, self._clock.setting
        self.standing.late = self.standing.now_s > LATE_S or self.standing.resumes_s is not None
        return agreement.harm

    def answer(self, standing: Standing) -> Agreement:
        """As a seat, to another machine. Raises `InputError` or `FleetError` for one that is not heard."""
        own, roster = self.standing, self.roster
        if standing.options != own.options:
            cause = "every machine must be given the same input and options, --index and --out apart"
            raise InputError(cause) if own.now_s is None else TurnedAway(f"{cause}; its fleet is running")
        if standing.index == own.index or standing.index not in range(len(self._layout.hosts)):
            raise InputError(f"--index {standing.index} is taken or out of range")
        if standing.seats_name and not roster.has_name:
            raise FleetError("this machine has yet to learn whose place it has")
        if standing.seats_name not in ("", roster.own) or not roster.has_place_for(
            standing.index, standing.name
        ):
            raise TurnedAway(
                "it belongs to another fleet. Stop that one on every machine or, to join it, give the --out "
                "that this machine had in it"
            )
        # Its news would change beliefs that the probes compare.
        if standing.index in self.seat.left_out:
            raise TurnedAway("the run has ended without it")
        if own.index in standing.ended_without:
            raise FleetError("its run has ended without this machine")
        self._note_company()
        return self._hear(standing)

    def _note_company(self) -> None:
        self._has_company = True
        if self.standing.now_s is not None:
            self.roster.take_name()

    def _hear(self, standing: Standing) -> Agreement:
        if standing.now_s is not None and standing.name != standing.claim:
            self.roster.learn({standing.index: standing.name})
            self.roster.claims[standing.index] = standing.claim
        agreement = self.seat.hear(standing, time.monotonic())
        if self.standing.now_s is not None:
            agreement.in_shift, agreement.now_s, agreement.clock = (
                True,
                self._clock.elapsed_s,
                self._clock.setting,
            )
        if standing.names_known != len(self.roster.names) or not standing.seats_name:
            agreement.names = self.roster.names
        return agreement

    async def _attend(self, seat: int, session: aiohttp.ClientSession, end_s: float) -> None:
        while True:
            clock, own, asked_s = self._clock, self.standing, time.monotonic()
            if own.now_s is not None:
                own.now_s, own.clock = clock.elapsed_s, clock.setting
            elif clock.has_started:
                own.resumes_s = clock.now_s
            if agreement := await self._ask(seat, session):
                self._answered_s = time.monotonic()
                self._opinions[seat] = self._answered_s, agreement
                self.roster.learn(agreement.names)
                if seat != self.standing.index:
                    self._note_company()
            else:
                self._opinions.pop(seat, None)
            if self._opinions:
                self._followed = min(self._opinions, key=lambda x: (not self._opinions[x][1].in_shift, x))
                self._agreed_s, self.agreement = self._opinions[self._followed]
                if agreement and own.now_s is not None and self._followed == seat != own.index:
                    self._follow_clock(agreement, asked_s)
            else:
                self.agreement = self._without_seats()
            self._unasked.discard(seat)
            calm = (
                own.now_s is not None
                and own.finish_s is None
                and CALM_MARGIN_S < clock.elapsed_s < clock.pace.elapsed_s(end_s) - CALM_MARGIN_S
            )
            calm_s = min(BEAT_S / 4 if self.is_steered else CALM_PERIOD_S, self._patience_s / 10)
            await asyncio.sleep(max(self._period_s, calm_s if calm else 0))

    async def _ask(self, seat: int, session: aiohttp.ClientSession) -> Agreement | None:
        own, names = self.standing, self.roster.names
        own.name, own.seats_name, own.names_known = self.roster.own, names.get(seat, ""), len(names)
        own.claim = self.roster.claim
        if seat == own.index:
            return self._hear(own)
        url, body = f"{self._layout.control_url(seat)}/v1/roll", msgspec.json.encode(own)
        headers = {RELEASE_HEADER: RELEASE}
        try:
            async with session.post(url, data=body, headers=headers, timeout=_CALL_TIMEOUT) as response:
                if response.status < 500 and response.headers.get(RELEASE_HEADER) != RELEASE:
                    if own.now_s is None:
                        raise FleetError(f"machine {seat} {OTHER_RELEASE}")
                    return None
                if response.status == 200:
                    return msgspec.json.decode(await response.read(), type=Agreement)
                # Of two machines that disagree, one that is not yet in the shift gives way, or the later.
                yields = response.status == TurnedAway.status or (response.status < 500 and seat < own.index)
                if yields and own.now_s is None:
                    raise FleetError(f"machine {seat} turned this one away: {await response.text()}")
        except (*CALL_ERRORS, msgspec.DecodeError):
            pass
        return None

    def _without_seats(self) -> Agreement:
        own, silence_s = self.standing, time.monotonic() - self._answered_s
        if silence_s <= self._patience_s:
            return Agreement(reporter=-1, behind=list(range(SEATS)))
        if own.now_s is None:
            hosts = ", ".join(self._layout.hosts[:SEATS])
            raise FleetError(f"none of {hosts} has answered in {self._patience_s:.0f} s; see --patience")
        lost_s = self._clock.pace.shift_t(self._clock.elapsed_s - silence_s)
        lost = {index: lost_s for index in range(len(self._layout.hosts)) if index != own.index}
        return Agreement(own.index, own.stage, own.now_s, own.quiet_s, settled=own.settled, lost=lost)
