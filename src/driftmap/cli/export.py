"""`driftmap export`."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.target import is_url


def export(
    target: Annotated[
        str, typer.Argument(metavar="DIR", help="A fleet's --out folder, or one robot's folder or URL.")
    ],
    out: Annotated[
        Path | None, typer.Option(metavar="DIR", help="A new or empty folder. [default: DIR/export]")
    ] = None,
    robot: Annotated[
        int | None,
        typer.Option(metavar="ID", help="Save only this robot's map. [default: the whole fleet's]"),
    ] = None,
    crs: Annotated[
        str | None,
        typer.Option(
            "--crs",
            metavar="NAME",
            help="The GeoJSON's coordinate system, such as EPSG:32634. [default: the input's]",
        ),
    ] = None,
    engine: Annotated[
        str, typer.Option(metavar="NAME", help="For one robot's folder: the engine that it was started with.")
    ] = "clustered",
    key_file: options.KeyFile = None,
) -> None:
    """Save a fleet's map and paths for other tools.

    Writes landmarks, their 95% ellipses, paths and tunnels as GeoJSON, landmarks as CSV, paths as TUM
    trajectories, both as g2o vertices, and the truth if it is known. Stopped robots are read from disk.

    \b
    Examples:
      driftmap export first
      driftmap export first --robot 2 --crs EPSG:32634 --out for-qgis
    """
    from driftmap.fleet.folders.shifts import day_of
    from driftmap.fleet.results import results_in
    from driftmap.formats.export import write_exports
    from driftmap.formats.text import require_unused

    folder = target if is_url(target) else Path(target)
    out = out or Path("" if is_url(target) else target, "export")
    require_unused(out)
    fleet_key = options.fleet_key_from(key_file)
    landmarks, trajectories, source, notes = results_in(folder, robot, fleet_key, engine)
    done, *more = write_exports(landmarks, trajectories, out, source, crs, day_of(source))
    typer.echo(done)
    for note in notes + more:
        typer.echo(f"note: {note}")
