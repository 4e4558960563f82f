"""`driftmap robot`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.output import expendable
from driftmap.model.errors import InputError


def robot(
    robot_id: Annotated[int, typer.Argument(metavar="ID", help="This robot's id.")],
    folder: Annotated[Path, typer.Option(metavar="DIR", help="Its disk. It resumes from what is there.")],
    port: Annotated[int, typer.Option(metavar="N", help="For HTTP over TCP, and the radio over UDP.")] = 0,
    peer: Annotated[
        list[str] | None, typer.Option(metavar="ID=HOST:PORT", help="A neighbour's UDP address; repeat it.")
    ] = None,
    host: Annotated[str, typer.Option(metavar="ADDRESS", help="The address to listen on.")] = "127.0.0.1",
    engine: options.Engine = "clustered",
    key_file: options.KeyFile = None,
    shared_channel: Annotated[
        bool, typer.Option("--shared-channel", help="Its radio takes turns on the air with all in range.")
    ] = False,
    relay: Annotated[
        bool,
        typer.Option("--relay", help="Be a fixed radio, which measures nothing and solves only if asked."),
    ] = False,
    tunnels: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="GeoJSON centre lines, for its page and for clearance."),
    ] = None,
    tunnel_width: Annotated[
        float | None, typer.Option(metavar="M", help="For the lines that have no width_m.")
    ] = None,
    tunnel_origin: Annotated[
        tuple[float, float] | None, typer.Option(metavar="X Y", help="The map's zero, in the drawing.")
    ] = None,
    tunnel_units: Annotated[
        str | None, typer.Option(metavar="UNIT", help="Of a drawing with no crs: m, cm, mm, ft or in.")
    ] = None,
) -> None:
    """Run one robot by itself, with no simulator, until Ctrl-C.

    It exchanges datagrams directly with the peers that it names, and with any that name it. They must have
    the same fleet key.

    \b
    Example, in two terminals:
      driftmap robot 0 --folder disk0 --port 9100 --peer 1=127.0.0.1:9101
      driftmap robot 1 --folder disk1 --port 9101 --peer 0=127.0.0.1:9100
    """
    from driftmap.robot.process import serve, url_of
    from driftmap.robot.settings import Listening, Settings

    peers: dict[int, list[tuple[str, int]]] = {}
    for number, address in map(_peer_from, peer or ()):
        peers.setdefault(number, []).append(address)
    settings = Settings(
        robot=robot_id,
        folder=str(folder),
        engine=engine,
        host=host,
        http_port=port,
        udp_port=port,
        peers=peers,
        fleet_key=options.fleet_key_from(key_file),
        shared_channel=shared_channel,
        is_relay=relay,
    )
    guide = None
    if tunnels:
        from driftmap.guide import DrawnMine

        guide = DrawnMine(tunnels, tunnel_width, tunnel_origin, tunnel_units, settings.fleet_key)
    elif (tunnel_width, tunnel_origin, tunnel_units) != (None, None, None):
        raise InputError("a tunnel's width, origin and units need a drawing; give --tunnels")

    def on_ready(at: Listening) -> None:
        if guide:
            guide.url = url_of(
                {"": "127.0.0.1", "0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host), at.http_port
            )
        typer.echo(f"robot {robot_id} answers at {at.url}; UDP port {at.udp_port}", expendable(sys.stdout))

    serve(settings, on_ready, guide=guide)


def _peer_from(text: str) -> tuple[int, tuple[str, int]]:
    peer, _, address = text.partition("=")
    host, _, port = address.rpartition(":")
    if not (peer.isdecimal() and host and port.isdecimal()):
        raise InputError(f"--peer takes ID=HOST:PORT, such as 1=127.0.0.1:9101, not {text!r}")
    return int(peer), (host.strip("[]"), int(port))
