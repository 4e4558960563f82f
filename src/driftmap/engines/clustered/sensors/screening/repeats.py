"""Tells the exact repeats among all the measurements that lie on no block, however far apart they come."""

import hashlib
from collections.abc import Sequence

import msgspec
import numpy as np

from driftmap.engines.clustered.path.issued import among, united
from driftmap.model.measurements import Measurement

_DIGEST = np.dtype("<i8")
_PAGE_DIGESTS = 256


class Digests:
    """Eight bytes for each different measurement, in pages that fill in turn."""

    def __init__(self, pages: Sequence[bytes] = ()) -> None:
        self._full = np.sort(np.frombuffer(b"".join(pages[:-1]), _DIGEST)).astype(np.int64)
        self._open = dict.fromkeys(np.frombuffer(b"".join(pages[-1:]), _DIGEST).tolist())
        self._unnoted: dict[int, bytes] = {}

    def add(self, m: Measurement) -> bool:
        """Returns whether it had one that says the same."""
        said = msgspec.msgpack.encode(msgspec.structs.replace(m, seq=0, t=0.0))
        digest = int.from_bytes(hashlib.blake2b(said, digest_size=_DIGEST.itemsize).digest(), signed=True)
        if digest in self._open or among(self._full, np.array([digest]))[0]:
            return True
        if len(self._open) == _PAGE_DIGESTS:
            self._unnoted |= self._open_page()
            self._full, self._open = united(self._full, np.array([*self._open])), {}
        self._open[digest] = None
        return False

    def take_pages(self) -> dict[int, bytes]:
        """By number: those that have filled since the last call, and the open one."""
        filled, self._unnoted = self._unnoted, {}
        return filled | self._open_page()

    def _open_page(self) -> dict[int, bytes]:
        return {len(self._full) // _PAGE_DIGESTS: np.array([*self._open], _DIGEST).tobytes()}
