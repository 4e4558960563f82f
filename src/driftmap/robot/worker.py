"""Runs the back on its own thread, and shares that thread's time between steps and queries."""

import asyncio
import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, NoReturn, TypeVar

from driftmap.exchange import DamagedArchiveError
from driftmap.robot.back import Back
from driftmap.robot.errors import Refusal
from driftmap.robot.front import Front
from driftmap.robot.handover import Inbox
from driftmap.robot.heap import trim_heap
from driftmap.robot.queries import Answer, JointQuery, PosesQuery, Query
from driftmap.robot.syncing import RESTARTING, DiskThreads, Loans
from driftmap.system.clock import Clock

MAX_WAITING_QUERIES = 1024  # Different ones; equal queries wait as one.
MAX_CACHED_BYTES = 2 * 2**20  # A map of 10,000 landmarks.
MAX_CACHED_ANSWERS = 16
LARGE_JOB_S = 0.015  # Of CPU.
TRIM_AFTER_S = 3.0  # With no large job, so that solves in quick succession reuse their memory.
TRIM_AT_LATEST_S = 15.0  # A robot that never rests must still give back the holes in its heap.
DISK_PATIENCE_S = 0.02  # A step that waits no longer for the disk is not held up by a query.
_LOOK_AGAIN_S = 0.02

T = TypeVar("T")


async def caught_up(front: Front, clock: Clock, of_whole_map: bool = False) -> None:
    """Every question about the belief waits here first, whoever asks it."""
    while not front.may_answer(clock.steady_s, of_whole_map):
        await asyncio.sleep(_LOOK_AGAIN_S)


class BackThread:
    """Runs one job at a time. It is a daemon, unlike an executor's, so a long solve can't delay an exit.

    It is no nicer than the event loop. On full cores its job would be stranded while all wait for it.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._jobs: SimpleQueue[tuple[Callable[[], Any], asyncio.Future[Any]]] = SimpleQueue()
        threading.Thread(target=self._work, name="back", daemon=True).start()

    def run(self, job: Callable[[], T]) -> "asyncio.Future[T]":
        done = self._loop.create_future()
        self._jobs.put((job, done))
        return done

    def _work(self) -> NoReturn:
        trim_s = latest_trim_s = math.inf
        while True:
            if (wait_s := trim_s - time.monotonic()) <= 0:
                trim_heap()
                wait_s = trim_s = latest_trim_s = math.inf
            try:
                job = self._jobs.get(timeout=None if wait_s == math.inf else wait_s)
            except Empty:
                continue
            before_s = time.thread_time()
            self._do(*job)
            del job  # It holds its inbox and its answer.
            if time.thread_time() - before_s > LARGE_JOB_S:
                latest_trim_s = min(latest_trim_s, time.monotonic() + TRIM_AT_LATEST_S)
                trim_s = min(time.monotonic() + TRIM_AFTER_S, latest_trim_s)

    def _do(self, job: Callable[[], T], done: "asyncio.Future[T]") -> None:
        try:
            finish = partial(done.set_result, job())
        except StopIteration as error:  # No future takes one, and its traceback would be lost.
            failure = RuntimeError("the engine raised StopIteration")
            failure.__cause__ = error
            finish = partial(done.set_exception, failure)
        except Exception as error:
            finish = partial(done.set_exception, error)
        with suppress(RuntimeError):  # The loop has closed.
            self._loop.call_soon_threadsafe(lambda: done.cancelled() or finish())


@dataclass
class _Waiting:
    reply: "asyncio.Future[Answer | Refusal]"
    size: int
    handovers: int = 0  # How many there had been when it was last asked.
    callers: int = 0


class Worker:
    """Steps go first, but after a slow one the waiting queries get as much time as it took.

    Likewise the oldest query goes first, and then the smallest ones get as much time as it took.
    """

    def __init__(self, front: Front, back: Back, thread: BackThread, clock: Clock) -> None:
        self._front, self._back, self._thread, self._clock = front, back, thread, clock
        self._loop = asyncio.get_running_loop()
        self.disk, self.loans = DiskThreads(), Loans()
        self._waiting: dict[Query, _Waiting] = {}
        self._handovers, self._is_saved = 0, True  # The second is of the last hand-over.
        self._handed_version = front.belief_version
        self._cache: dict[Query, Answer] = {}  # Answers as of `_handed_version`.
        self._nap: asyncio.Future[None] | None = None
        self._nap_until_s = math.inf
        self._queries_until_s = self._smallest_until_s = -math.inf
        self._failure: Exception | None = None
        self._stepped = asyncio.Event()
        self._watched: dict[asyncio.Future[None], Callable[[], bool]] = {}
        self.busy_s = {"step": 0.0, "query": 0.0}
        self.jobs = {"step": 0, "query": 0}

    async def ask(self, query: Query) -> Answer:
        """The answer from a belief that holds everything acknowledged so far.

        A query is dropped once all its callers are cancelled.
        """
        if self._failure is not None:
            raise Refusal(503, RESTARTING)
        if self._handed_version == self._front.belief_version and query in self._cache:
            return self._cache[query]
        if query not in self._waiting and len(self._waiting) >= MAX_WAITING_QUERIES:
            raise Refusal(429, f"{MAX_WAITING_QUERIES} different queries are waiting already")
        waiting = self._waiting.setdefault(query, _Waiting(self._loop.create_future(), self._size_of(query)))
        waiting.handovers = self._handovers
        waiting.callers += 1
        self._wake()
        try:
            reply = await asyncio.shield(waiting.reply)
        finally:
            waiting.callers -= 1
            if not waiting.callers and self._waiting.get(query) is waiting:
                del self._waiting[query]
        if isinstance(reply, Refusal):
            raise Refusal(reply.status, str(reply))
        return reply

    def _size_of(self, query: Query) -> int:
        """Ranks queries by their cost: the path that is worked through, or a covariance's pairs."""
        if isinstance(query, JointQuery):
            return math.comb(len(query.landmarks) + len(query.poses), 2)
        return (
            self._front.admitted.count_poses(query.first, query.last) if isinstance(query, PosesQuery) else 0
        )

    async def next_step(self) -> None:
        """Returns once a step has ended."""
        if self._failure is None:
            await self._stepped.wait()
        if self._failure is not None:
            raise Refusal(503, RESTARTING)

    async def until(self, holds: Callable[[], bool]) -> None:
        """Returns once that is true of the front. To test it at each nudge is cheaper than to wake a task."""
        while not holds():
            self._watched[has_held := self._loop.create_future()] = holds
            try:
                await has_held
            finally:
                del self._watched[has_held]

    async def until_or_failure(self, holds: Callable[[], bool]) -> None:
        """The same, but it refuses once this life has failed."""
        await self.until(lambda: self._failure is not None or holds())
        if self._failure is not None:
            raise Refusal(503, RESTARTING)

    def nudge(self) -> None:
        """Call it when the front may have news."""
        for has_held, holds in self._watched.items():
            if not has_held.done() and holds():
                has_held.set_result(None)
        if self._front.handover_s < self._nap_until_s:
            self._wake()

    def abort(self, failure: Exception) -> None:
        """Turns the waiting queries away, and makes `run` raise this once the back's thread is idle."""
        self._failure = failure
        while self._waiting:
            self._waiting.popitem()[1].reply.set_result(Refusal(503, RESTARTING))
        self._stepped.set()
        self.nudge()
        self._wake()

    def _wake(self) -> None:
        if self._nap is not None and not self._nap.done():
            self._nap.set_result(None)

    async def run(self, after_step: Callable[[], None]) -> NoReturn:
        """Ends only with an exception: the engine's, the exchange's or the one given to `abort`."""
        while self._failure is None:
            now_s = self._clock.steady_s
            if now_s >= self._front.handover_s and not (self._waiting and now_s < self._queries_until_s):
                await self._step(now_s)
                after_step()
                self._stepped.set()
                self._stepped.clear()
            elif self._waiting:
                await self._answer_one(now_s)
            else:
                await self._sleep(self._front.handover_s)
        raise self._failure

    async def _sleep(self, until_s: float) -> None:
        self._nap, self._nap_until_s = self._loop.create_future(), until_s
        timer = self._clock.call_at(until_s, self._wake) if until_s < math.inf else None
        await self._nap
        if timer is not None:
            timer.cancel()

    async def _step(self, now_s: float) -> None:
        inbox, self._is_saved = self._front.take_inbox(now_s), False
        self._note_handover()
        draft = await self._thread.run(partial(self._back.think, inbox, now_s))
        took_s = self._account("step", now_s)
        is_written = not draft.writes or await self._on_disk(partial(self._back.write, draft))
        outcome = self._back.conclude(draft, is_written)
        if self._failure is None and self._front.must_prepare(outcome):
            async with self.loans.alone():
                sync = await self.disk.run(partial(self._front.prepare, outcome))
            if sync:
                await self._on_disk(sync)
        await self.loans.returned()
        if self._failure is None:
            self._front.apply(outcome, took_s)
        self._queries_until_s = now_s + 2 * took_s

    async def _on_disk(self, job: Callable[[], T]) -> T:
        """It answers queries meanwhile."""
        done, patient_s = self.disk.run(job), self._clock.steady_s + DISK_PATIENCE_S
        done.add_done_callback(lambda _: self._wake())
        while not done.done():
            if (now_s := self._clock.steady_s) >= patient_s and self._waiting:
                await self._answer_one(now_s)
            else:
                await self._sleep(patient_s if self._waiting else math.inf)
        return done.result()

    async def _answer_one(self, now_s: float) -> None:
        query = min(self._waiting, key=lambda each: self._waiting[each].size)
        oldest = next(iter(self._waiting))
        in_turn = query is oldest or now_s >= self._smallest_until_s
        query = oldest if in_turn else query
        waiting, inbox = self._waiting.pop(query), None
        # One hand-over serves every query that was asked before it, so a flood shares its solves.
        if (is_behind := waiting.handovers == self._handovers) or not self._is_saved:
            try:
                inbox, now_s = await self._saved_events(is_behind), self._clock.steady_s
            except DamagedArchiveError:
                waiting.reply.set_result(Refusal(503, RESTARTING))
                raise
        answer = self._cache.get(query)
        try:
            if answer is None:
                answer = await self._thread.run(partial(self._back.answer, query, inbox))
        except Refusal as refusal:
            waiting.reply.set_result(refusal)
        else:
            self._keep(query, answer)
            waiting.reply.set_result(answer)
        took_s = self._account("query", now_s)
        if in_turn:
            self._smallest_until_s = now_s + 2 * took_s

    async def _saved_events(self, takes_new: bool) -> Inbox | None:
        """Saves all that the back has been given, so that a kill can't undo an answer."""
        inbox = None
        async with self.loans.alone():
            if self._front.exchange.has_changed:
                await self.disk.run(self._front.exchange.save)
            self._is_saved = True
            if takes_new:
                inbox = self._front.take_events()
                self._note_handover()
        return inbox

    def _note_handover(self) -> None:
        self._handovers += 1
        self.nudge()
        if self._handed_version != self._front.belief_version:
            self._handed_version = self._front.belief_version
            self._cache.clear()

    def _keep(self, query: Query, answer: Answer) -> None:
        self._front.provenance = answer.provenance
        cache = self._cache
        cache[query] = answer
        while len(cache) > MAX_CACHED_ANSWERS or sum(len(a.body) for a in cache.values()) > MAX_CACHED_BYTES:
            del cache[next(iter(cache))]

    def _account(self, kind: str, start_s: float) -> float:
        took_s = self._clock.steady_s - start_s
        self.busy_s[kind] += took_s
        self.jobs[kind] += 1
        return took_s
