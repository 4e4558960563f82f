"""Engines by name: the two built in, and anyone else's as `package.module:factory`."""

from importlib import import_module
from types import ModuleType

from driftmap.engines.base import EngineFactory
from driftmap.model.errors import InputError

DEFAULT_ENGINE = "clustered"
BUILT_IN = {
    "clustered": "driftmap.engines.clustered:ClusteredEngine",
    "loopy": "driftmap.engines.loopy:LoopyEngine",
}


def _located(name: str) -> tuple[ModuleType, str]:
    """The module that holds the named engine, and the factory's name in it."""
    module, _, factory = BUILT_IN.get(name, name).partition(":")
    if not all(part.isidentifier() for part in [*module.split("."), factory]):
        raise InputError(f"unknown engine {name!r}: use {', '.join(BUILT_IN)} or package.module:factory")
    try:
        return import_module(module), factory
    except ImportError as error:
        raise InputError(f"engine {name!r} can't be imported ({error}); is it on PYTHONPATH?") from error


def engine_named(name: str) -> EngineFactory:
    """What makes that engine from a `Setup`."""
    module, attribute = _located(name)
    factory = getattr(module, attribute, None)
    if not callable(factory):
        raise InputError(f"engine {name!r}: module {module.__name__} has no class or function {attribute!r}")
    return factory


def warm_up(name: str, small: bool = False) -> None:
    """Imports the engine and runs its module's `warm_up`, if it has one, so that forked children share it.

    Before a `small` run its `warm_up_small` is preferred, which may leave out what only large ones reach.
    """
    engine_named(name)
    module = _located(name)[0]
    whole = getattr(module, "warm_up", lambda: None)
    (getattr(module, "warm_up_small", whole) if small else whole)()
