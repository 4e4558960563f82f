"""`driftmap export`."""

from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from driftmap.cli import options
from driftmap.cli.target import Robot, is_url, url_of
from driftmap.fleet.errors import FleetError
from driftmap.model.errors import InputError

if TYPE_CHECKING:
    from driftmap.model.beliefs import Estimates
    from driftmap.model.measurements import Measurement

SUFFIXES = (".csv", ".geojson", ".tum")


def export(
    target: Annotated[str, typer.Argument(metavar="TARGET", help="A run's folder, or a robot's URL.")],
    file: Annotated[Path, typer.Argument(metavar="FILE", help=f"Its name ends in {', '.join(SUFFIXES)}.")],
    robot: Robot = None,
    key_file: options.KeyFile = None,
) -> None:
    """Save one robot's landmarks as CSV or GeoJSON, or its path as TUM text.

    A running robot gives every pose; a finished run's answers hold every 20th.

    \b
    Examples:
      driftmap export first landmarks.csv
      driftmap export live path.tum --robot 3
    """
    from driftmap.client import RobotClient, RobotError

    if file.suffix.lower() not in SUFFIXES:
        raise InputError(f"can't tell the format of {file}: end its name in {', '.join(SUFFIXES)}")
    if not is_url(target) and (Path(target) / "answers").is_dir():
        _export_answer(Path(target), robot, file)
        return
    with RobotClient(
        url_of(target, robot), fleet_key=options.fleet_key_from(key_file), patience_s=3
    ) as client:
        try:
            if file.suffix.lower() == ".tum":
                _write_path(client.poses(), client.measurements(), file)
            else:
                _write_landmarks(client.map(), file)
        except RobotError as error:
            raise FleetError(str(error)) from None


def _export_answer(path: Path, robot: int | None, file: Path) -> None:
    from driftmap.fleet.folder import RunFolder
    from driftmap.model.answers import Snapshot
    from driftmap.robot.sqlite_disk import read_log

    folder = RunFolder(path)
    robot = folder.read_fleet().robots[0].id if robot is None else robot
    if not folder.answer(robot).is_file():
        raise InputError(f"{path} holds no answer of robot {robot}")
    snapshot = Snapshot.from_json(folder.answer(robot).read_bytes())
    if file.suffix.lower() == ".tum":
        _write_path(snapshot.poses, read_log(folder.disk(robot)), file)
    else:
        _write_landmarks(snapshot.landmarks, file)


def _write_landmarks(landmarks: "Estimates", file: Path) -> None:
    from driftmap.formats.export import write_landmarks_csv, write_landmarks_geojson

    (write_landmarks_csv if file.suffix.lower() == ".csv" else write_landmarks_geojson)(landmarks, file)
    typer.echo(f"{file}: {len(landmarks.ids)} landmarks")


def _write_path(poses: "Estimates", log: Iterable["Measurement"], file: Path) -> None:
    """A pose's time is that of the first measurement that names it."""
    import numpy as np

    from driftmap.formats.export import write_tum

    if not poses.frames:
        raise InputError("the robot has no pose yet")
    times_s: dict[int | None, float] = {}
    for measurement in log:
        for field in ("pose", "from_", "to"):
            times_s.setdefault(getattr(measurement, field, None), measurement.t)
    frame = poses.frames[-1]  # TUM text can't name frames, so a file holds one.
    kept = poses.where(np.array(poses.frames) == frame)
    write_tum(np.array([times_s[pose] for pose in kept.ids.tolist()]), kept.means, file)
    left_out = len(poses.ids) - len(kept.ids)
    others = f"; {left_out} in other frames are left out" if left_out else ""
    typer.echo(f"{file}: {len(kept.ids)} poses in the frame {frame}{others}")
