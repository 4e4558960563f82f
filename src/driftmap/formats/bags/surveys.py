"""A table of surveyed tags, as a spreadsheet or a total station saves it."""

import math
import re
import unicodedata
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace
from scipy.spatial.transform import Rotation

from driftmap.formats.bags.settings import Note, Settings, number_of
from driftmap.formats.text import cells_of, error_at, numbered_lines
from driftmap.model.errors import InputError
from driftmap.model.measurements import Survey

USUAL_SIGMA_M, USUAL_SIGMA_RAD = 0.01, 0.02
_UPRIGHT_RAD, _DETECTED_RAD = (
    0.1,
    0.1,
)  # The sigmas of a lean that isn't given, and of a detector's rotations.
_AXES = {"x": r"x|e|east(ing)?", "y": r"y|n|north(ing)?", "z": r"z|h|height|elev(ation)?|rl"}
_SIGMA = r"sigma|sd|std(dev)?"
_SIGMAS = {"sigma": _SIGMA} | {f"sigma_{x}": f"({_SIGMA})({y})|({y})({_SIGMA})" for x, y in _AXES.items()}
_TITLES = {
    "id": r"(tag|point|pt|landmark|marker)?(id|name|no|number)?",
    **_AXES,
    **_SIGMAS,
    "yaw": r"yaw",
    "facing": r"facing|faces",  # A column of azimuths is more likely of the way from the instrument.
    "pitch": r"pitch",
    "roll": r"roll",
    "sigma_rad": r"(angle|yaw|facing)(sigma|sd)|(sigma|sd)(angle|yaw|facing)",
}
_UNIT = re.compile(r"(.*?)(?:\s*[(\[](.*)[)\]]|[_ ](m|mm|cm|ft|rad|deg|gon))?")
_METRES = {"m": 1.0, "metres": 1.0, "meters": 1.0, "cm": 0.01, "mm": 0.001}
_RADIANS = dict.fromkeys(("deg", "degrees", "°"), math.pi / 180) | {
    "rad": 1.0,
    "radians": 1.0,
    "gon": math.pi / 200,
}
_ANGLES = {
    "yaw": "rad",
    "facing": "deg",
    "pitch": "rad",
    "roll": "rad",
    "sigma_rad": "rad",
}  # If it has no unit.
_LARGEST_M, _UNMEASURED_M = 1e9, 1e6


class Surveyed(NamedTuple):
    tag: int
    x: float
    y: float
    z: float | None
    sigma_m: float
    turn: tuple[float, float | None, float | None] | None = None  # Yaw, pitch and roll.
    sigma_rad: float = USUAL_SIGMA_RAD

    def measurement(self, seq: int, t: float, dimension: int) -> Survey:
        """In 3D, one with no height says nothing of it."""
        value = [self.x, self.y, self.z or 0.0][:dimension]
        sigma = [self.sigma_m, self.sigma_m, _UNMEASURED_M if self.z is None else self.sigma_m][:dimension]
        if not self.turn or (dimension == 3 and self.z is None):
            return Survey(seq=seq, t=t, landmark=self.tag, value=value, sigma=sigma)
        yaw, pitch, roll = self.turn
        if dimension == 3:
            value += Rotation.from_euler("ZYX", [yaw, pitch or 0.0, roll or 0.0]).as_quat().tolist()
            sigma += [_UPRIGHT_RAD if each is None else self.sigma_rad for each in (roll, pitch)]
        value += [yaw] * (dimension == 2)
        return Survey(
            seq=seq, t=t, landmark=self.tag, model="pose", value=value, sigma=[*sigma, self.sigma_rad]
        )


def with_rotations(settings: Settings, surveys: Sequence[Surveyed], note: Note) -> Settings:
    """Sightings give rotations if any survey does."""
    if settings.sigma_rad or not any(each.turn for each in surveys):
        return settings
    note(f"a detected rotation is taken to be good to {_DETECTED_RAD} rad; set sigma_rad if you know better")
    return replace(settings, sigma_rad=_DETECTED_RAD)


def surveys_of(settings: Settings, note: Note) -> list[Surveyed]:
    """Those of the file that the settings name, each once."""
    if not settings.surveys:
        return []
    path = Path(settings.surveys).expanduser()
    rows, units, delimiter = _table_in(path)
    mark = _decimal_mark(path, [row[name] for row in rows.values() for name in units], delimiter)
    found = {}
    for line, row in rows.items():
        try:
            numbers = {name: _number(row[name], mark) * unit for name, unit in units.items() if row[name]}
            x, y, z = map(numbers.get, _AXES)
            sigma_m = max((numbers[name] for name in _SIGMAS if name in numbers), default=None)
            if x is None or y is None or not row["id"]:
                raise ValueError("a tag needs its id, x and y")
            if sigma_m is None:
                note(f"a survey that gives no sigma is taken to be good to {USUAL_SIGMA_M} m")
            elif sigma_m < 1 / _LARGEST_M:
                raise ValueError(f"its sigma must be above zero, not {sigma_m:g}")
            place = Surveyed(_tag(row["id"], settings, note), x, y, z, sigma_m or USUAL_SIGMA_M)
            found[_turned(place, numbers, note)] = line
        except ValueError as error:
            raise error_at(path, line, error) from None
    if not found:
        raise InputError(f"{path} has no surveys under its titles")
    return list(found)


def _turned(place: Surveyed, numbers: dict[str, float], note: Note) -> Surveyed:
    """With the way that the tag faces, if its line gives that."""
    if wide := [name for name in _ANGLES if abs(numbers.get(name, 0.0)) > 2.01 * math.pi]:
        raise ValueError(
            f"its {wide[0]} is over a whole turn. If it is in degrees, put (deg) after the title"
        )
    if "yaw" in numbers and "facing" in numbers:
        raise ValueError("it has both a yaw and a facing; give one")
    if (yaw := math.pi / 2 - numbers["facing"] if "facing" in numbers else numbers.get("yaw")) is None:
        return place
    if "sigma_rad" not in numbers:
        note(f"a direction that gives no sigma_rad is taken to be good to {USUAL_SIGMA_RAD} rad")
    if (sigma_rad := numbers.get("sigma_rad", USUAL_SIGMA_RAD)) < 1 / _LARGEST_M:
        raise ValueError("the sigma of its direction must be above zero")
    return place._replace(turn=(yaw, numbers.get("pitch"), numbers.get("roll")), sigma_rad=sigma_rad)


def _table_in(path: Path) -> tuple[dict[int, dict[str, str]], dict[str, float], str]:
    """The known cells of each line below the titles, the size of each column's unit, and the delimiter."""
    lines = list(numbered_lines(path))
    for at, (line, text) in enumerate(lines):
        for delimiter in ",;\t":
            titles = cells_of(path, line, [text.lstrip("# ")], delimiter)
            if {"id", "x", "y"} <= {_column(title)[0] for title in titles}:
                places, units = _columns(path, line, titles)
                rows = {}
                for line, cells in _rows(path, iter(lines[at + 1 :]), delimiter):
                    if any(cells) and not cells[0].startswith("#"):
                        if any(cells[len(titles) :]):
                            raise error_at(path, line, "it has more cells than there are titles")
                        cells += [""] * len(titles)
                        rows[line] = {name: cells[place] for name, place in places.items()}
                return rows, units, delimiter
    raise InputError(
        f"{path} needs a line of titles, such as id,x,y,z,sigma, since programs differ in whether east "
        "or north comes first. The last two columns may be left out"
    )


def _rows(path: Path, lines: Iterator[tuple[int, str]], delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """A quoted cell may run on over several lines."""

    def running_on(line: int, text: str) -> Iterator[str]:
        yield text
        yield from (more for _, more in lines)
        raise error_at(path, line, "a quote is never closed")

    for line, text in lines:
        if not text.startswith("#"):
            yield line, cells_of(path, line, running_on(line, text), delimiter)


def _column(title: str) -> tuple[str, str]:
    """Its name here, which is empty if it is of no use, and its unit."""
    parts = _UNIT.fullmatch(unicodedata.normalize("NFKC", title).lower()) or ["", "", "", ""]
    word = re.sub(r"[\W_]", "", parts[1])
    name = next((name for name, known in _TITLES.items() if word and re.fullmatch(known, word)), "")
    unit = (parts[2] or parts[3] or _ANGLES.get(name, "m")).strip()
    return "sigma_rad" if name == "sigma" and unit in _RADIANS else name, unit


def _columns(path: Path, line: int, titles: list[str]) -> tuple[dict[str, int], dict[str, float]]:
    """A column that has its name here as its title goes before one that has another word for it."""
    places, units, columns = {}, {}, [_column(title) for title in titles]
    for name in _TITLES:
        found = [place for place, column in enumerate(columns) if column[0] == name]
        found = [place for place in found if titles[place].lower() == name] or found
        if len(found) > 1:
            raise error_at(path, line, f"{' and '.join(titles[at] for at in found)} may each be the {name}")
        if found:
            places[name] = found[0]
        if found and name != "id":
            known, usual = (_RADIANS, "degrees or radians") if name in _ANGLES else (_METRES, "metres")
            if (unit := columns[found[0]][1]) not in known:
                raise error_at(path, line, f"{titles[found[0]]} is in {unit}; give it in {usual}")
            units[name] = known[unit]
    return places, units


def _decimal_mark(path: Path, numbers: list[str], delimiter: str) -> str:
    marks = {found[-1] for text in numbers if (found := re.findall("[.,]", text))}
    if marks != {","}:
        return "."
    if delimiter == "," and all(re.fullmatch(r"-?\d{1,3}(,\d{3})?", text or "0") for text in numbers):
        raise InputError(f"{path} has commas that may mark decimals or thousands; save it with points")
    return ","


def _number(text: str, mark: str) -> float:
    """Thousands may be set apart by spaces, apostrophes or the other mark."""
    text = unicodedata.normalize("NFKC", text).replace("−", "-")
    apart = f"[{'.' if mark == ',' else ','}'\\s]"
    is_grouped = re.fullmatch(rf"[+-]?\d{{1,3}}({apart}\d{{3}})+([{mark}]\d*)?", text)
    try:
        number = float((re.sub(apart, "", text) if is_grouped else text).replace(mark, "."))
    except ValueError:
        number = math.nan
    if not abs(number) <= _LARGEST_M:
        raise ValueError(f"{text!r} is no number")
    return number


def _tag(text: str, settings: Settings, note: Note) -> int:
    """A tag may go by its number, by its frame, or by its name."""
    text = re.sub(r"\D", "", text) if re.fullmatch(r"\d{1,3}(['\s]\d{3})+", text) else text
    numbered = re.fullmatch(r"(\d+)[.,]0*", text) or re.fullmatch(settings.tag_frames, text)
    name = numbered[1] if numbered and numbered[1] else text
    if number_of(name) >= 2**63 or re.fullmatch(r"-\d+|-?\d*[.,]\d+([eE].*)?", name):
        raise ValueError(f"{text} is no tag's id, which is a whole number from 0 or a name")
    if not name.isdecimal():
        note(f"{name} is no tag's number or frame, so it is taken for the name of a tag")
    return number_of(name)
