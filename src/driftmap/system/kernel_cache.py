"""Numba's cache of compiled kernels, made safe against upgrades, read-only installs and power cuts.

Numba has no public way to do any of this, so `tests/test_compiling.py` holds each part to its effect.
"""

import hashlib
import os
import pickle
import re
import stat
import sys
import tempfile
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

from numba.core import caching

_IMPORT = re.compile(r"^(?:from ([\w.]+) )?import (\([^)]*\)|.*)", re.MULTILINE)


class _TemporaryFolder(caching.InTreeCacheLocator):
    """For when neither the package nor the home folder can be written to."""

    def __init__(self, function: Callable[..., object], source: str) -> None:
        super().__init__(function, source)
        self._root = Path(tempfile.gettempdir(), f"driftmap-kernels-{os.getuid()}")
        self._cache_path = str(self._root / self.get_suitable_cache_subpath(source))

    def ensure_cache_path(self) -> None:
        self._root.mkdir(mode=0o700, exist_ok=True)
        found = self._root.lstat()
        if found.st_uid != os.getuid() or not stat.S_ISDIR(found.st_mode) or found.st_mode & 0o077:
            raise PermissionError(f"{self._root} is not this user's alone, and what it holds would be run")
        super().ensure_cache_path()


class _Places(caching.CompileResultCacheImpl):
    _locator_classes = [*caching.CompileResultCacheImpl._locator_classes, _TemporaryFolder]  # noqa: RUF012


class KernelCache(caching.FunctionCache):
    """It is stale once any source that the kernel could draw on has changed, not only its own file."""

    _impl_class = _Places

    def __init__(self, function: Callable[..., object]) -> None:
        super().__init__(function)
        self._cache_file._source_stamp = self._cache_file._source_stamp, _stamp(function.__module__)

    def load_overload(self, signature: object, context: object) -> Any:
        try:
            return super().load_overload(signature, context)
        except (EOFError, pickle.UnpicklingError, OSError):  # Numba doesn't sync its files.
            self._forget()
            return None

    def save_overload(self, signature: object, result: object) -> None:
        try:
            super().save_overload(signature, result)
        except OSError:  # The index is written first, and may now name an older kernel's code.
            self._forget()

    def _forget(self) -> None:
        with suppress(OSError):
            os.unlink(self._cache_file._index_path)


@cache
def _stamp(module: str) -> bytes:
    """Of a module, and of all that it imports from its own package, directly or not."""
    reached, waiting = {module}, [module]
    while waiting:
        new = _imports(waiting.pop()) - reached
        reached |= new
        waiting += new
    return hashlib.sha256(b"".join(_source(name) for name in sorted(reached))).digest()


@cache
def _imports(module: str) -> frozenset[str]:
    """Going by the files alone, so that it doesn't depend on what has been imported so far."""
    names = set()
    for origin, items in _IMPORT.findall(_source(module).decode()):
        names |= {origin, *(f"{origin}.{item}".lstrip(".") for item in re.findall(r"[\w.]+", items))}
    package = module.partition(".")[0]
    return frozenset(name for name in names if name.partition(".")[0] == package and _source(name))


@cache
def _source(module: str) -> bytes:
    """Empty if there is no such module."""
    package, *inner = module.split(".")
    for folder in getattr(sys.modules.get(package), "__path__", ()):
        for path in Path(folder, *inner, "__init__.py"), Path(folder, *inner).with_suffix(".py"):
            with suppress(OSError):
                return path.read_bytes()
    return b""
