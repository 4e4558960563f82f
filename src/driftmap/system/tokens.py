"""What an HTTP call carries in place of the fleet key, which signs datagrams and so must not be overheard."""

import hmac

PROOF_HEADER = "Driftmap-Proof"


def token_of(fleet_key: str) -> str:
    return hmac.digest(fleet_key.encode(), b"driftmap HTTP token", "sha256").hex()


def proof_of(fleet_key: str, challenge: str, path: str, body: bytes) -> str:
    """Shows that one who has the key gives this very order. It begins with the challenge and a space."""
    order = f"driftmap order {challenge} {path} ".encode() + body
    return f"{challenge} {hmac.digest(fleet_key.encode(), order, 'sha256').hex()}"


def authorization(fleet_key: str) -> dict[str, str]:
    """The header, or none if there is no key."""
    return {"Authorization": f"Bearer {token_of(fleet_key)}"} if fleet_key else {}
