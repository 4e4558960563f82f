"""What an HTTP call carries in place of the fleet key, which signs datagrams and so must not be overheard."""

import hmac


def token_of(fleet_key: str) -> str:
    return hmac.digest(fleet_key.encode(), b"driftmap HTTP token", "sha256").hex()


def authorization(fleet_key: str) -> dict[str, str]:
    """The header, or none if there is no key."""
    return {"Authorization": f"Bearer {token_of(fleet_key)}"} if fleet_key else {}
