"""A scenario's settings, and how they are read from TOML. The defaults describe an ordinary shift."""

import difflib
import re
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, field

from driftmap.keyframes.moving import ROUGH_M, ROUGH_RAD
from driftmap.model.errors import InputError, json_flaw

BUILT_IN = Path(__file__).parent / "scenarios"
CONTROL_ROOM = 10_000  # The id of the fixed radio at the portal. The others count on from it.

Share = Annotated[float, Meta(ge=0, le=1)]
Count = Annotated[int, Meta(ge=0, le=1_000_000)]
Sigma = Annotated[float, Meta(ge=1e-6, le=100)]
Angle = Annotated[float, Meta(ge=-0.5, le=0.5)]
Seed = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Coordinate = Annotated[float, Meta(ge=-1e8, le=1e8)]
Units = Literal["m", "cm", "mm", "ft", "in"]
Moment = Annotated[float, Meta(ge=-1e6, le=1e6)]  # A negative one counts back from the end of the shift.


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A table of the file."""


class MineSettings(Section, frozen=True):
    seed: Seed | None = None  # Of the tunnels, the tags and their surveys. Unset, it is the shift's.
    layout: Literal["network", "straight", "decline"] = "network"
    length_m: Annotated[float, Meta(ge=20, le=2e6)] | None = None  # Unset, it grows with the fleet.
    per_robot_m: Annotated[float, Meta(ge=20, le=1e4)] = 150.0
    tunnel_m: Annotated[float, Meta(ge=20, le=1e4)] = 180.0
    loops_per_km: Annotated[float, Meta(ge=0, le=100)] = 0.8
    levels: Annotated[int, Meta(ge=1, le=50)] = 1
    haulage_traffic: Annotated[float, Meta(ge=1, le=100)] = 5.0
    origin: Annotated[tuple[Coordinate, ...], Meta(max_length=3)] = ()
    centre_lines: str | None = None
    units: Units | None = (
        None  # Of centre lines with no crs. Unset, they are metres unless no mine's could be.
    )
    # Turn it on for a drawing whose junctions have no vertex, or else its tunnels don't meet. It is off
    # because lines that cross in plan may pass over each other. See journal/switches.md.
    join_crossings: bool = False


class TagSettings(Section, frozen=True):
    spacing_m: Annotated[float, Meta(ge=0.5, le=1e4)] = 8.0
    reach_m: Annotated[float, Meta(ge=3, le=200)] = 10.0
    field_of_view_rad: Annotated[float, Meta(gt=0, le=6.3)] | None = None  # Unset, cameras look all round.
    model: Literal["range_bearing", "pose"] = "range_bearing"  # With "pose", surveys give poses too.
    untagged: Share = 0.0
    shuffled_ids: bool = False
    along: Literal["lines", "headings", "tunnels"] = "lines"  # A generated mine's always go by tunnel.
    moved: Count = 0
    moved_m: Annotated[float, Meta(gt=0, le=100)] = 1.0


class ControlSettings(Section, frozen=True):
    survey: Literal["spaced", "portal", "one", "none"] = "spaced"
    survey_spacing_m: Annotated[float, Meta(ge=1, le=1e7)] = 500.0
    priors: Share = 1.0


class RateSettings(Section, frozen=True):
    speed_m_s: Annotated[float, Meta(ge=0.01, le=30)] = 1.0
    loading_s: Annotated[float, Meta(ge=0, le=1e5)] = (
        0.0  # At each stop of a haul cycle. With 0, they wander.
    )
    poses_per_s: Annotated[float, Meta(ge=0.1, le=200)] = 20.0
    keyframe_m: Annotated[float, Meta(ge=0, le=1e4)] = 0.0  # With 0, each step is from the pose before.
    sightings: Share = 1.0  # The chance that a tag in view is sighted from a pose.
    closures_per_min: Annotated[float, Meta(ge=0, le=6000)] = 25.0
    in_pairs: bool | None = None  # Robots follow each other. Unset, they do if the closures need it.
    in_bursts: Share = 0.3
    burst_size: Annotated[int, Meta(ge=1, le=1000)] = 10
    tilts_per_s: Annotated[float, Meta(ge=0, le=200)] = 0.0  # In 3D, and at most one for each pose.
    inclinometers: Share = 1.0  # Of the robots. The others measure no tilts.


class NoiseSettings(Section, frozen=True):
    odometry_m: Sigma = 0.002
    odometry_rad: Sigma = 0.0005
    sighting_m: Sigma = 0.05
    sighting_rad: Sigma = 0.01
    closure_m: Sigma = 0.05
    closure_rad: Sigma = 0.01
    prior_m: Sigma = 0.02
    prior_rad: Sigma = 0.002
    survey_m: Sigma = 0.005
    survey_rad: Sigma = 0.005  # These two are of a tag's rotation, where it is measured.
    tag_rad: Sigma = 0.03
    tilt_rad: Sigma = 0.01
    understated: Annotated[float, Meta(ge=0, le=100)] = 1.0  # The real noise over the stated noise.
    odometry_scale: Annotated[float, Meta(ge=0.1, le=10)] = 1.0  # The measured distance over the real one.
    heading_bias: Annotated[float, Meta(ge=-1, le=1)] = 0.0  # Of the gyro, in radians a second.
    # The sigmas with which each robot's own scale and bias are drawn, about those two.
    odometry_scale_spread: Annotated[float, Meta(ge=0, le=0.2)] = 0.0
    heading_bias_spread: Annotated[float, Meta(ge=0, le=1)] = 0.0
    # Every camera is turned by these radians from where its sightings take it to be. The first two need 3D.
    camera_roll: Angle = 0.0
    camera_pitch: Angle = 0.0
    camera_yaw: Angle = 0.0
    camera_spread: Annotated[float, Meta(ge=0, le=0.2)] = 0.0  # The sigma of each robot's own, on each axis.


class OutlierSettings(Section, frozen=True):
    closures: Share = 0.0
    in_runs: Share = 0.4
    nearby: Share = 0.5
    misread_tags: Share = 0.0
    flipped_tags: Share = 0.0  # Of the sightings that give a pose.
    twin_tags: Count = 0
    wrong_surveys: Count = 0
    wrong_priors: Count = 0
    slips_per_min: Annotated[float, Meta(ge=0, le=6000)] = 0.0
    slip_m: Annotated[float, Meta(gt=0, le=100)] = 1.0
    slip_rad: Annotated[float, Meta(ge=0, le=3)] = 0.0
    tilts: Share = 0.0  # Those `in_runs` are a vehicle's that brakes for a few seconds.
    askew_inclinometers: Count = 0
    stuck_inclinometers: Count = 0  # From some moment of the shift on.


class RadioSettings(Section, frozen=True):
    range_m: Annotated[float, Meta(ge=0, le=1e7)] = 300.0
    kbps: Annotated[float, Meta(ge=0.1, le=1e7)] = 100.0
    loss: Share = 0.05
    duplicate: Share = 0.01
    reorder: Share = 0.01
    delay_s: Annotated[float, Meta(ge=0, le=600)] = 0.005
    flapping: Share = 0.0
    flaps_per_min: Annotated[float, Meta(ge=0.01, le=600)] = 30.0
    outages: Share = 0.0
    outage_s: Annotated[float, Meta(ge=1, le=1e6)] = 180.0
    recovers: bool = True  # Whether links that flap or are out come up when the measurements stop.
    shared_channel: bool = False  # All in range take turns. It also sets the robots' switch of that name.


class StationSettings(Section, frozen=True):
    """Fixed radios. Zero means none, and no backbone."""

    spacing_m: Annotated[float, Meta(ge=0, le=1e7)] = 0.0
    # Wires between 17 radios halved the bytes on the air, and the settling took 6.5 s for 11. There are none
    # unless the mine has laid them. See journal/fixed-radios.md.
    backbone_kbps: Annotated[float, Meta(ge=0, le=1e7)] = 0.0


class Partition(Section, frozen=True):
    """Cuts `robots` off from the rest or, without them, cuts the fleet into `fragments`."""

    from_s: Moment = 0.0
    until_s: Moment | Literal["end", "never"] = "end"
    robots: tuple[Count, ...] = ()
    fragments: Annotated[int, Meta(ge=2, le=10_000)] = 2


class ScriptedFault(Section, frozen=True):
    t: Moment
    robot: Count
    do: Literal["kill", "restart", "pause", "resume", "wipe"]


class FaultSettings(Section, frozen=True):
    every_s: Annotated[float, Meta(ge=0.1, le=1e6)] | None = None
    kinds: Annotated[tuple[Literal["kill", "pause", "wipe"], ...], Meta(min_length=1)] = ("kill", "pause")
    down_s: Annotated[float, Meta(ge=0.1, le=1e6)] = 10.0
    script: tuple[ScriptedFault, ...] = ()
    dead_batteries: Count = 0


class Scenario(Section, frozen=True):
    name: str = "scenario"
    description: str = ""
    seed: Seed = 0
    robots: Annotated[int, Meta(ge=1, le=CONTROL_ROOM)] = 24
    duration_s: Annotated[float, Meta(gt=0, le=1e6)] = 300.0
    dimension: Literal[2, 3] = 2
    evenly_spread_at: Literal["start", "end"] = "end"
    keyframes: Literal["steps", "kept"] = "steps"  # What the vehicles make of odometry from keyframes.
    mine: MineSettings = field(default_factory=MineSettings)
    tags: TagSettings = field(default_factory=TagSettings)
    control: ControlSettings = field(default_factory=ControlSettings)
    rates: RateSettings = field(default_factory=RateSettings)
    noise: NoiseSettings = field(default_factory=NoiseSettings)
    outliers: OutlierSettings = field(default_factory=OutlierSettings)
    radio: RadioSettings = field(default_factory=RadioSettings)
    stations: StationSettings = field(default_factory=StationSettings)
    partitions: tuple[Partition, ...] = ()
    faults: FaultSettings = field(default_factory=FaultSettings)

    @property
    def length_m(self) -> float:
        return self.mine.length_m or self.robots * self.mine.per_robot_m

    @property
    def has_leaves(self) -> bool:
        """Whether the poses between keyframes are left out. Rough readings can't be moved, and need them."""
        noise = self.noise
        is_sharp = max(noise.sighting_rad, noise.tilt_rad) < ROUGH_RAD
        is_sharp &= max(noise.sighting_m, noise.closure_m, noise.closure_rad) < ROUGH_M
        return bool(self.rates.keyframe_m) and self.keyframes == "steps" and is_sharp

    def named_robots(self) -> list[tuple[str, int]]:
        """Those that faults and partitions name, each with its key."""
        named = [(f"faults.script[{i}].robot", fault.robot) for i, fault in enumerate(self.faults.script)]
        return named + [
            (f"partitions[{i}].robots", x) for i, cut in enumerate(self.partitions) for x in cut.robots
        ]

    def time_of(self, moment: float | Literal["end", "never"]) -> float:
        """Seconds from the start. Nothing happens after the measurements stop."""
        if isinstance(moment, str):
            return self.duration_s if moment == "end" else float("inf")
        return max(0.0, self.duration_s + moment) if moment < 0 else min(moment, self.duration_s)


def scenario_names() -> list[str]:
    return sorted(path.stem for path in BUILT_IN.glob("*.toml"))


def load_scenario(name_or_path: str | Path, overrides: Mapping[str, object] | None = None) -> Scenario:
    """A built-in scenario or a TOML or JSON file, with dotted keys such as `radio.loss` overridden."""
    path = BUILT_IN / f"{name_or_path}.toml" if name_or_path in scenario_names() else Path(name_or_path)
    try:
        return scenario_of(_table_in(path), overrides or {})
    except (OSError, ValueError, RecursionError) as error:
        raise InputError(f"{name_or_path}: {error}") from None


def scenario_of(table: dict[str, Any], overrides: Mapping[str, object]) -> Scenario:
    """A file's keys, and dotted keys over them, checked."""
    for key, value in overrides.items():
        _assign(table, key, value)
    _refuse_unknown_keys(table, msgspec.to_builtins(Scenario()))
    try:
        scenario = msgspec.convert(table, Scenario, strict=False)  # A command line's numbers are strings.
    except msgspec.ValidationError as error:
        cause, _, key = str(error).partition(" - at `$.")
        raise InputError(f"{key.rstrip('`')}: {cause}") from None
    _check_together(scenario)
    return scenario


def _table_in(path: Path) -> dict[str, Any]:
    """The file's keys, over those of the built-in scenario that it `extends`."""
    text = path.read_text(encoding="utf-8-sig")
    table = _json_table(text) if path.suffix.lower() == ".json" else tomllib.loads(text)
    if not table:
        raise InputError("the file sets nothing")
    mine = table.get("mine")
    if isinstance(mine, dict) and isinstance(mine.get("centre_lines"), str):
        mine["centre_lines"] = str(path.parent.resolve() / mine["centre_lines"])
    table.setdefault("name", path.stem)
    if (parent := table.pop("extends", None)) is None:
        return table
    if parent not in scenario_names():
        raise InputError(f"extends: {parent!r} is not one of {', '.join(scenario_names())}")
    inherited = _table_in(BUILT_IN / f"{parent}.toml")
    for key, value in table.items():
        both_tables = isinstance(value, dict) and isinstance(inherited.get(key), dict)
        inherited[key] = inherited[key] | value if both_tables else value
    return inherited


def _json_table(text: str) -> dict[str, Any]:
    try:
        return msgspec.json.decode(text, type=dict)
    except msgspec.DecodeError as error:
        raise InputError(json_flaw(error, text)) from None


def _assign(table: dict[str, Any], dotted_key: str, value: object) -> None:
    *sections, key = dotted_key.split(".")
    for section in sections:
        table = table.setdefault(section, {})
        if not isinstance(table, dict):
            raise InputError(f"{dotted_key}: {section} has no keys of its own")
    is_list = isinstance(value, str) and re.match(r"\s*\[", value)
    try:
        table[key] = tomllib.loads(f"value = {value}")["value"] if is_list else value
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"{dotted_key}: it is no list in TOML: {error}") from None


def _refuse_unknown_keys(table: dict[str, Any], known: dict[str, Any], prefix: str = "") -> None:
    for key, value in table.items():
        if key not in known:
            close = difflib.get_close_matches(key, known, n=1)
            hint = f"did you mean {prefix}{close[0]}?" if close else f"the keys here are {', '.join(known)}"
            raise InputError(f"unknown key {prefix}{key}; {hint}")
        if isinstance(value, dict) and isinstance(known[key], dict):
            _refuse_unknown_keys(value, known[key], f"{prefix}{key}.")


def _check_together(scenario: Scenario) -> None:
    """The rules that involve more than one key."""
    if scenario.mine.levels > 1 and scenario.dimension == 2:
        raise InputError("mine.levels: more than one level needs dimension = 3")
    if scenario.outliers.flipped_tags and scenario.tags.model != "pose":
        raise InputError('outliers.flipped_tags: only sightings with tags.model = "pose" can flip')
    if scenario.rates.tilts_per_s and scenario.dimension == 2:
        raise InputError("rates.tilts_per_s: tilts need dimension = 3")
    for key in "camera_roll", "camera_pitch":
        if getattr(scenario.noise, key) and scenario.dimension == 2:
            raise InputError(f"noise.{key}: a camera can tip only with dimension = 3")
    if len(scenario.mine.origin) not in (0, scenario.dimension):
        raise InputError(f"mine.origin: expected {scenario.dimension} coordinates")
    if scenario.mine.layout == "decline" and scenario.dimension == 2 and not scenario.mine.centre_lines:
        raise InputError("mine.layout: a decline needs dimension = 3")
    for key, robot in scenario.named_robots():
        if scenario.robots <= robot < CONTROL_ROOM:
            raise InputError(f"{key}: there is no robot {robot} in a fleet of {scenario.robots}")
    unscripted = len(set(range(scenario.robots)) - {fault.robot for fault in scenario.faults.script})
    if scenario.faults.dead_batteries > unscripted:
        raise InputError(f"faults.dead_batteries: only {unscripted} robots have no scripted fault")
    for i, cut in enumerate(scenario.partitions):
        if scenario.time_of(cut.until_s) < scenario.time_of(cut.from_s):
            raise InputError(f"partitions[{i}].until_s: it is before from_s")
