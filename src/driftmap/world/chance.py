"""Random numbers that are a function of a seed, a purpose and some counters.

Nothing is consumed, so any part of any stream can be drawn alone, in any order and in chunks of any size.
The mixing function is SplitMix64's (Steele, Lea and Flood, 2014).
"""

import hashlib

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

from driftmap.model.arrays import Floats, Ints

_GOLDEN = np.uint64(0x9E3779B97F4A7C15)


def _mixed(bits: NDArray[np.uint64]) -> NDArray[np.uint64]:
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))


class Chance:
    def __init__(self, *names: int | str) -> None:
        self._names = names

    def of(self, *names: int | str) -> "Chance":
        """An independent source, such as one robot's."""
        return Chance(*self._names, *names)

    def _key(self, purpose: str) -> int:
        text = "/".join(map(str, (*self._names, purpose)))
        return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest(), "little")

    def generator(self, purpose: str) -> np.random.Generator:
        """An ordinary generator, for things that are drawn once and whole."""
        return np.random.default_rng(self._key(purpose))

    def uniform(self, purpose: str, *counters: Ints | int) -> Floats:
        """One number strictly between 0 and 1 for each combination of the counters, which broadcast."""
        bits = np.array([self._key(purpose)], dtype=np.uint64)
        for counter in counters:
            bits = _mixed(bits + np.atleast_1d(counter).astype(np.uint64) * _GOLDEN)
        return ((bits >> np.uint64(12)) + 0.5) / 2.0**52

    def below(self, limit: Ints | int, purpose: str, *counters: Ints | int) -> Ints:
        """Whole numbers from 0 to `limit` - 1."""
        return (self.uniform(purpose, *counters) * limit).astype(np.int64)

    def vectors(self, size: int, purpose: str, *counters: Ints) -> Floats:
        """A row of `size` standard normal numbers for each combination of the counters."""
        return ndtri(self.uniform(purpose, *(counter[:, None] for counter in counters), np.arange(size)))
