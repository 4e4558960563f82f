"""Which machines are one fleet. Options, ports and the key can't tell: the next fleet may have the same.

A machine takes a name when it is first in a shift with another, and keeps it in its folder with those of the
others. Two machines are strangers if either knows another name for the other's place. A name begins with a
hash of the folder's path, so that a machine which has lost its folder can claim its place again. If the
folder has been moved, the others go by the path that they last heard of.
"""

import hashlib
import secrets
from collections.abc import Callable, Mapping
from pathlib import Path


def claim_of(folder: Path) -> str:
    return hashlib.sha256(bytes(folder)).hexdigest()[:8]


def new_name(claim: str) -> str:
    return claim + secrets.token_hex(8)


class Roster:
    """The names by index. `keep` is given them whenever they change."""

    def __init__(
        self,
        index: int,
        claim: str = "",
        names: Mapping[int, str] = {},
        keep: Callable[[dict[int, str]], None] = lambda names: None,
    ) -> None:
        self.names = dict(names)
        self.claim, self._index, self._keep = claim, index, keep
        self.claims: dict[int, str] = {}  # As last heard from each machine that has its name.

    @property
    def has_name(self) -> bool:
        return self._index in self.names

    @property
    def own(self) -> str:
        """This machine's name or, until it has one, its claim."""
        return self.names.get(self._index, self.claim)

    def take_name(self) -> None:
        self.learn({self._index: new_name(self.claim)})

    def learn(self, names: Mapping[int, str]) -> None:
        if names.keys() - self.names.keys():
            self.names = {**names, **self.names}
            self._keep(self.names)

    def has_place_for(self, index: int, name_or_claim: str) -> bool:
        is_named = self.names.get(index, name_or_claim).startswith(name_or_claim)
        return is_named or self.claims.get(index) == name_or_claim
