"""Giving freed memory back to the system. A solve needs several times what it leaves, and glibc keeps it."""

import ctypes
import sys

_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None) if sys.platform == "linux" else None


def trim_heap() -> None:
    if _malloc_trim is not None:
        _malloc_trim(0)
