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
    # It checks the unsettled answers that the limit of 300 s left out. It is off because each takes a batch
    # solve. Use it when the report calls a promise unchecked for that reason. See journal/switches.md.
    every_answer: Annotated[
        bool, typer.Option("--every-answer", help="Solve each distinct evidence, with no time limit.")
    ] = False,
    answers: Annotated[
        Path | None,
        typer.Option(metavar="FOLDER", help="Score another solver's TUM files, one for each robot, instead."),
    ] = None,
    key_file: options.KeyFile = None,
) -> None:
    """Check a finished run's promises again, from what its folder holds.

    No robot runs, and report.json and report.html are written anew. For a run on many machines, give this
    command on each of them, for its own folder. The input must still be where the run found it.

    With --answers, it prints the cost and the errors of those paths beside the fleet's and the batch
    solution's, and saves them in scores.json. `convert --to` gives the other solver its problem.
    """
    if answers:
        from driftmap.comparing.scores import score_answers

        with Display() as display:
            scores = score_answers(folder, answers, display)
        typer.echo(scores)
        return
    from driftmap import launch
    from driftmap.audit.auditor import Limits

    limits = Limits(unsettled_s=math.inf) if every_answer else Limits()
    try:
        with Display() as display:
            report = launch.audit_again(folder, options.fleet_key_from(key_file), limits, display)
    except launch.Stopped as stop:
        raise typer.Exit(128 + stop.number) from None
    conclude(report, folder)
