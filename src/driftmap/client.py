"""A typed, synchronous client for one robot's HTTP API, with NumPy arrays back.

Every call is safe to repeat, posts included, because `(robot, seq)` names a measurement. So the client waits
out a restart or a broken connection by itself, for as long as its patience lasts.
"""

import http.client
import math
import os
import socket
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import TYPE_CHECKING, Literal, Self, TypeVar
from urllib.parse import parse_qsl, urlencode, urlsplit

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from driftmap.model import answers
from driftmap.model.answers import (
    Heading,
    Snapshot,
    Status,
    estimates_from_json,
    levels_from_json,
    nearby_from_json,
)
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import Estimates, Joint
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, decode_as_written, encode_batch
from driftmap.system.tokens import authorization

if TYPE_CHECKING:
    from driftmap.clearance import Clearance
    from driftmap.keyframes.posting import KeyframePoster
    from driftmap.world.walls import Walls

PoseId = int | Literal["now"]  # "now" is the robot's newest pose.
POST_MEASUREMENTS = 2000  # At most this many in one request, and in one page that is read back.
_JOINT_TAGS = 100  # In one query.
_LONGEST_HOLD_S = 3600.0
_TRY_AGAIN = (429, 503)
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.02, 1.0

T = TypeVar("T")


class RobotError(Exception):
    """The robot refused a call, or (with a `status` of None) did not answer in time."""

    def __init__(self, message: str, status: int | None = None, acknowledged: int | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.acknowledged = acknowledged


@dataclass(frozen=True)
class Dated:
    """Whose belief an answer is from, and how old its information from peers is."""

    robot: int
    peer_age_s: float | None
    peer_ages_s: dict[int, float]
    noise_scale: float


@dataclass(frozen=True)
class DatedEstimates(Dated, Estimates):
    """Landmarks or poses: `ids`, `frames`, `means` and `covariances`.

    Poses have `times` too, and nearby landmarks `protection_m`.
    """


@dataclass(frozen=True)
class Nearby(DatedEstimates):
    """Landmarks as seen from a pose. The last two fields are as in `Relative`."""

    reckoned_s: float = field(default=0.0, kw_only=True)
    unsolved_news: bool = field(default=False, kw_only=True)


@dataclass(frozen=True)
class DatedJoint(Dated, Joint):
    """`landmark_means` and `pose_means` in the order asked for, and one `covariance` over all of them."""

    protection_m: Floats = field(kw_only=True)  # Of each item, as in `Relative`.


@dataclass(frozen=True)
class Relative(Dated):
    """One position less another, along the axes of `frame`."""

    frame: str
    mean: Floats
    covariance: Floats
    disputed: bool = False  # Whether either end is a disputed landmark.
    protection_m: float = math.inf  # How far one false prior, survey or doubtful step could move it unseen.
    reckoned_s: float = 0.0  # Since the pose of the solve on which it rests.
    unsolved_news: bool = False  # As in `Pose`.


@dataclass(frozen=True)
class Pose(Dated):
    """The newest pose. For its last `reckoned_s` it rests on odometry alone."""

    id: int
    t: float
    frame: str
    mean: Floats
    covariance: Floats
    reckoned_s: float
    unsolved_news: bool = False  # Whether the robot holds news from its peers that this pose lacks.


@dataclass(frozen=True)
class PeerPose:
    """The last pose that has been heard of another robot, which took it in `age_s` ago."""

    robot: int
    id: int
    t: float
    age_s: float
    frame: str
    mean: Floats
    covariance: Floats


def _with_arrays(item: msgspec.Struct) -> dict:
    fields = msgspec.structs.asdict(item)
    return fields | {name: np.array(fields[name]) for name in ("mean", "covariance")}


def _dated(heading: Heading) -> dict:
    return {name: getattr(heading, name) for name in Heading.__struct_fields__}


def _staleness(answer: answers.NearbyJson | answers.RelativeJson) -> dict:
    return {"reckoned_s": answer.reckoned_s, "unsolved_news": answer.unsolved_news}


def _commas(items: Iterable[object]) -> str:
    return ",".join(map(str, items))


class RobotClient:
    """One connection to one robot. Use one client in each thread."""

    def __init__(
        self, url: str, *, fleet_key: str = "", patience_s: float = 30.0, timeout_s: float = 120.0
    ) -> None:
        """`patience_s` is how long to keep trying a robot that is down; `timeout_s` limits one silence."""
        try:
            parts = urlsplit(url)
            if parts.scheme != "http" or not parts.hostname:
                raise ValueError("it should look like http://127.0.0.1:9000")
            self._connection = http.client.HTTPConnection(parts.hostname, parts.port, timeout=timeout_s)
        except (ValueError, http.client.InvalidURL) as error:
            raise InputError(f"{url!r} is no robot's URL: {error}") from None
        self.url, self.patience_s = url, patience_s
        self._headers, self._pid = authorization(fleet_key), os.getpid()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    def post(self, measurements: Iterable[Measurement | Mapping[str, object]], *, pause: bool = False) -> int:
        """Stores measurements, and returns the last `seq` on the robot's disk (-1 if there is none).

        A long stream goes in several requests, so after an error those up to `acknowledged` are stored.
        `pause` says that no more follow for now, so that the robot shares them all at once.
        """
        rest = iter(measurements)
        while True:
            batch = list(islice(rest, POST_MEASUREMENTS))
            is_last = len(batch) < POST_MEASUREMENTS
            target = "/v1/measurements?pause=true" if pause and is_last else "/v1/measurements"
            reply = self._call("POST", target, encode_batch(batch))
            if is_last:
                return msgspec.json.decode(reply, type=answers.Acknowledgement).acknowledged

    def keyframes(self) -> "KeyframePoster":
        """For odometry from keyframes: its `post` turns that into steps, which the robot can sum."""
        from driftmap.keyframes.posting import KeyframePoster  # It needs SciPy.

        status = self.status()
        return KeyframePoster(status.robot, status.acknowledged + 1, self.measurements, self.post)

    def measurements(self, first_seq: int = 0) -> Iterator[Measurement]:
        """The stored measurements from this `seq` on. They keep their extra fields, as attributes."""
        while page := self._get(
            list[msgspec.Raw], "/v1/measurements", {"from": first_seq, "limit": POST_MEASUREMENTS}
        ):
            try:
                yield from map(decode_as_written, page)
            except msgspec.DecodeError as error:
                raise self._no_robot(error) from None
            first_seq += len(page)

    def map(self, bbox: Sequence[float] | None = None) -> DatedEstimates:
        """Every landmark, or those within (x0, y0, x1, y1)."""
        answer = self._get(answers.MapJson, "/v1/map", {"bbox": None if bbox is None else _commas(bbox)})
        return DatedEstimates(**vars(estimates_from_json(answer.landmarks)), **_dated(answer))

    def pose(self) -> Pose:
        """The newest pose. It waits for a solve only after news that could overturn the last one."""
        return Pose(**_with_arrays(self._get(answers.PoseJson, "/v1/pose", {})))

    def robots(self) -> dict[int, PeerPose]:
        """Where each other robot was last, by its id."""
        found = self._get(answers.RobotsJson, "/v1/robots", {}).robots
        return {item.robot: PeerPose(**_with_arrays(item)) for item in found}

    def poses(
        self, first: PoseId = 0, last: PoseId | None = None, step: int = 1, *, robot: int | None = None
    ) -> DatedEstimates:
        """Every `step`th pose with an id in `first..last`: the robot's own, or another's over the radio."""
        asked = {"from": first, "to": last, "step": step, "robot": robot}
        answer = self._get(answers.PosesJson, "/v1/poses", asked)
        return DatedEstimates(**vars(estimates_from_json(answer.poses)), **_dated(answer))

    def snapshot(self) -> Snapshot:
        """The map, every 20th own pose and the evidence, all from one belief."""
        return Snapshot.from_json(self.get("/v1/snapshot"))

    def nearby(self, within_m: float = 50.0, origin: PoseId = "now") -> Nearby:
        """The landmarks around an own pose, each as seen from that pose."""
        answer = self._get(answers.NearbyJson, "/v1/nearby", {"within": within_m, "origin": origin})
        return Nearby(**vars(nearby_from_json(answer.landmarks)), **_dated(answer), **_staleness(answer))

    def joint(
        self, landmarks: Iterable[int] = (), poses: Iterable[PoseId] = (), origin: PoseId | None = None
    ) -> DatedJoint:
        """Landmarks and own poses with one covariance: in their frame, or as seen from `origin`."""
        asked = {"landmarks": _commas(landmarks), "poses": _commas(poses), "origin": origin}
        answer = self._get(answers.JointJson, "/v1/joint", asked)
        means = np.array(answer.landmark_means), np.array(answer.pose_means)
        levels_m = levels_from_json(answer.protection_m or [None] * sum(map(len, means)))
        fields: dict = _dated(answer) | {"disputed": answer.disputed, "protection_m": levels_m}
        return DatedJoint(answer.frame, *means, np.array(answer.covariance), **fields)

    def relative(self, start: str, end: str, origin: PoseId | None = None) -> Relative:
        """Where `end` is from `start`, each one of "landmark:ID", "pose:ID" and "pose:now".

        The axes are those of `origin` if it is given, else of `start` if that is a pose, else of the map.
        """
        answer = self._get(answers.RelativeJson, "/v1/relative", {"from": start, "to": end, "origin": origin})
        mean, covariance = np.array(answer.mean), np.array(answer.covariance)
        [level_m] = levels_from_json([answer.protection_m]).tolist()
        fields: dict = _dated(answer) | {"disputed": answer.disputed, "protection_m": level_m}
        return Relative(frame=answer.frame, mean=mean, covariance=covariance, **fields, **_staleness(answer))

    def clearance(
        self, route: ArrayLike, walls: "Walls", confidence: float = 0.95, radius_m: float = 0.0
    ) -> "Clearance":
        """How far a vehicle of that radius stays from the walls, on straight legs between those points."""
        from driftmap.clearance import clearance_of  # It needs SciPy and Shapely.

        def protection_m(tags: Ints) -> float:
            groups = np.array_split(tags, len(tags) // _JOINT_TAGS + 1)
            return max(float(self.joint(some.tolist()).protection_m.max()) for some in groups)

        def covariances_of(pairs: Ints) -> Floats:
            groups = np.array_split(pairs, len(pairs) // _JOINT_TAGS + 1)
            return np.concatenate([self._covariances_in_plan(some) for some in groups])

        def apart_m(first: int, second: int) -> float:
            return self.relative(f"landmark:{first}", f"landmark:{second}").protection_m

        walls, tags = walls.laid_on(self.status().datum), self.map()
        return clearance_of(route, walls, tags, protection_m, confidence, radius_m, covariances_of, apart_m)

    def _covariances_in_plan(self, pairs: Ints) -> Floats:
        """For each pair of tags, the joint covariance of the first one's x and y and the second one's."""
        tags, places = np.unique(pairs, return_inverse=True)
        joint = self.joint(tags.tolist())
        rows = (places[..., None] * joint.landmark_means.shape[1] + [0, 1]).reshape(-1, 4)
        return joint.covariance[rows[:, :, None], rows[:, None, :]]

    def status(self) -> Status:
        return self._get(Status, "/v1/status", {})

    def pulse(
        self, after: str | None = None, wait_s: float | None = None, *, settled: bool = False
    ) -> answers.Pulse:
        """It waits until `belief_version` differs from `after` and, if asked, the robot has `settled`.

        After `wait_s` (30 s) it answers all the same.
        """
        asked = {"after": after, "wait": wait_s, "settled": "true" if settled else None}
        return self._get(answers.Pulse, "/v1/pulse", asked)

    def get(self, path: str, parameters: Mapping[str, object] | None = None) -> bytes:
        """Any call's answer as it came. Parameters that are None are left out."""
        given = {name: value for name, value in (parameters or {}).items() if value is not None}
        target = f"{path}?{urlencode(given, safe=',:')}" if given else path
        return self._call("GET", target, held_s=_held_s(target))

    def _get(self, kind: type[T], path: str, parameters: Mapping[str, object]) -> T:
        try:
            return msgspec.json.decode(self.get(path, parameters), type=kind)
        except msgspec.DecodeError as error:
            raise self._no_robot(error) from None

    def _no_robot(self, error: Exception) -> RobotError:
        return RobotError(f"{self.url} did not answer as a robot does: {error}", 200)

    def _call(self, method: str, target: str, body: bytes | None = None, held_s: float = 0.0) -> bytes:
        """Its patience begins when the first try ends, since a reply may be held. A silence counts in it."""
        if self._pid != os.getpid():  # A forked child shares the socket, and would read others' answers.
            self.close()
            self._pid = os.getpid()
        give_up_s, pause_s = None, _FIRST_PAUSE_S
        while True:
            reused, silent_s = self._connection.sock is not None, 0.0
            try:
                self._connection.request(method, target, body, self._headers)
                self._wait_while_held(held_s)
                response = self._connection.getresponse()
                reply = response.read()
            except (OSError, http.client.HTTPException) as error:
                self.close()
                if reused and isinstance(error, ConnectionError):
                    continue  # The connection had gone stale, which says nothing about the robot.
                failure = RobotError(f"no answer from {self.url}: {error}")
                silent_s = (self._connection.timeout or 0.0) if isinstance(error, TimeoutError) else 0.0
            else:
                if response.status == 200:
                    return reply
                failure = _refusal(response.status, reply)
                if response.status not in _TRY_AGAIN:
                    raise failure
            give_up_s = give_up_s or time.monotonic() - silent_s + self.patience_s
            if time.monotonic() + pause_s > give_up_s:
                raise failure
            time.sleep(pause_s)
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)

    def _wait_while_held(self, held_s: float) -> None:
        """A reply that is held on purpose is no silence, so long as the robot answers another call."""
        connection, until_s = self._connection, time.monotonic() + held_s
        while time.monotonic() < until_s:
            with suppress(TimeoutError):
                connection.sock.recv(1, socket.MSG_PEEK)
                return
            with closing(
                http.client.HTTPConnection(connection.host, connection.port, connection.timeout)
            ) as other:
                other.request("HEAD", "/v1/pulse", headers=self._headers)
                other.getresponse()


def _held_s(target: str) -> float:
    """How long a robot may hold its reply: a pulse waits for a change, and a peer's poses come by radio."""
    parts = urlsplit(target)
    given = dict(parse_qsl(parts.query))
    if parts.path == "/v1/pulse" and given.keys() & {"after", "settled"}:
        with suppress(ValueError):  # The robot says what is wrong with it.
            return float(given.get("wait", 30.0))
    return _LONGEST_HOLD_S if parts.path == "/v1/poses" and "robot" in given else 0.0


def _refusal(status: int, reply: bytes) -> RobotError:
    try:
        refusal = msgspec.json.decode(reply, type=answers.ErrorJson)
    except msgspec.DecodeError:
        return RobotError(f"HTTP status {status}: {reply[:200].decode(errors='replace')}", status)
    return RobotError(refusal.error, status, refusal.acknowledged)
