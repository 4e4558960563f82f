"""The `driftmap` command.

Each command is a function of the same name in a module of the same name. All of them are imported for
`--help`, so a command imports NumPy, aiohttp and the rest of the package inside its function.
"""

import os
import sys
from importlib import import_module
from typing import Annotated

import typer

from driftmap.cli.groups import with_groups_spelt_out
from driftmap.cli.output import expendable
from driftmap.fleet.errors import FleetError
from driftmap.model.errors import InputError

COMMANDS = (
    "run",
    "up",
    "finish",
    "audit",
    "fault",
    "add",
    "status",
    "query",
    "token",
    "export",
    "robot",
    "ros",
    "rename",
    "scenarios",
    "convert",
    "plan",
    "check",
    "search",
    "sweep",
)

app = typer.Typer(
    help="A fleet of robot processes that maps a mine with no central solver. Try: driftmap run --out first",
    no_args_is_help=True,
    add_completion=False,
    rich_markup_mode=None,
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110},
)


def _print_version(is_wanted: bool) -> None:
    if is_wanted:
        typer.echo(f"driftmap {import_module('importlib.metadata').version('driftmap')}")
        raise typer.Exit


@app.callback()
def _options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the release.")
    ] = False,
) -> None:
    pass


for name in COMMANDS:
    app.command(name)(with_groups_spelt_out(getattr(import_module(f"{__name__}.{name}"), name)))


def main() -> None:
    """Exits with 2 for bad input and 1 for a failure, each with a message in place of a traceback."""
    if os.name != "posix":
        sys.exit("driftmap: it needs Linux or macOS; on Windows, use WSL")
    # Every robot is a process; a BLAS thread pool in each would swamp the machine. NumPy is not loaded yet.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stderr = expendable(sys.stderr)
    try:
        app(prog_name="driftmap")
    except (InputError, FleetError, OSError) as error:
        print(f"driftmap: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)
