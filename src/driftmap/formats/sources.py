"""Tells what kind of input a name or path is, and opens it."""

from collections.abc import Mapping
from pathlib import Path

from driftmap.formats.recording import Recording
from driftmap.model.errors import InputError
from driftmap.model.source import Source
from driftmap.world import Shift, load_scenario, scenario_names


def open_source(
    name_or_path: str | Path,
    *,
    robots: int | None = None,
    seed: int | None = None,
    overrides: Mapping[str, object] | None = None,
) -> Source:
    path = Path(name_or_path)
    if name_or_path in scenario_names() or path.suffix.lower() in (".toml", ".json"):
        given = {key: value for key, value in {"robots": robots, "seed": seed}.items() if value is not None}
        return Shift(load_scenario(name_or_path, {**(overrides or {}), **given}))
    if (path / "robots").is_dir():
        return Recording(path)
    raise InputError(
        f"{path} is no file, folder or scenario; the scenarios are {', '.join(scenario_names())}"
    )
