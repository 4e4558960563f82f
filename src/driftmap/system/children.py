"""Forked children that never outlive their parent."""

import ctypes
import os
import signal
import socket
import sys
import traceback
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
_PR_SET_PDEATHSIG = 1

# A child learns of its parent's end when its socket closes, so no sibling may hold the parent's side open.
_parents_ends: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def follow_parent(death_signal: int = signal.SIGKILL) -> None:
    """Leave Ctrl-C to the parent and, on Linux, get this signal when the parent ends, however it ends."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, int(death_signal))


def fork(main: Callable[[], None], death_signal: int = signal.SIGKILL) -> int:
    """Run `main` in a child, and return its pid. The caller must have no threads or event loop running."""
    parent = os.getpid()
    sys.stdout.flush()
    sys.stderr.flush()
    # Until the child has its own handlers, a signal would unwind the parent's stack inside it.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    if pid := os.fork():
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        return pid
    code = 1
    try:
        follow_parent(death_signal)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        for inherited in list(_parents_ends):
            inherited.close()
        if os.getppid() == parent:
            main()
        code = 0
    except SystemExit as stop:
        code = stop.code if isinstance(stop.code, int) else 1
    except BaseException:
        traceback.print_exc()
        sys.stderr.flush()
    finally:
        os._exit(code)


@contextmanager
def in_spare_time(job: Callable[[], None]) -> Iterator[None]:
    """A child does the job meanwhile, at the lowest priority. The block's end waits; an exception ends it."""

    def main() -> None:
        os.nice(19)
        job()

    pid = fork(main)
    try:
        yield
    except BaseException:
        os.kill(pid, signal.SIGKILL)
        raise
    finally:
        os.waitpid(pid, 0)


def fork_with_socket(
    main: Callable[[socket.socket], None], death_signal: int = signal.SIGKILL
) -> tuple[int, socket.socket]:
    """Like `fork`, with a private socket between the two."""
    ours, theirs = socket.socketpair()
    _parents_ends.add(ours)
    with theirs:
        return fork(lambda: main(theirs), death_signal), ours
