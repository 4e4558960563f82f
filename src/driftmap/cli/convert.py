"""`driftmap convert`."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display


def convert(
    input: Annotated[
        list[str],
        typer.Argument(
            metavar="INPUT...", help="A scenario, a data set, a recording, or a ROS bag for each robot."
        ),
    ],
    out: Annotated[Path, typer.Option(metavar="DIR", help="A new or empty folder for the recording.")],
    robots: options.Robots = None,
    seed: options.Seed = None,
    settings: options.Set = None,
    gzip: Annotated[bool, typer.Option("--gzip", help="Compress the JSON lines.")] = False,
) -> None:
    """Save any input as a recording.

    \b
    Examples:
      driftmap convert shift --seed 7 --out shift-7
      driftmap convert intel.g2o --robots 8 --out intel-8
      driftmap convert a.mcap b.mcap --set odometry=/odom --set tags=/tf --out two
    """
    from driftmap.formats import open_source, write_recording
    from driftmap.world import Shift

    overrides = options.overrides_from(settings)
    with Display() as display:
        display.show("reading the input")
        source = open_source(*input, robots=robots, seed=seed, overrides=overrides, keyframes="steps")
        for note in getattr(source, "notes", ()):
            display.say(f"note: {note}")
        is_random = isinstance(source, Shift) or overrides.keys() & {"radio.flapping", "radio.outages"}
        if seed is not None and not is_random:
            display.say("note: the input is no scenario, so --seed is unused")
        count = write_recording(
            source, out, compress=gzip, progress=lambda part: display.show("writing", part)
        )
    typer.echo(
        f"{count:,} measurements of {len(source.robots)} robots over {source.duration_s:g} s are in {out}"
    )
