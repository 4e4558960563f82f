"""Tells what kind of input a name or path is, and opens it."""

from collections.abc import Mapping
from functools import partial
from pathlib import Path

from driftmap.formats.bags import Bags, is_bag
from driftmap.formats.data_set import DataSet
from driftmap.formats.dpgo import read_dpgo
from driftmap.formats.g2o import read_g2o
from driftmap.formats.jrl import read_jrl
from driftmap.formats.keyframes import Stepped
from driftmap.formats.mrclam import mrclam_files, read_mrclam
from driftmap.formats.pose_graph import Options, PoseGraph
from driftmap.formats.recording import Recording
from driftmap.formats.text import files_in, in_natural_order, suffix_of
from driftmap.model.errors import InputError
from driftmap.model.source import Source
from driftmap.world import Radio, Shift, load_scenario, scenario_names

DIGGING = ("mine.layout", "mine.length_m", "mine.tunnel_m", "mine.loops_per_km", "mine.levels")


def open_source(
    name_or_path: str | Path,
    *more_bags: str | Path,
    robots: int | None = None,
    seed: int | None = None,
    overrides: Mapping[str, object] | None = None,
    keyframes: str = "kept",
) -> Source:
    """Opens a built-in scenario, a scenario file, a recording, a data set or bags. Raises `InputError`.

    `overrides` holds a scenario's dotted keys, or a data set's `Options`. Any input takes a `Radio`'s.
    `keyframes` is what becomes of a recording's, unless `overrides` has that key. With "steps" its path is
    summed: some 100 raw records an hour for 103,000. That is off because it changes the `seq`s and drops
    poses. Set it for more than a minute of such odometry. See journal/keyframes-as-steps.md.
    """
    path, overrides = Path(name_or_path), overrides or {}
    paths = [path, *map(Path, more_bags)]
    if more_bags and (other := next((each for each in paths if not is_bag(each)), None)):
        raise InputError(f"{other} is no ROS bag, and only bags come several at once, one for each robot")
    try:
        if name_or_path in scenario_names() or (path.suffix.lower() in (".toml", ".json") and path.is_file()):
            given = {
                key: value for key, value in {"robots": robots, "seed": seed}.items() if value is not None
            }
            shift = Shift(load_scenario(name_or_path, {**overrides, **given}))
            idle = DIGGING if shift.scenario.mine.centre_lines else ("mine.join_crossings",)
            how = "drawn" if shift.scenario.mine.centre_lines else "generated"
            shift.notes += [f"the mine is {how}, so {key} is unused" for key in idle if key in overrides]
            return shift
        if not path.exists():
            raise InputError(
                f"{path} is no file, folder or scenario; try one of {', '.join(scenario_names())}"
            )
        radio = Radio(overrides, seed or 0)
        overrides = {key: value for key, value in overrides.items() if key not in radio.settings}
        if is_bag(path):
            if robots not in (None, len(paths)):
                raise InputError("a bag is one robot's, so leave out --robots; `convert` takes several bags")
            source: Source = Bags(paths, overrides, radio)
        elif (path / "robots").is_dir():
            source = _recording(path, radio, robots, {"keyframes": keyframes, **overrides})
        else:
            read = partial(_graph_in, path, Options.of(overrides))
            source = DataSet(path.resolve().name, read(), robots, radio, read)
        radio.cuts(source.robots, source.duration_s)  # A mistake in them is refused now.
        return source
    except OSError as error:
        raise InputError(f"{error.filename or path}: {error.strerror}") from None


def _recording(path: Path, radio: Radio, robots: int | None, settings: dict[str, object]) -> Recording:
    if (keyframes := settings.pop("keyframes")) not in ("steps", "kept"):
        raise InputError(f"keyframes is {keyframes!r}, and must be steps or kept")
    if settings:
        taken = "radio.*, partitions, duration_s and keyframes"
        raise InputError(f"{path} is a recording, which takes {taken}, but no setting {next(iter(settings))}")
    recording = Recording(path, radio, robots)
    if recording.has_keyframes and keyframes == "kept":
        recording.notes.append(
            "odometry from keyframes is never summed, so a long shift will fall behind; "
            "to turn it into steps, set keyframes=steps"
        )
    return Stepped(recording) if recording.has_keyframes and keyframes == "steps" else recording


def _graph_in(path: Path, options: Options) -> PoseGraph:
    if path.is_dir() and any(name == "barcodes" or name.endswith("_odometry") for name in mrclam_files(path)):
        options.only(path=path)
        return read_mrclam(path)
    files = (_one_a_robot(path, ".g2o") or _one_a_robot(path, ".csv")) if path.is_dir() else [path]
    if not files:
        raise InputError(
            f"{path} is no recording (it has no robots/), and holds no g2o, DPGO or MRCLAM files"
        )
    match suffix_of(files[0]):
        case ".jsonl":
            raise InputError(f"{path} is part of a recording; give the folder that holds robots/")
        case ".geojson" | ".dxf":
            raise InputError(
                f"{path} is a drawing; give a scenario that names it, as GeoJSON, in mine.centre_lines"
            )
        case ".jrl" | ".cbor":
            return read_jrl(path, options.only("skip_tags", path=path))
        case ".csv" | ".tsv":
            options.only(path=path)
            return read_dpgo(files)
    return read_g2o(files, options)


def _one_a_robot(folder: Path, suffix: str) -> list[Path]:
    """The folder's files, or else its subfolders', with numbers in their natural order."""
    files = files_in(folder, suffix)
    if not files:
        nested = [file for sub in folder.iterdir() if sub.is_dir() for file in files_in(sub, suffix)]
        # DPGO's robot folders may also hold its results.
        files = [file for file in nested if file.name.lower().startswith("measurements")] or nested
    return in_natural_order(files)
