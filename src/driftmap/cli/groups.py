"""Groups of options that `run`, `up` and `check` take whole, and the plan that they add up to."""

import functools
import inspect
from collections.abc import Callable
from dataclasses import dataclass, is_dataclass, replace
from pathlib import Path
from typing import TYPE_CHECKING, Any

from driftmap.cli import options
from driftmap.model.errors import InputError

if TYPE_CHECKING:
    from driftmap.fleet.plan import Plan
    from driftmap.launch import Site


@dataclass(frozen=True)
class Replay:
    """What the fleet is, and what it is fed."""

    input: options.Input = None
    robots: options.Robots = None
    seed: options.Seed = None
    speed: options.Speed = "1"
    engine: options.FleetEngine = None
    settings: options.Set = None

    def plan(self, **rest: Any) -> "Plan":
        from driftmap.engines.registry import DEFAULT_ENGINE, with_parameters
        from driftmap.fleet.plan import Plan

        engine, overrides = with_parameters(
            self.engine or DEFAULT_ENGINE, options.overrides_from(self.settings)
        )
        asked: dict[str, Any] = {
            "input": "demo" if self.input is None else self.input,
            "robots": self.robots,
            "seed": self.seed,
            "speed": _speed_from(self.speed),
            "engine": engine,
            "overrides": overrides,
        }
        return Plan(**asked | rest)


def _speed_from(text: str) -> float | str:
    try:
        return text if text == "max" else float(text)
    except ValueError:
        raise InputError(f"--speed must be a positive number or max, not {text}") from None


@dataclass(frozen=True)
class Machines:
    """Where the fleet runs."""

    hosts: options.Hosts = "127.0.0.1"
    index: options.Index = None
    base_port: options.BasePort = None
    patience: options.Patience = 60.0
    key_file: options.KeyFile = None

    def place(
        self, replay: Replay, out: Path | None, overwrite: bool, after: Path | None = None, **rest: Any
    ) -> "tuple[Plan, Site]":
        """The whole fleet's plan, and this machine's part in it."""
        from driftmap.fleet.folders.claim import engine_in
        from driftmap.launch import Site

        if (out := out or after) is None:
            raise InputError("give --out DIR, the folder for the robots' disks and the results")
        hosts, index, base_port = options.placement_from(self.hosts, self.index, self.base_port)
        out, after = options.folder_from(out, index), after and options.folder_from(after, index)
        rest["after"] = after and str(after.resolve())
        if after and replay.engine is None:
            replay = replace(replay, engine=engine_in(after) or engine_in(out))
        plan = replay.plan(hosts=hosts, base_port=base_port, patience_s=self.patience, **rest)
        key = options.fleet_key_from(self.key_file)
        return plan, Site(out, index, key, overwrite)


def with_groups_spelt_out(command: Callable[..., None]) -> Callable[..., None]:
    """Typer reads a command's options off its signature, so each group's fields must stand there."""
    parameters = inspect.signature(command).parameters.values()
    groups: dict[str, Any] = {
        each.name: each.annotation for each in parameters if is_dataclass(each.annotation)
    }
    fields = {name: inspect.signature(group).parameters for name, group in groups.items()}

    @functools.wraps(command)
    def call(**values: Any) -> None:
        for name, group in groups.items():
            values[name] = group(**{field: values.pop(field) for field in fields[name]})
        command(**values)

    spelt_out = [
        field.replace(kind=inspect.Parameter.KEYWORD_ONLY)
        for each in parameters
        for field in (fields[each.name].values() if each.name in groups else [each])
    ]
    call.__signature__ = inspect.Signature(spelt_out)  # type: ignore[attr-defined]
    call.__annotations__ = {each.name: each.annotation for each in spelt_out}
    return call
