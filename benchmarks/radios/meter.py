"""Says what the bytes of each datagram were, at the robot that received it."""

from collections import Counter, defaultdict
from contextlib import suppress

from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.exchange import varints
from driftmap.exchange.flooding import runs
from driftmap.exchange.flooding.fetch import Unnamed
from driftmap.exchange.flooding.scans import ROUTE_LANE
from driftmap.exchange.links.channel import handle_of
from driftmap.exchange.peer import Peer
from driftmap.exchange.wire import Frame, decode_frame, encode
from driftmap.radio.link import HEADER_BYTES

_SMALL_FIELDS = "offers", "sum_offers", "asks", "sum_asks", "names", "follows", "mends", "absent"


class Meter:
    """`bytes` is by sender and recipient, and then by kind. A datagram is counted by its largest kind."""

    def __init__(self) -> None:
        self.bytes: dict[tuple[int, int], Counter[str]] = defaultdict(Counter)
        self.datagrams, self.items = Counter[str](), Counter[str]()
        self._found: Counter[str] | None = None
        take = Peer.take

        def metered(peer: Peer, body: bytes, now_s: float) -> None:
            self._found = Counter()
            if body:
                self._read(peer, decode_frame(body), self._found)
            take(peer, body, now_s)

        Peer.take = metered

    def clear(self) -> None:
        for counts in self.bytes, self.datagrams, self.items:
            counts.clear()

    def note(self, sender: int, robot: int, datagram: bytes) -> None:
        """Call it after the robot has received that."""
        found, self._found, size = self._found, None, len(datagram) + HEADER_BYTES
        if not found:
            kind = "greetings" if handle_of(datagram) is None else "again: datagrams"
            found = Counter({kind if found is None else "acks": size})
        self.datagrams[found.most_common(1)[0][0].split(":")[0]] += 1
        self.bytes[sender, robot].update(found, framing=size - found.total())

    def _read(self, peer: Peer, frame: Frame, found: Counter[str]) -> None:
        for parcel in frame.parcels:
            self._count(found, "letters", len(encode(parcel)))
        for field in _SMALL_FIELDS:
            if value := getattr(frame, field):
                found[field] += len(encode(value))
        if frame.heads:
            found["sums: heads"] += len(frame.heads)
            self._read_parts(peer, frame, found)
        if frame.runs:
            with suppress(Unnamed):
                self._read_runs(peer, frame, found)

    def _count(self, found: Counter[str], kind: str, size: int) -> None:
        found[kind] += size
        self.items[kind.split(":")[0]] += 1

    def _read_parts(self, peer: Peer, frame: Frame, found: Counter[str]) -> None:
        ledger = peer._shared.ledger
        for part in peer._offers.names.read(frame.heads, frame.parts):
            held, start = ledger.versions.get(part.sum, 0), part.stop - part.span
            begun = (t for t in ledger.transfers.get(part.sum, ()) if t.has(part))
            if part.stop <= held or any(part.offset + len(part.data) <= len(t.data) for t in begun):
                kind = "again: sums"
            elif start < held:
                kind = "again: overlapping sums"
            elif part.span == 1:
                kind = "sums: absorbing" if part.check & 1 else "sums: increments"
            else:
                kind = "sums: differences" if start else "sums: wholes"
            self._count(found, kind, len(part.data))

    def _read_runs(self, peer: Peer, frame: Frame, found: Counter[str]) -> None:
        numbers, place, offset, have = varints.read(frame.runs), 0, 0, peer._shared.streams.have
        while place < len(numbers):
            number, shape = divmod(numbers[place], runs.SHAPES)
            stream = peer.fetch.stream_named(number)
            run = runs.unpack(stream.owner, shape, numbers, place + 1, frame.bodies, offset)
            head_bytes = len(varints.write(numbers[place : place + 1 + len(run.numbers)]))
            place, offset = place + 1 + len(run.numbers), offset + len(run.bodies)
            if run.stop <= have[stream.number]:
                kind = "again: lists" if stream.lane == ROUTE_LANE else "again: records"
                self._count(found, kind, head_bytes + len(run.bodies))
            elif stream.lane == ROUTE_LANE:
                self._count(found, "lists", head_bytes + len(run.bodies))
            else:
                found.update({"records: heads": head_bytes, "records: cut": run.lead})
                for cell, _, record in run.pieces:
                    kind = f"records: {subject_of(record.topic).name.lower()}"
                    self._count(
                        found, "again: records" if cell < have[stream.number] else kind, len(record.body)
                    )
