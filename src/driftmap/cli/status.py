"""`driftmap status`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from driftmap.cli import options
from driftmap.cli.target import Target, is_url

if TYPE_CHECKING:
    from driftmap.model.answers import Status

_HEADINGS = ("robot", "state", "stored", "peers", "peer age", "why")


def status(
    target: Target,
    as_json: Annotated[bool, typer.Option("--json", help="Print each robot's whole status.")] = False,
    key_file: options.KeyFile = None,
) -> None:
    """Show which robots are settled, catching up or stalled, and why.

    Exits 1 if no robot answers.
    """
    from concurrent.futures import ThreadPoolExecutor

    import msgspec

    from driftmap.fleet.folder import RunFolder

    key = options.fleet_key_from(key_file)
    urls: dict[int | None, str] = {None: target}
    states: dict[int | None, str] = {}
    if not is_url(target):
        fleet = RunFolder(Path(target)).running_fleet()
        urls = dict(sorted(fleet.urls().items()))
        states = {entry.id: entry.state for entry in fleet.robots}
    with ThreadPoolExecutor(32) as pool:
        found = list(pool.map(lambda robot: _ask(robot, urls[robot], states.get(robot), key), urls))
    typer.echo(msgspec.json.encode(found) if as_json else _table([*map(_row, found)]) + _split(found))
    raise typer.Exit(1 if all(isinstance(each, dict) for each in found) else 0)


def _ask(robot: int | None, url: str, state: str | None, fleet_key: str) -> "Status | dict[str, object]":
    from driftmap.client import RobotClient, RobotError

    if state in ("down", "paused"):
        return {"robot": robot, "state": state, "reason": ""}
    try:
        with RobotClient(url, fleet_key=fleet_key, patience_s=0, timeout_s=5) as client:
            return client.status()
    except RobotError as error:
        return {
            "robot": robot,
            "state": "starting" if error.status == 503 else "no answer",
            "reason": str(error),
        }


def _row(found: "Status | dict[str, object]") -> tuple[object, ...]:
    if isinstance(found, dict):
        return (
            "-" if found["robot"] is None else found["robot"],
            found["state"],
            "-",
            "-",
            "-",
            found["reason"],
        )
    age = "-" if found.peer_age_s is None else f"{found.peer_age_s:.1f} s"
    return (
        found.robot,
        found.state.replace("_", " "),
        found.acknowledged + 1,
        len(found.peers),
        age,
        found.reason,
    )


def _split(found: "list[Status | dict[str, object]]") -> str:
    """A line that names the radio groups, if there are several. Each robot's state is about its own alone."""
    from driftmap.audit.network import groups_of
    from driftmap.model.source import LinkEvent

    reach = {each.robot: set(each.peers) for each in found if not isinstance(each, dict)}
    links = (LinkEvent(0.0, a, b, True) for a in reach for b in reach[a] if a < b and a in reach.get(b, ()))
    if len(groups := groups_of(reach, links)) < 2:
        return ""
    named = "; ".join(f"robot{'s' * (len(group) > 1)} {', '.join(map(str, group))}" for group in groups)
    return (
        f"\n\nThe fleet is split, and a robot settles with its own group. {len(groups)} radio groups: {named}"
    )


def _table(rows: list[tuple[object, ...]]) -> str:
    cells = [[str(cell) for cell in row] for row in (_HEADINGS, *rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)
