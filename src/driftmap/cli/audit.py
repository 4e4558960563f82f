"""`driftmap audit`."""

import math
from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display
from driftmap.cli.run import conclude


def audit(
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="The --out folder of a finished run.")],
    every_answer: Annotated[
        bool, typer.Option("--every-answer", help="Solve each distinct evidence, with no time limit.")
    ] = False,
    key_file: options.KeyFile = None,
) -> None:
    """Check a finished run's promises again, from what its folder holds.

    No robot runs, and report.json and report.html are written anew. For a run on many machines, give this
    command on each of them, for its own folder. The input must still be where the run found it.
    """
    from driftmap import launch
    from driftmap.audit.auditor import Limits

    limits = Limits(unsettled_s=math.inf) if every_answer else Limits()
    try:
        with Display() as display:
            report = launch.audit_again(folder, options.fleet_key_from(key_file), limits, display)
    except launch.Stopped as stop:
        raise typer.Exit(128 + stop.number) from None
    conclude(report, folder)
