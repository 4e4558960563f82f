"""Compiling kernels on several cores. The processes share their work through Numba's cache."""

import fcntl
import gc
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, TypeVar, cast

from numba import njit
from numba.core import event
from numba.core.compiler_lock import global_compiler_lock

from driftmap.system.children import fork
from driftmap.system.kernel_cache import KernelCache

F = TypeVar("F", bound=Callable[..., object])

_held: set[str] = set()  # The source files that this process has locked.


def compiled(function: F, **options: Any) -> F:
    """A cached kernel. While one process compiles it, any other waits, and then finds it in the cache."""
    options = {"nogil": True, "no_cfunc_wrapper": True, **options}
    kernel: Any = njit(**options)(function)
    if compile_now := getattr(kernel, "compile", None):  # NUMBA_DISABLE_JIT leaves a plain function.

        def compile_in_turn(signature: object) -> object:
            with global_compiler_lock, _turn_at(function.__code__.co_filename):
                return compile_now(signature)

        kernel.compile = compile_in_turn
        with suppress(RuntimeError):  # There is nowhere to write, so every start compiles.
            kernel._cache = KernelCache(function)
    return cast(F, kernel)


def compiled_with(**options: Any) -> Callable[[F], F]:
    return lambda function: compiled(function, **options)


def compiled_for(signature: object, nogil: bool = False, **options: Any) -> Callable[[F], F]:
    """The same for one signature, to which arguments are converted. It is compiled or loaded at once."""

    def decorate(function: F) -> F:
        kernel: Any = compiled(function, nogil=nogil, **options)
        if kernel is not function:
            kernel.compile(signature)
            kernel.disable_compile()
        return cast(F, kernel)

    return decorate


@contextmanager
def _turn_at(source: str) -> Iterator[None]:
    """Locks nest in the order of the files' imports, so there is no deadlock."""
    if source in _held:
        yield
        return
    with open(source, "rb") as file:
        with suppress(OSError):  # Some network file systems have no locks.
            fcntl.flock(file, fcntl.LOCK_EX)
        _held.add(source)
        try:
            yield
        finally:
            _held.remove(source)


class _NotCached(BaseException):
    """A kernel was about to be compiled."""


class _Refusal(event.Listener):
    def on_start(self, _: event.Event) -> None:
        raise _NotCached

    def on_end(self, _: event.Event) -> None:
        pass


def load_kernels(jobs: Sequence[Callable[[], object]]) -> None:
    """Runs jobs that call kernels. If the cache lacks one, each job first runs in a process of its own.

    That also keeps the compiler's litter out of this heap, which forked children would copy as they reuse it.
    """
    with suppress(_NotCached), event.install_listener("numba:compile", _Refusal()):
        for job in jobs:
            job()
        return
    for child in [_fork_compiler(job) for job in jobs]:
        os.waitpid(child, 0)
    for job in jobs:
        job()


def _fork_compiler(job: Callable[[], object]) -> int:
    def main() -> None:
        gc.disable()  # Collections take a tenth of the time, and this process ends soon.
        with suppress(Exception):  # The parent will meet it too.
            job()

    return fork(main)
