"""`driftmap convert`."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display


def convert(
    input: Annotated[str, typer.Argument(metavar="INPUT", help="Anything that run takes.")],
    out: Annotated[Path, typer.Option(metavar="DIR", help="A new or empty folder.")],
    robots: options.Robots = None,
    seed: options.Seed = None,
    settings: options.Set = None,
    gzip: Annotated[bool, typer.Option("--gzip", help="Compress the .jsonl files.")] = False,
) -> None:
    """Save a scenario or a data set as a recording.

    \b
    Examples:
      driftmap convert demo --seed 7 --out demo7
      driftmap convert intel.g2o --robots 5 --out intel5
    """
    from driftmap.formats import open_source, write_recording

    with Display() as display:
        display.show("reading the input")
        source = open_source(input, robots=robots, seed=seed, overrides=options.overrides_from(settings))
        for note in getattr(source, "notes", ()):
            display.say(note)
        display.show("writing the recording")
        write_recording(source, out, compress=gzip)
    typer.echo(f"{out}: {len(source.robots)} robots, {source.duration_s:g} s")
