"""An object that lives in a forked process of its own, and whose methods its parent calls.

Calls are pickled, as in `multiprocessing`: they pass over a socket pair that only the two processes hold.
"""

import asyncio
import contextlib
import gc
import os
import pickle
import signal
import socket
from collections.abc import Callable
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from driftmap.fleet.errors import FleetError
from driftmap.model.errors import InputError
from driftmap.system.children import fork_with_socket

T = TypeVar("T")
P = ParamSpec("P")
R = TypeVar("R")


class Worker(Generic[T]):
    """Forks at once, so make it before any thread or event loop. `build` runs inside the child's loop."""

    def __init__(self, name: str, build: Callable[[], T]) -> None:
        self.name = name
        self.pid, self._socket = fork_with_socket(lambda parent: asyncio.run(_serve(build, parent)))
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self._turn = asyncio.Lock()

    async def call(self, method: Callable[Concatenate[T, P], R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """Call a method of the child's object. Calls take turns."""
        # Shielded: a caller that gave up halfway would leave its answer for the next one to read.
        exchange = asyncio.ensure_future(self._exchange((method, args, kwargs)))
        exchange.add_done_callback(lambda done: done.cancelled() or done.exception())
        result = await asyncio.shield(exchange)
        if isinstance(result, InputError):
            raise result
        return result

    async def _exchange(self, request: object) -> Any:
        async with self._turn:
            try:
                self._streams = self._streams or await asyncio.open_connection(sock=self._socket.dup())
                await _send(self._streams[1], request)
                return await _receive(self._streams[0])
            except (asyncio.IncompleteReadError, ConnectionError):
                if self._streams:
                    self.hang_up()
                    with contextlib.suppress(ConnectionError):  # Or asyncio would log it as unheeded.
                        await self._streams[1].wait_closed()
                raise FleetError(f"the {self.name} process (pid {self.pid}) ended unexpectedly") from None

    def hang_up(self) -> None:
        """Call this before the event loop closes."""
        if self._streams:
            self._streams[1].close()

    def close(self) -> None:
        """End the child, which holds nothing that needs saving."""
        self._socket.close()
        os.kill(self.pid, signal.SIGKILL)
        os.waitpid(self.pid, 0)


async def _serve(build: Callable[[], object], parent: socket.socket) -> None:
    gc.freeze()  # Collecting would copy every page inherited from the parent.
    served = build()
    reader, writer = await asyncio.open_connection(sock=parent)
    with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            method, args, kwargs = await _receive(reader)
            try:
                result = method(served, *args, **kwargs)
            except InputError as error:
                result = error
            await _send(writer, result)
    os._exit(0)  # There is nothing to save, and connections that are collected would complain.


async def _send(writer: asyncio.StreamWriter, message: object) -> None:
    data = pickle.dumps(message)
    writer.write(len(data).to_bytes(8) + data)
    await writer.drain()


async def _receive(reader: asyncio.StreamReader) -> Any:
    return pickle.loads(await reader.readexactly(int.from_bytes(await reader.readexactly(8))))
