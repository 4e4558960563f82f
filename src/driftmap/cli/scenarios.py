"""`driftmap scenarios`."""

from typing import Annotated

import typer

from driftmap.model.errors import InputError


def scenarios(
    name: Annotated[str | None, typer.Argument(metavar="NAME", help="Print this one's TOML file.")] = None,
) -> None:
    """List the built-in scenarios, or print one as TOML.

    For example: driftmap scenarios rejoin > mine.toml
    """
    from driftmap.world.scenario import BUILT_IN, load_scenario, scenario_names

    if name is None:
        for each in scenario_names():
            scenario = load_scenario(each)
            typer.echo(
                f"{each:<20}{scenario.robots:>4} robots{scenario.duration_s:>6g} s  {scenario.description}"
            )
    elif name in scenario_names():
        typer.echo((BUILT_IN / f"{name}.toml").read_text(encoding="utf-8"), nl=False)
    else:
        raise InputError(f"no scenario is called {name!r}; try one of {', '.join(scenario_names())}")
