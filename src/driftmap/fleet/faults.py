"""What can be done to a running fleet, and how to ask for it. It imports little, to start quickly."""

import http.client
from collections.abc import Sequence
from typing import Literal
from urllib.parse import urlsplit

import msgspec

from driftmap.fleet.errors import FleetError
from driftmap.fleet.folder import FleetFile
from driftmap.model.errors import InputError
from driftmap.system.tokens import authorization

Action = Literal["kill", "restart", "pause", "resume", "wipe", "isolate", "heal", "replay"]


class Fault(msgspec.Struct, forbid_unknown_fields=True):
    """The body of `POST /v1/faults`. No robots means all of this machine's that the action suits."""

    fleet_id: str
    do: Action
    robots: list[int] = []


class Outcome(msgspec.Struct, omit_defaults=True):
    """What was done, or why nothing was."""

    done: str = ""
    error: str = ""


def named(robots: Sequence[int]) -> str:
    return f"robot {robots[0]}" if len(robots) == 1 else f"{len(robots)} robots"


def request_fault(fleet: FleetFile, do: Action, robots: list[int], fleet_key: str = "") -> str:
    """Returns, with a line that says what was done, once the fault has taken effect."""
    connection = http.client.HTTPConnection(urlsplit(fleet.control_url).netloc, timeout=120)
    headers = {"Content-Type": "application/json", **authorization(fleet_key)}
    try:
        connection.request(
            "POST", "/v1/faults", msgspec.json.encode(Fault(fleet.fleet_id, do, robots)), headers
        )
        response = connection.getresponse()
        outcome = msgspec.json.decode(response.read(), type=Outcome)
    except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
        raise FleetError(f"the fleet is not running: no answer at {fleet.control_url} ({error})") from None
    finally:
        connection.close()
    if response.status != 200:
        raise (InputError if response.status < 500 else FleetError)(outcome.error)
    return outcome.done
