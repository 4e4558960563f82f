"""Who may order a fault or a new vehicle. A wipe destroys data, so nothing overheard may be enough."""

import hmac
import secrets
from collections import deque

from aiohttp import web

from driftmap.model.errors import InputError
from driftmap.system.callers import is_another_user
from driftmap.system.tokens import PROOF_HEADER, proof_of

_OPEN_CHALLENGES = 1024


class ForbiddenError(InputError):
    """The caller may give no order."""


def require_own_user(request: web.Request) -> None:
    """For a server on loopback that has no secret to ask for."""
    own, caller = request.get_extra_info("sockname"), request.get_extra_info("peername")
    if not caller or is_another_user(own, caller):
        raise ForbiddenError("only the user who started a fleet with no key may give it orders")


class Orders:
    """With a key, an order answers a fresh challenge. With none, it comes from the fleet's own user."""

    def __init__(self, fleet_key: str) -> None:
        self._fleet_key = fleet_key
        self._open = deque[str](maxlen=_OPEN_CHALLENGES)

    def challenge(self) -> str:
        """It serves one order."""
        self._open.append(secrets.token_hex(16))
        return self._open[-1]

    async def body_of(self, request: web.Request) -> bytes:
        """Raises `ForbiddenError` unless the caller may give that order."""
        body = await request.read()
        if not self._fleet_key:
            require_own_user(request)
            return body
        shown = request.headers.get(PROOF_HEADER, "")
        challenge = shown.partition(" ")[0]
        if challenge not in self._open or not self._proves(shown, challenge, request.path, body):
            raise ForbiddenError("an order needs the fleet key, and no token will do; use `driftmap fault`")
        self._open.remove(challenge)
        return body

    def _proves(self, shown: str, challenge: str, path: str, body: bytes) -> bool:
        proof = proof_of(self._fleet_key, challenge, path, body)
        return hmac.compare_digest(shown.encode(errors="replace"), proof.encode())
