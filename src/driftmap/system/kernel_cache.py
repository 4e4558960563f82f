"""Numba's cache of compiled kernels, made safe against upgrades, read-only installs and power cuts.

Numba has no public way to do any of this, so `tests/test_compiling.py` holds each part to its effect.
"""

import hashlib
import os
import pickle
import re
import secrets
import stat
import sys
import tempfile
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

import numba
from numba.core import caching, serialize

Key = tuple[object, object, object]  # A kernel's signature, its processor and its bytecode.

_CHECKSUM_BYTES = 32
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


class _Files:
    """One file for each signature, with a checksum. Nothing is synced, and damaged code would crash."""

    def __init__(self, stem: Path, stamp: object) -> None:
        self._stem, self._stamp = stem, repr((numba.__version__, stamp)).encode()

    def save(self, key: Key, kernel: object) -> None:
        body, path = serialize.dumps((key, kernel)), self._path(key)
        partial = path.with_suffix(f".{secrets.token_hex(8)}")
        try:
            partial.write_bytes(self._checksum(body) + body)
            partial.replace(path)
        finally:
            partial.unlink(missing_ok=True)

    def load(self, key: Key) -> object:
        """None if the file is damaged, or was made from other source."""
        stored = self._path(key).read_bytes()
        if self._checksum(body := stored[_CHECKSUM_BYTES:]) != stored[:_CHECKSUM_BYTES]:
            return None
        saved_key, kernel = pickle.loads(body)
        return kernel if saved_key == key else None

    def _path(self, key: Key) -> Path:
        signature, target, _ = key
        return Path(f"{self._stem}.{hashlib.sha256(repr((signature, target)).encode()).hexdigest()[:16]}.nbc")

    def _checksum(self, body: bytes) -> bytes:
        return hashlib.sha256(self._stamp + body).digest()


class KernelCache(caching.FunctionCache):
    """It is stale once any source that the kernel could draw on has changed, not only its own file."""

    _impl_class = _Places

    def __init__(self, function: Callable[..., object]) -> None:
        super().__init__(function)
        stamp = self._impl.locator.get_source_stamp(), _stamp(function.__module__)
        self._cache_file: Any = _Files(Path(self._cache_path, self._impl.filename_base), stamp)

    def load_overload(self, signature: object, context: object) -> Any:
        with suppress(OSError):
            return super().load_overload(signature, context)

    def save_overload(self, signature: object, result: object) -> None:
        with suppress(OSError):
            super().save_overload(signature, result)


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
