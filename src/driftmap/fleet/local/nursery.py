"""The process that robots are forked from.

It imports everything, runs the engine's kernels once and freezes its heap, so that robots share those pages
and start in milliseconds. It is forked before the input is opened: no robot's memory ever holds the truth.
"""

import contextlib
import gc
import os
import select
import signal
import socket
import sys
import time

import msgspec

from driftmap.model.errors import InputError
from driftmap.robot.settings import Settings
from driftmap.system.children import fork, fork_with_socket
from driftmap.system.clock import Clock

REFUSED_CODE = 2  # A robot exits with this when its disk or its port is unusable, which is no crash.
GRACE_S = 3.0  # For robots to close their files at the end. Their logs are safe without it.


class Spawn(msgspec.Struct):
    """The one request: start a robot, with its output appended to `log`."""

    settings: Settings
    log: str
    niceness: int


class News(msgspec.Struct, tag=True):
    """Something that happened to a robot's process."""

    robot: int
    pid: int


class Started(News):
    """Forked; it does not answer yet."""


class Ready(News):
    """It has read its disk, and answers."""


class Paused(News):
    """Stopped or continued, by anyone's signal."""

    paused: bool


class Exited(News):
    """Gone. A negative `code` is the signal that ended it."""

    code: int
    cpu_s: float


AnyNews = Started | Ready | Paused | Exited


class Nursery:
    """The parent's handle. Requests and news are lines of JSON on `socket`."""

    def __init__(self, engine: str) -> None:
        self.clock = Clock()  # The robots inherit it.
        self.pid, self.socket = fork_with_socket(
            lambda parent: _Brood(parent, self.clock).serve(engine), signal.SIGTERM
        )
        self._closed = False

    def close(self) -> None:
        """End every robot, paused ones too, and wait until they are gone."""
        if not self._closed:
            self._closed = True
            os.kill(self.pid, signal.SIGTERM)
            os.waitpid(self.pid, 0)
            self.socket.close()


class _Brood:
    def __init__(self, parent: socket.socket, clock: Clock) -> None:
        self._parent, self._clock = parent, clock
        self._robots: dict[int, int] = {}  # By pid.
        self._stopping = False
        self._alarm, self._bell = socket.socketpair()

    def serve(self, engine: str) -> None:
        _warm_up(engine)
        self._bell.setblocking(False)
        signal.set_wakeup_fd(self._bell.fileno(), warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "_stopping", True))
        try:
            with contextlib.suppress(ConnectionError):
                self._obey()
        finally:
            self._end_robots()

    def _obey(self) -> None:
        unread = b""
        while not self._stopping:
            readable, _, _ = select.select([self._parent, self._alarm], [], [])
            if self._alarm in readable:
                self._alarm.recv(4096)
                self._reap()
            if self._parent in readable:
                if not (data := self._parent.recv(4096)):
                    return
                *lines, unread = (unread + data).split(b"\n")
                for line in lines:
                    self._spawn(msgspec.json.decode(line, type=Spawn))

    def _spawn(self, request: Spawn) -> None:
        pid = fork(lambda: self._live(request))
        self._robots[pid] = request.settings.robot
        self._tell(Started(request.settings.robot, pid))

    def _live(self, request: Spawn) -> None:
        """A robot's whole life."""
        from driftmap.robot.process import serve

        def announce(_: object) -> None:
            with self._parent, contextlib.suppress(ConnectionError):
                self._tell(Ready(request.settings.robot, os.getpid()))

        os.nice(request.niceness)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        self._alarm.close()
        self._bell.close()
        with open(request.log, "ab") as log:
            os.dup2(log.fileno(), 1)
            os.dup2(log.fileno(), 2)
        try:
            serve(request.settings, announce, self._clock)
        except InputError as error:
            print(error, file=sys.stderr, flush=True)
            sys.exit(REFUSED_CODE)

    def _reap(self) -> None:
        while self._robots:
            pid, status, usage = os.wait4(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED)
            if not pid:
                return
            if os.WIFSTOPPED(status) or os.WIFCONTINUED(status):
                self._tell(Paused(self._robots[pid], pid, os.WIFSTOPPED(status)))
            else:
                code = os.waitstatus_to_exitcode(status)
                self._tell(Exited(self._robots.pop(pid), pid, code, usage.ru_utime + usage.ru_stime))

    def _tell(self, news: AnyNews) -> None:
        self._parent.sendall(msgspec.json.encode(news) + b"\n")

    def _end_robots(self) -> None:
        for pid in self._robots:
            os.kill(pid, signal.SIGTERM)
            os.kill(pid, signal.SIGCONT)
        deadline_s = time.monotonic() + GRACE_S
        while self._robots and time.monotonic() < deadline_s:
            if self._robots.pop(os.waitpid(-1, os.WNOHANG)[0], None) is None:
                time.sleep(0.01)
        for pid in self._robots:
            os.kill(pid, signal.SIGKILL)
        for pid in self._robots:
            os.waitpid(pid, 0)


def _warm_up(engine: str) -> None:
    import encodings.idna  # noqa: F401  The first look-up of an address would import it.

    import driftmap.robot.process  # noqa: F401
    from driftmap.engines.registry import warm_up

    with contextlib.suppress(InputError):  # The parent looks the engine up too, and says what is wrong.
        warm_up(engine)
    gc.collect()
    gc.freeze()
