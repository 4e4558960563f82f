"""The robots that a command's TARGET names: a run's folder, or one robot's URL."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.model.errors import InputError

Target = Annotated[str, typer.Argument(metavar="TARGET", help="A running fleet's folder, or a robot's URL.")]
Robot = Annotated[int | None, typer.Option(metavar="ID", help="The robot to ask. [default: the first]")]


def is_url(target: str) -> bool:
    return "://" in target


def url_of(target: str, robot: int | None) -> str:
    from driftmap.fleet.folder import RunFolder

    if is_url(target):
        if robot is not None:
            raise InputError("a URL names one robot already; --robot goes with a fleet's folder")
        return target
    fleet = RunFolder(Path(target)).running_fleet()
    if robot is None:
        return fleet.robots[0].url
    if robot not in fleet.urls():
        raise InputError(f"the fleet has no robot {robot}")
    return fleet.urls()[robot]
