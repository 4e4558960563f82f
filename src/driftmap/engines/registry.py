"""Engines by name: the two built in, and anyone else's as `package.module:factory`.

A name may end in parameters, as in `loopy(damping=0.5)`. They are the factory's keyword arguments.
"""

import inspect
import re
from collections.abc import Callable, Mapping
from functools import partial
from importlib import import_module
from types import ModuleType
from typing import Any

import msgspec

from driftmap.engines.base import EngineFactory
from driftmap.model.errors import InputError

DEFAULT_ENGINE = "clustered"
BUILT_IN = {
    "clustered": "driftmap.engines.clustered:ClusteredEngine",
    "loopy": "driftmap.engines.loopy:LoopyEngine",
}
_PREFIX = "engine."


def comma_separated(text: str) -> list[str]:
    """Split at each comma that is not inside brackets."""
    parts, depth = [""], 0
    for letter in text:
        depth += (letter in "([{") - (letter in ")]}")
        if letter == "," and depth <= 0:
            parts.append("")
        else:
            parts[-1] += letter
    return [part.strip() for part in parts]


def with_parameters(name: str, settings: Mapping[str, object]) -> tuple[str, dict[str, object]]:
    """Moves the settings `engine.KEY` into the engine's name. Returns that, and the other settings."""
    plain, parameters = _parsed(name)
    parameters |= {
        key.removeprefix(_PREFIX): str(x) for key, x in settings.items() if key.startswith(_PREFIX)
    }
    listed = ",".join(f"{key}={value}" for key, value in parameters.items())
    others = {key: value for key, value in settings.items() if not key.startswith(_PREFIX)}
    return f"{plain}({listed})" if listed else plain, others


def plain_name_of(name: str) -> str:
    """The same for all names of one engine, whatever their parameters."""
    plain = _parsed(name)[0]
    return BUILT_IN.get(plain, plain)


def engine_named(name: str) -> EngineFactory:
    """What makes that engine from a `Setup`."""
    plain, parameters = _parsed(name)
    module, attribute = _located(plain)
    factory = getattr(module, attribute, None)
    if not callable(factory):
        raise InputError(f"engine {plain!r}: module {module.__name__} has no class or function {attribute!r}")
    return partial(factory, **_arguments(plain, factory, parameters)) if parameters else factory


def warm_up(name: str) -> None:
    """Imports the engine and runs its module's `warm_up`, if any, so that forked children share it."""
    engine_named(name)
    module = _located(_parsed(name)[0])[0]
    getattr(module, "warm_up", lambda: None)()


def _parsed(name: str) -> tuple[str, dict[str, str]]:
    if not (found := re.fullmatch(r"([^(]*)\((.*)\)", name)):
        return name, {}
    pairs = [word.partition("=") for word in comma_separated(found[2]) if word]
    if not all(key and equals for key, equals, _ in pairs):
        raise InputError(f"engine {name!r}: parameters are KEY=VALUE, as in loopy(damping=0.5)")
    return found[1].strip(), {key.strip(): value.strip() for key, _, value in pairs}


def _located(name: str) -> tuple[ModuleType, str]:
    """The module that holds the named engine, and the factory's name in it."""
    module, _, factory = BUILT_IN.get(name, name).partition(":")
    if not all(part.isidentifier() for part in [*module.split("."), factory]):
        raise InputError(f"unknown engine {name!r}: use {', '.join(BUILT_IN)} or package.module:factory")
    try:
        return import_module(module), factory
    except ImportError as error:
        raise InputError(f"engine {name!r} can't be imported ({error}); is it on PYTHONPATH?") from error


def _arguments(name: str, factory: Callable[..., object], given: Mapping[str, str]) -> dict[str, Any]:
    """A value is JSON or else plain text, and is checked against its parameter's annotation."""
    _, *parameters = inspect.signature(factory, eval_str=True).parameters.values()
    known = {p.name: p for p in parameters if p.kind in (p.POSITIONAL_OR_KEYWORD, p.KEYWORD_ONLY)}
    rest = next((p for p in parameters if p.kind is p.VAR_KEYWORD), None)
    arguments = {}
    for key, text in given.items():
        if (parameter := known.get(key, rest)) is None:
            raise InputError(f"engine {name!r} has no parameter {key}; it has {', '.join(known) or 'none'}")
        kind = Any if parameter.annotation is parameter.empty else parameter.annotation
        try:
            arguments[key] = msgspec.convert(text if kind is str else _value_of(text), kind, strict=False)
        except msgspec.ValidationError as error:
            raise InputError(f"engine {name!r}: {key}: {error}") from None
    return arguments


def _value_of(text: str) -> object:
    try:
        return msgspec.json.decode(text)
    except msgspec.DecodeError:
        return text
