"""`driftmap token`."""

import typer

from driftmap.cli import options
from driftmap.model.errors import InputError
from driftmap.system.tokens import token_of


def token(key_file: options.KeyFile = None) -> None:
    """Print the token that lets an HTTP call in, for curl or Prometheus.

    It follows from the fleet key, but does not give the key away.

    \b
    Example:
      curl -H "Authorization: Bearer $(driftmap token)" http://robot3:9000/v1/status
    """
    if not (key := options.fleet_key_from(key_file)):
        raise InputError(f"there is no fleet key: set {options.KEY_VARIABLE}, or give --key-file")
    typer.echo(token_of(key))
