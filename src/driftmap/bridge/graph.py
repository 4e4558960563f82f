"""ROS 2's topics over Cyclone DDS, with no ROS installed. A message is its bytes here."""

import os
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, NamedTuple

from cyclonedds.builtin import BuiltinDataReader, BuiltinTopicDcpsPublication, BuiltinTopicDcpsSubscription
from cyclonedds.core import DDSException, InstanceState, Policy, Qos
from cyclonedds.domain import Domain, DomainParticipant
from cyclonedds.dynamic import get_types_for_typeid
from cyclonedds.pub import DataWriter
from cyclonedds.sub import DataReader
from cyclonedds.topic import Topic

from driftmap.bridge.definitions import dds_type
from driftmap.model.errors import InputError

_DEPTH = 20_000  # Of a topic's queue. When it is full the oldest go, so that no publisher ever waits.
_MOST_DOMAIN, _MOST_ENDPOINTS = 232, 10_000
_LOOK_UP_NS = 10**9
_TYPE, _KIND = re.compile(r"(\w+)::msg::dds_::(\w+)_"), r"\1/msg/\2"  # Its names in DDS and in ROS.
_RELIABLE = Policy.Reliability.Reliable(0)
_PLAIN_CDR = Policy.DataRepresentation(use_cdrv0_representation=True)
_LOOPBACK = """<General><Interfaces><NetworkInterface address="127.0.0.1" multicast="false"/></Interfaces>
<AllowMulticast>false</AllowMulticast></General><Discovery><ParticipantIndex>auto</ParticipantIndex>
<MaxAutoParticipantIndex>99</MaxAutoParticipantIndex><Peers><Peer address="127.0.0.1"/></Peers></Discovery>"""


class Heard(NamedTuple):
    topic: str
    sent_ns: int  # By its publisher's clock.
    data: bytes


class Graph:
    """One participant. It follows `ROS_DOMAIN_ID`, `CYCLONEDDS_URI` and ROS's settings for one machine."""

    def __init__(self) -> None:
        text = os.environ.get("ROS_DOMAIN_ID") or "0"
        if not (text.isdecimal() and int(text) <= _MOST_DOMAIN):
            raise InputError(f"ROS_DOMAIN_ID must be from 0 to {_MOST_DOMAIN}, not {text!r}")
        self.domain = int(text)
        is_local = os.environ.get("ROS_LOCALHOST_ONLY") == "1"
        is_local |= os.environ.get("ROS_AUTOMATIC_DISCOVERY_RANGE") == "LOCALHOST"
        try:
            is_ours = is_local and "CYCLONEDDS_URI" not in os.environ
            self._domain = Domain(self.domain, _LOOPBACK) if is_ours else None
            self._node = DomainParticipant(self.domain)
        except DDSException as error:
            raise InputError(f"DDS can't start; check CYCLONEDDS_URI and the network: {error}") from None
        self._announcements = BuiltinDataReader(self._node, BuiltinTopicDcpsPublication)
        self._subscriptions = BuiltinDataReader(self._node, BuiltinTopicDcpsSubscription)
        self._topics: dict[str, Topic] = {}
        self._endpoints: dict[int, Any] = {}  # The publishers that are there now.
        self._readers: dict[str, tuple[Qos, DataReader]] = {}
        self.kinds: dict[str, str] = {}  # Of every topic that has had a publisher.
        self.publishers: dict[str, list[str]] = {}  # The ids of those that each has now.

    def close(self) -> None:
        """Tells the others at once that its topics are gone."""
        self._node.__del__()
        if self._domain:
            self._domain.__del__()

    def subscribe(self, is_wanted: Callable[[str, str], bool]) -> None:
        """To each topic that is wanted, by its name and type, with the best service that all offer."""
        while announced := self._announcements.take(256):
            for each in announced:
                self._endpoints.pop(handle := each.sample_info.instance_handle, None)
                is_alive = each.sample_info.instance_state == InstanceState.Alive
                if is_alive and each.participant_key != self._node.guid and _TYPE.fullmatch(each.type_name):
                    self._endpoints[handle] = each
        offers: dict[str, list[Any]] = {}
        for each in self._endpoints.values():
            self.kinds.setdefault(
                name := each.topic_name.removeprefix("rt"), _TYPE.sub(_KIND, each.type_name)
            )
            offers.setdefault(name, []).append(each)
        self.publishers = {name: [str(each.key) for each in some] for name, some in offers.items()}
        for name, some in offers.items():
            if is_wanted(name, self.kinds[name]):
                qos = _matching([each.qos for each in some], self._readers.get(name, (None,))[0])
                if name not in self._readers or qos != self._readers[name][0]:
                    self._readers[name] = (
                        qos,
                        DataReader(self._node, self._topic(name, self.kinds[name]), qos),
                    )

    def is_latched(self, name: str) -> bool:
        """Whether that topic's first messages may be from before the subscription."""
        return bool(self._readers[name][0][Policy.Durability] == Policy.Durability.TransientLocal)

    def take(self) -> list[Heard]:
        """All that has come, in the order in which it was sent."""
        return sorted(self._taken(), key=lambda heard: heard.sent_ns)

    def _taken(self) -> Iterator[Heard]:
        for name, (_, reader) in self._readers.items():
            while samples := reader.take(256):
                valid = (each for each in samples if each.sample_info.valid_data)
                yield from (Heard(name, each.sample_info.source_timestamp, each.cdr) for each in valid)

    def publisher(self, name: str, kind: str, is_latched: bool = False) -> Callable[[bytes], None]:
        durability = Policy.Durability.TransientLocal if is_latched else Policy.Durability.Volatile
        qos = Qos(_RELIABLE, durability, Policy.History.KeepLast(1 if is_latched else 100), _PLAIN_CDR)
        writer = DataWriter(self._node, topic := self._topic(name, kind), qos)
        return lambda data: writer.write(topic.data_type.deserialize(data))

    def _topic(self, name: str, kind: str) -> Topic:
        """DDS matches types by their descriptions, which vary by maker. So it takes one that is in use."""
        if name not in self._topics:
            others = [*self._endpoints.values(), *self._subscriptions.read(_MOST_ENDPOINTS)]
            raw, valid = None, (each for each in others if each.sample_info.valid_data)
            if used := next((x.type_id for x in valid if x.topic_name == f"rt{name}" and x.type_id), None):
                with suppress(DDSException):
                    raw = get_types_for_typeid(self._node, used, _LOOK_UP_NS)[0]
            self._topics[name] = Topic(self._node, f"rt{name}", _as_bytes(raw or dds_type(kind)))
        return self._topics[name]


def _as_bytes(kind: Any) -> Any:
    """Its samples keep their bytes, so that they are decoded as a bag's are."""

    def deserialize(data: bytes) -> Any:
        sample = object.__new__(kind)
        sample.cdr = data
        return sample

    kind.serialize, kind.deserialize = (lambda self, **_: self.cdr), staticmethod(deserialize)
    return kind


def _matching(offers: list[Qos], before: Qos | None) -> Qos:
    """It asks for no more than `before`, so that a reader is replaced only if it misses a publisher."""
    offers = [*offers, before] if before else offers
    is_reliable = all(qos[Policy.Reliability] != Policy.Reliability.BestEffort for qos in offers)
    is_latched = all(qos[Policy.Durability] not in (None, Policy.Durability.Volatile) for qos in offers)
    return Qos(
        _RELIABLE if is_reliable else Policy.Reliability.BestEffort,
        Policy.Durability.TransientLocal if is_latched else Policy.Durability.Volatile,
        Policy.History.KeepLast(_DEPTH),
        Policy.IgnoreLocal.Participant,
        Policy.TypeConsistency.AllowTypeCoercion(True, True, True, False, False),  # Names may differ.
        _PLAIN_CDR,
    )
