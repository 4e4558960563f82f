"""A real robot: an event loop for HTTP, the log and UDP, and one more thread for the engine."""

import asyncio
import logging
import secrets
import signal
import socket
import sys
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from driftmap.engines.base import EngineFactory
from driftmap.engines.registry import engine_named
from driftmap.exchange import DamagedArchiveError
from driftmap.model.drawing import Guide
from driftmap.model.errors import InputError
from driftmap.robot.admission import MAX_ID
from driftmap.robot.api.calls import Calls
from driftmap.robot.api.guard import Guard
from driftmap.robot.api.server import Gate
from driftmap.robot.back import Back
from driftmap.robot.boot import boot
from driftmap.robot.directory import Directory, for_socket, looked_up
from driftmap.robot.errors import Refusal
from driftmap.robot.failures import Failures
from driftmap.robot.heap import tune_memory
from driftmap.robot.settings import Listening, Settings
from driftmap.robot.sqlite_disk import SqliteDisk
from driftmap.robot.turns import TurnTakingSelector
from driftmap.robot.worker import BackThread, Worker
from driftmap.system.clock import Clock

UDP_BUFFER_BYTES = 2**20
# A robot whose engine has failed starts again from its disk after this long. The wait doubles each time.
FIRST_REVIVAL_S, LAST_REVIVAL_S = 5.0, 600.0


def reserve_port(host: str = "127.0.0.1") -> socket.socket:
    """Holds a free TCP port for a robot, over all its restarts. It doesn't listen, so the robot can."""
    return _bound(socket.SOCK_STREAM, host, 0)


def serve(
    settings: Settings,
    on_ready: Callable[[Listening], None] | None = None,
    clock: Clock | None = None,
    guide: Guide | None = None,
) -> None:
    """Runs a robot in this process's main thread, until SIGTERM or SIGINT.

    Raises `InputError` for bad settings or a damaged log. A failure of the exchange is raised too. One of
    the engine's is contained: see `failures`.
    """
    if not 0 <= settings.robot <= MAX_ID:
        raise InputError(f"a robot's id is a whole number from 0, not {settings.robot}")
    if settings.relay is not None and settings.peers:
        raise InputError("a robot talks either to a relay or to its peers, not to both")
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("driftmap").setLevel(logging.INFO)
    tune_memory()
    process = _Process(settings, on_ready, clock or Clock(), guide)
    selector = TurnTakingSelector(process.can_wait)
    with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selector)) as runner:
        runner.run(process.run())


class _Revival(Exception):
    """Ends a life that has lost its engine."""


class _Process:
    def __init__(
        self,
        settings: Settings,
        on_ready: Callable[[Listening], None] | None,
        clock: Clock,
        guide: Guide | None,
    ) -> None:
        self._settings, self._on_ready, self._clock, self._guide = settings, on_ready, clock, guide
        self._failures, self._revival_s = Failures(contains=True), FIRST_REVIVAL_S
        self._gate = Gate(Guard(settings.host, settings.fleet_key), self._stop, settings.owed)
        self._stopping = asyncio.Event()
        self._failure: BaseException | None = None

    def can_wait(self) -> bool:
        """Whether the robot is in a crowd, and expects no post that it would have to acknowledge."""
        calls = self._gate.calls
        return self._settings.crowded and calls is not None and not calls.is_pressed

    def _stop(self, failure: BaseException | None = None) -> None:
        self._failure = self._failure or failure
        self._gate.calls = None
        self._stopping.set()

    def _on_loop_error(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        """The exchange runs in callbacks, whose exceptions would otherwise only be logged."""
        if "handle" in context and not isinstance(context.get("exception"), OSError):
            self._stop(context.get("exception"))
        else:
            loop.default_exception_handler(context)

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(self._on_loop_error)
        for number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(number, self._stop)
        with ExitStack() as opened:
            http = opened.enter_context(
                _bound(socket.SOCK_STREAM, self._settings.host, self._settings.http_port)
            )
            try:
                http.listen(1024)
            except OSError as error:
                raise InputError(f"cannot listen on port {self._settings.http_port}: {error}") from None
            async with self._gate.serving(http):
                living = asyncio.create_task(self._live(http.getsockname()[1], opened))
                living.add_done_callback(
                    lambda done: self._stop(None if done.cancelled() else done.exception())
                )
                await self._stopping.wait()
                living.cancel()
        if self._failure is not None:
            raise self._failure

    async def _live(self, http_port: int, opened: ExitStack) -> NoReturn:
        settings, thread = self._settings, BackThread()
        udp = opened.enter_context(_bound(socket.SOCK_DGRAM, settings.host, settings.udp_port))
        udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, UDP_BUFFER_BYTES)
        peers = None
        if settings.relay is None:
            peers = Directory(settings.peers, udp)
            opened.callback(asyncio.create_task(peers.follow()).cancel)
        else:
            udp.connect(for_socket(looked_up(settings.relay, udp.family)))
        factory = await thread.run(partial(engine_named, settings.engine))
        of_life = opened.enter_context(ExitStack())
        listening = Listening(url_of(settings.host, http_port), http_port, udp.getsockname()[1])
        while True:  # An archive is only a cache, so damage to it ends a life but not the process.
            with suppress(DamagedArchiveError, _Revival):
                await self._live_once(thread, factory, udp, peers, listening, of_life)
            self._gate.calls = None
            of_life.close()

    async def _live_once(
        self,
        thread: BackThread,
        factory: EngineFactory,
        udp: socket.socket,
        peers: Directory | None,
        listening: Listening,
        opened: ExitStack,
    ) -> NoReturn:
        robot, life, key = self._settings.robot, secrets.randbits(32), self._settings.fleet_key.encode()
        disk = await thread.run(partial(SqliteDisk, Path(self._settings.folder), robot))
        manner = self._settings.shared_channel, self._settings.is_relay, self._failures
        try:
            front, back = await thread.run(
                lambda: boot(robot, life, disk, factory, key, self._clock.steady_s, *manner)
            )
        except DamagedArchiveError:
            disk.close()
            raise
        # Not sooner: a robot that is stopped while it boots must not close the disk under its other thread.
        opened.callback(disk.close)

        worker = Worker(front, back, thread, self._clock)
        opened.callback(worker.disk.close)
        calls = self._gate.calls = Calls(
            front, worker, udp, peers, self._clock, self._settings.datum, self._guide
        )
        opened.enter_context(closing(calls.radio))
        calls.radio.pump()
        if on_ready := self._on_ready:
            self._on_ready = None
            on_ready(listening)
        opened.callback(asyncio.create_task(self._revive(worker, back)).cancel)
        try:
            await worker.run(after_step=calls.radio.pump)
        except DamagedArchiveError as error:
            worker.abort(error)
            raise

    async def _revive(self, worker: Worker, back: Back) -> None:
        """The failure may not come back, as when it took a certain order of events."""
        with suppress(Refusal):  # The life has ended for another reason.
            while back.has_engine:
                await worker.next_step()
            await asyncio.sleep(self._revival_s)
            self._revival_s = min(2 * self._revival_s, LAST_REVIVAL_S)
            worker.abort(_Revival())


def _bound(kind: socket.SocketKind, host: str, port: int) -> socket.socket:
    bound = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, kind)
    if kind == socket.SOCK_STREAM:
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if sys.platform != "linux":  # Elsewhere this is what lets a robot bind the port reserved for it.
            bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    try:
        bound.bind(for_socket((host, port)))
    except (OSError, OverflowError) as error:
        bound.close()
        raise InputError(f"cannot listen on {host} port {port}: {error}") from None
    bound.setblocking(False)
    return bound


def url_of(host: str, port: int) -> str:
    name = socket.gethostname() if host in ("", "0.0.0.0", "::") else host
    return f"http://[{name}]:{port}" if ":" in name else f"http://{name}:{port}"
