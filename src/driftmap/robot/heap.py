"""Giving freed memory back to the system. A solve needs several times what it leaves, and glibc keeps it."""

import ctypes
import gc
import sys

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
# Blocks this large go back at once. Smaller ones are reused, and cost no faults.
OWN_MAPPING_BYTES = 4 * 2**20
YOUNG_OBJECTS = 20_000  # Between collections. A batch of measurements then dies before one has to visit it.

_libc = ctypes.CDLL(None) if sys.platform == "linux" else None


def tune_memory() -> None:
    """Call it before a second thread starts: the free end of a thread's own arena can't be trimmed."""
    gc.set_threshold(YOUNG_OBJECTS)
    if mallopt := getattr(_libc, "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)
        mallopt(_M_MMAP_THRESHOLD, OWN_MAPPING_BYTES)
        mallopt(_M_TRIM_THRESHOLD, 2 * OWN_MAPPING_BYTES)


def trim_heap() -> None:
    if malloc_trim := getattr(_libc, "malloc_trim", None):
        malloc_trim(0)
