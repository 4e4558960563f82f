"""What can be done to a running fleet, and how to ask for it. It imports little, to start quickly."""

import http.client
from collections.abc import Sequence
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec

from driftmap.fleet.errors import FleetError
from driftmap.fleet.folder import FleetFile, RobotEntry
from driftmap.model.errors import InputError
from driftmap.system.tokens import PROOF_HEADER, authorization, proof_of

Action = Literal["kill", "restart", "pause", "resume", "wipe", "isolate", "heal", "replay"]


class Fault(msgspec.Struct, forbid_unknown_fields=True):
    """The body of `POST /v1/faults`. No robots means all of this machine's that the action suits."""

    fleet_id: str
    do: Action
    robots: list[int] = []


class Addition(msgspec.Struct, forbid_unknown_fields=True):
    """The body of `POST /v1/vehicles`, as `driftmap add` fills it."""

    fleet_id: str
    robot: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] | None = None
    near: list[int] = []


class Finish(msgspec.Struct, forbid_unknown_fields=True):
    """The body of `POST /v1/finish`."""

    fleet_id: str


class Outcome(msgspec.Struct, omit_defaults=True):
    """What was done, or why nothing was."""

    done: str = ""
    error: str = ""
    added: RobotEntry | None = None
    challenge: str = ""


def named(robots: Sequence[int]) -> str:
    return f"robot {robots[0]}" if len(robots) == 1 else f"{len(robots)} robots"


def request_fault(fleet: FleetFile, do: Action, robots: list[int], fleet_key: str = "") -> str:
    """Returns, with a line that says what was done, once the fault has taken effect."""
    return _request(fleet, "/v1/faults", Fault(fleet.fleet_id, do, robots), fleet_key).done


def require_down(fleet: FleetFile, robots: list[int], fleet_key: str) -> None:
    """Raises as a wipe of those robots would, and changes nothing."""
    _request(fleet, "/v1/down", Fault(fleet.fleet_id, "wipe", robots), fleet_key)


def request_vehicle(fleet: FleetFile, robot: int | None, near: list[int], fleet_key: str = "") -> RobotEntry:
    """Returns once the new vehicle answers."""
    entry = _request(fleet, "/v1/vehicles", Addition(fleet.fleet_id, robot, near), fleet_key).added
    assert entry
    return entry


def request_finish(fleet: FleetFile, fleet_key: str) -> str:
    return _request(fleet, "/v1/finish", Finish(fleet.fleet_id), fleet_key).done


def _request(fleet: FleetFile, path: str, order: Fault | Addition | Finish, fleet_key: str) -> Outcome:
    body = msgspec.json.encode(order)
    headers = {"Content-Type": "application/json", **authorization(fleet_key)}
    if fleet_key:
        challenge = _post(fleet, "/v1/challenge", b"", headers).challenge
        headers[PROOF_HEADER] = proof_of(fleet_key, challenge, path, body)
    return _post(fleet, path, body, headers)


def _post(fleet: FleetFile, path: str, body: bytes, headers: dict[str, str]) -> Outcome:
    connection = http.client.HTTPConnection(urlsplit(fleet.control_url).netloc, timeout=120)
    try:
        connection.request("POST", path, body, headers)
        response = connection.getresponse()
        outcome = msgspec.json.decode(response.read(), type=Outcome)
    except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
        raise FleetError(f"the fleet is not running: no answer at {fleet.control_url} ({error})") from None
    finally:
        connection.close()
    if response.status != 200:
        raise (InputError if response.status < 500 else FleetError)(outcome.error)
    return outcome
