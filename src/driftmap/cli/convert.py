"""`driftmap convert`."""

from enum import StrEnum
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display


class Form(StrEnum):
    RECORDING = "recording"
    G2O = "g2o"
    JRL = "jrl"


def convert(
    input: Annotated[
        list[str],
        typer.Argument(
            metavar="INPUT...", help="A scenario, a data set, a recording, or a ROS bag for each robot."
        ),
    ],
    out: Annotated[
        Path, typer.Option(metavar="DIR", help="A new or empty folder, or a new .g2o or .jrl file.")
    ],
    to: Annotated[
        Form | None, typer.Option(help="What to write. [default: by the name of --out, or a recording]")
    ] = None,
    robots: options.Robots = None,
    seed: options.Seed = None,
    settings: options.Set = None,
    gzip: Annotated[bool, typer.Option("--gzip", help="Compress what is written.")] = False,
) -> None:
    """Save any input as a recording, or as a problem for another solver.

    \b
    Examples:
      driftmap convert shift --seed 7 --out shift-7
      driftmap convert intel.g2o --robots 8 --out intel-8
      driftmap convert demo --to g2o --out for-gtsam
      driftmap convert a.mcap b.mcap --set odometry=/odom --set tags=/tf --out two
    """
    from driftmap.formats import open_source, write_recording
    from driftmap.formats.text import suffix_of
    from driftmap.world import Shift

    overrides = options.overrides_from(settings)
    to = to or {".g2o": Form.G2O, ".jrl": Form.JRL}.get(suffix_of(out), Form.RECORDING)
    with Display() as display:
        display.show("reading the input")
        source = open_source(*input, robots=robots, seed=seed, overrides=overrides, keyframes="steps")
        for note in getattr(source, "notes", ()):
            display.say(f"note: {note}")
        is_random = isinstance(source, Shift) or overrides.keys() & {"radio.flapping", "radio.outages"}
        if seed is not None and not is_random:
            display.say("note: the input is no scenario, so --seed is unused")
        if to is Form.RECORDING:
            count = write_recording(source, out, compress=gzip, progress=partial(display.show, "writing"))
            fleet = f"{len(source.robots)} robots over {source.duration_s:g} s"
            told = [f"{count:,} measurements of {fleet} are in {out}"]
        else:
            from driftmap.comparing.saving import save_problem

            display.show("writing")
            told = save_problem(source, to, out, gzip)
    typer.echo("\nnote: ".join(told))
