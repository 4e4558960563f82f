"""The leading machine's side of an audit on many machines: all their desks and saved answers, as one."""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException, HTTPResponse
from typing import TypeVar

import msgspec

from driftmap.audit.streamed.desks import LocalDesks, Parcel, dealt
from driftmap.fleet.auditing.hosting import STILL_HERE, began_elsewhere
from driftmap.fleet.errors import FleetError
from driftmap.fleet.folders.shifts import earlier_seqs
from driftmap.fleet.local.machine import Assignment
from driftmap.model.measurements import Measurement
from driftmap.system.tokens import authorization

T = TypeVar("T")

_BATCH = msgspec.json.Decoder(list[Measurement])
_RETRY_S = 0.3
_LEAST_PATIENCE_S = 10.0  # A machine has its robots to stop before it answers.


class HostLostError(FleetError):
    def __init__(self, index: int, reason: object) -> None:
        super().__init__(f"machine {index} does not answer: {reason}")
        self.index = index


class Hosts:
    """A robot's desk is on its own machine. Those of a lost machine are dealt out among the others."""

    def __init__(self, job: Assignment, local: LocalDesks) -> None:
        self._job, self._local = job, local
        self._patience_s = max(job.plan.patience_s, _LEAST_PATIENCE_S)
        self._attended: dict[int, HTTPResponse] = {}
        self._released: set[int] = set()

    def attend(self, machines: Sequence[int]) -> list[int]:
        """Begins the audit on these other machines, and returns those that did not answer."""

        def call(index: int) -> None:
            with contextlib.suppress(HostLostError):
                self._attended[index] = self._patiently(index, lambda: self._attend(index))

        with ThreadPoolExecutor(max(len(machines), 1)) as pool:
            list(pool.map(call, machines))
        return [index for index in machines if index not in self._attended]

    def tell(self, exit_code: int) -> None:
        """So that every machine exits as this one does. One that can't be told calls the run unchecked."""

        def call(index: int) -> None:
            with contextlib.suppress(HostLostError):
                self._patiently(index, lambda: self._read(index, f"/v1/audit/exit-code/{exit_code}", b""))

        with ThreadPoolExecutor(max(len(self._attended), 1)) as pool:
            list(pool.map(call, self._attended))

    def release(self, machines: Sequence[int] | None = None) -> None:
        """Lets them go; by default, all."""
        for index in list(self._attended) if machines is None else machines:
            self._released.add(index)
            self._attended.pop(index).close()

    def sample(self, robot: int, number: int) -> bytes:
        index, path = self._job.layout.machine_of[robot], self._job.folder.sample(robot, number)
        if index == self._job.index or path.exists():
            return path.read_bytes()
        return self._patiently(index, lambda: self._read(index, f"/v1/samples/{robot}/{number}"))

    def log(self, robot: int) -> Iterator[Measurement]:
        """All that it was sent; nothing, if its earlier shifts are on a machine that is lost."""
        job, first = self._job, 0
        if began_elsewhere(job, robot):
            if (index := job.layout.machine_of[robot]) not in self._attended:
                return
            text = self._patiently(index, lambda: self._read(index, f"/v1/earlier-logs/{robot}"))
            for batch in map(_BATCH.decode, text.splitlines()):
                first += len(batch)
                yield from batch
            if first < earlier_seqs(job.source, robot):
                return
        yield from job.source.measurements(robot, first)

    def exchange(self, parcels: Sequence[Parcel]) -> list[bytes]:
        # The leading machine has the most to hold already.
        others = sorted(self._attended) or [self._job.index]
        present = {self._job.index, *others}

        def place_of(robot: int) -> int:
            index = self._job.layout.machine_of.get(robot)
            return index if index in present else others[robot % len(others)]

        return dealt(parcels, sorted(present), place_of, self._deliver)

    def _deliver(self, index: int, parcels: list[Parcel]) -> list[bytes]:
        if index == self._job.index:
            return self._local.exchange(parcels)

        def post() -> list[bytes]:
            body = self._read(index, "/v1/audit/requests", msgspec.msgpack.encode(parcels))
            return msgspec.msgpack.decode(body.lstrip(STILL_HERE), type=list[bytes])

        return self._patiently(index, post)

    def _attend(self, index: int) -> HTTPResponse:
        try:
            return self._open(index, f"/v1/audit/{self._job.plan.fleet_fingerprint}")
        except HTTPException:
            self._read(index, "/v1/dismiss", b"{}")  # It may have missed the end of the run.
            raise

    def _patiently(self, index: int, call: Callable[[], T]) -> T:
        """Any request may be repeated."""
        began_s, tries = time.monotonic(), 0
        while True:
            try:
                return call()
            except (OSError, HTTPException, msgspec.DecodeError) as error:
                tries += 1
                if index in self._released or (tries > 1 and time.monotonic() - began_s > self._patience_s):
                    raise HostLostError(index, error) from None
            time.sleep(_RETRY_S)

    def _read(self, index: int, path: str, body: bytes | None = None) -> bytes:
        with self._open(index, path, body) as response:
            return response.read()

    def _open(self, index: int, path: str, body: bytes | None = None) -> HTTPResponse:
        job = self._job
        connection = HTTPConnection(job.plan.hosts[index], job.layout.control_port, self._patience_s)
        # With `close`, the response owns the socket.
        headers = {**authorization(job.fleet_key), "Connection": "close"}
        with contextlib.closing(connection):
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
        if response.status != 200:
            response.close()
            raise HTTPException(f"{path} gave {response.status} {response.reason}")
        return response
