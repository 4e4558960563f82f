"""Work on several cores."""

import contextlib
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from driftmap.system.children import follow_parent, fork

Item = TypeVar("Item")
Result = TypeVar("Result")

_job: list[Any] = []  # Set in a worker only.


def core_count() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def in_parallel(work: Callable[[Item], Result], items: Sequence[Item], workers: int) -> Iterator[Result]:
    """Like `map`. The workers are forked, so only the results have to be picklable."""
    if min(workers, len(items)) <= 1:
        yield from map(work, items)
        return
    context = multiprocessing.get_context("fork")
    pool = ProcessPoolExecutor(min(workers, len(items)), context, _begin, (work, items))
    try:
        yield from pool.map(_do, range(len(items)))
    finally:
        pool.shutdown(cancel_futures=True)


class Responder:
    """A forked process that answers bytes with bytes, and keeps its memory in between."""

    def __init__(self, answer: Callable[[bytes], bytes]) -> None:
        self._connection, theirs = multiprocessing.Pipe()
        with theirs:
            self.pid = fork(lambda: self._serve(theirs, answer))

    def ask(self, question: bytes) -> bytes:
        """Raises `EOFError` or `OSError` if the process has ended."""
        self._connection.send_bytes(question)
        return self._connection.recv_bytes()

    def close(self) -> None:
        os.kill(self.pid, signal.SIGKILL)
        os.waitpid(self.pid, 0)
        self._connection.close()

    def _serve(self, connection: Connection, answer: Callable[[bytes], bytes]) -> None:
        self._connection.close()
        with contextlib.suppress(EOFError):
            while True:
                connection.send_bytes(answer(connection.recv_bytes()))


def _begin(work: Callable[[Any], Any], items: Sequence[Any]) -> None:
    follow_parent()
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # Ctrl-C ends a long job at once, with no traceback.
    _job[:] = work, items


def _do(index: int) -> Any:
    work, items = _job
    return work(items[index])
