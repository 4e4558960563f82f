"""`driftmap rename`."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options


def rename(
    folder: Annotated[Path, typer.Argument(metavar="FOLDER", help="The disk of a robot that is stopped.")],
    new_id: Annotated[int, typer.Argument(metavar="NEW_ID", help="An id that no robot has had.")],
    first: Annotated[
        int | None,
        typer.Option("--from", metavar="SEQ", help="Where the new drive began, if the robot can't tell."),
    ] = None,
    engine: options.Engine = "clustered",
) -> None:
    """Give a robot's log a new id, after a new drive on a new or restored disk.

    It keeps all that the robot has acknowledged, and its map. If it is cut short, run it again.

    \b
    Example:
      driftmap rename disk0 7
      driftmap robot 7 --folder disk0 --port 9100 --peer 1=127.0.0.1:9101
    """
    from driftmap.engines.registry import engine_named
    from driftmap.robot import renaming

    if (done := renaming.rename(folder, new_id, engine_named(engine), first)) is None:
        typer.echo(f"{folder} is robot {new_id}'s already")
        return
    typer.echo(
        f"{folder} is now robot {new_id}'s. Start it as that, and post from seq {done.acknowledged + 1}."
    )
    if done.first:
        typer.echo(
            f"Seq {done.first} is now {done.first - done.shift}, and so on. Those before it stay robot"
            f" {done.robot}'s, and its whole log is kept in {folder / f'robot-{done.robot}'}."
        )
