"""`driftmap ros`."""

import os
import re
import signal
import sys
import threading
from functools import partial
from pathlib import Path
from typing import Annotated
from urllib.parse import quote, urlsplit

import typer

from driftmap.cli import options
from driftmap.cli.output import expendable
from driftmap.model.errors import InputError

_TOPIC = re.compile(r"(/[A-Za-z_]\w*)+", re.ASCII)


def ros(
    url: Annotated[str, typer.Argument(metavar="URL", help="The vehicle's own robot.")],
    settings: options.Set = None,
    folder: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="Where it keeps its queue. By default that is in ~/.local/state."),
    ] = None,
    map_frame: Annotated[str, typer.Option(metavar="NAME", help="The frame that it publishes.")] = "map",
    tf_topic: Annotated[str, typer.Option(metavar="TOPIC", help="For the transform.")] = "/tf",
    pose_topic: Annotated[str, typer.Option(metavar="TOPIC", help="For the pose.")] = "/driftmap/pose",
    wait: Annotated[
        float, typer.Option(metavar="S", min=0, help="How long the settings may fit no topic at the start.")
    ] = 15.0,
    key_file: options.KeyFile = None,
) -> None:
    """Join a ROS 2 vehicle to its robot, until Ctrl-C.

    It posts the odometry and the tags' detections, with the settings of bags, and publishes the transform
    from map to odom and the pose with its covariance.

    \b
    Example:
      driftmap ros http://127.0.0.1:9100 --set odometry=/odom --set tags=/tf --set surveys=tags.csv
    """
    from driftmap.client import RobotClient

    try:
        from driftmap.bridge.running import Names, run
    except ImportError as error:
        raise InputError(f"the bridge needs driftmap's extra `ros`, which has {error.name}") from None

    names = Names(map_frame, *(f"/{topic.lstrip('/')}" for topic in (tf_topic, pose_topic)))
    if odd := [topic for topic in names[1:] if not _TOPIC.fullmatch(topic)]:
        raise InputError(f"{odd[0]} is no name of a ROS topic")
    stop = threading.Event()
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, lambda *_: threading.Thread(target=stop.set).start())
    robot = RobotClient(url, fleet_key=options.fleet_key_from(key_file), patience_s=0.0)
    state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    folder = folder or state / "driftmap" / f"ros-{quote(urlsplit(url).netloc.replace(':', '-'), safe='')}"
    say = partial(typer.echo, file=expendable(sys.stderr))
    run(robot, folder, options.overrides_from(settings), names, wait, say, stop)
