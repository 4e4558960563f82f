"""`driftmap query`."""

import sys
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.target import Robot, Target, url_of
from driftmap.fleet.errors import FleetError
from driftmap.model.errors import InputError

_OF_A_BELIEF = "map", "pose", "robots", "poses", "snapshot", "nearby", "joint", "relative"
CALLS = *_OF_A_BELIEF, "measurements", "tunnels", "status", "pulse"


def query(
    target: Target,
    call: Annotated[str, typer.Argument(metavar="CALL", help=f"One of {', '.join(CALLS)}.")] = "map",
    parameters: Annotated[
        list[str] | None, typer.Argument(metavar="KEY=VALUE", help="The call's parameters.")
    ] = None,
    robot: Robot = None,
    key_file: options.KeyFile = None,
) -> None:
    """Ask one robot, and print its answer as JSON.

    \b
    Examples:
      driftmap query live map bbox=0,0,100,100 --robot 3
      driftmap query live relative from=pose:now to=landmark:7
      driftmap query http://127.0.0.1:9016 poses step=100
    """
    from driftmap.client import RobotClient, RobotError

    if call not in CALLS:
        raise InputError(f"unknown call {call!r}: use {', '.join(CALLS)}")
    asked = options.pairs_from(parameters, "a parameter is KEY=VALUE, such as step=100")
    with RobotClient(
        url_of(target, robot), fleet_key=options.fleet_key_from(key_file), patience_s=3
    ) as client:
        try:
            answer = client.get(f"/v1/{call}", asked)
        except RobotError as error:
            raise (InputError if error.status in (401, 422) else FleetError)(str(error)) from None
    sys.stdout.buffer.write(answer + b"\n")
