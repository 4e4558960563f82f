"""Saves an input's problem for another solver."""

import csv
import gzip
from pathlib import Path
from tempfile import TemporaryDirectory

from driftmap.comparing.g2o import vertex_rows, write_g2o
from driftmap.comparing.jrl import write_jrl
from driftmap.comparing.posed import Posed
from driftmap.formats.text import new_folder, plain_name, suffix_of
from driftmap.model.errors import InputError
from driftmap.model.source import Source

MOST_MEASUREMENTS = 10_000_000


def save_problem(source: Source, form: str, out: Path, compress: bool) -> list[str]:
    """`out` is a file if it is named like one, and otherwise a folder. Says what is where, and then notes."""
    is_file = suffix_of(out) in (".g2o", ".jrl")
    if is_file and suffix_of(out) != f".{form}":
        raise InputError(f"{out} is no name for a {form} file")
    if is_file and (out.exists() or (compress and plain_name(out) == out)):
        raise InputError(f"{out} is there already" if out.exists() else f"with --gzip, end {out} in .gz")
    posed = Posed.of(source, MOST_MEASUREMENTS)
    path = out if is_file else out / f"problem.{form}{'.gz' * compress}"
    out.parent.mkdir(parents=True, exist_ok=True)
    # A file that is cut short could pass for the problem, so a lone one too is made as a draft.
    with TemporaryDirectory(dir=out.parent, prefix=".") if is_file else new_folder(out) as place:
        draft = Path(place)
        opener = open if plain_name(path) == path else gzip.open
        with opener(draft / path.name, "wt", encoding="utf-8") as file:
            notes = (write_g2o if form == "g2o" else write_jrl)(posed, file)
        if is_file:
            (draft / path.name).rename(path)
        elif form == "g2o":
            with (draft / "vertices.csv").open("w", encoding="utf-8", newline="") as file:
                csv.writer(file).writerows(vertex_rows(posed))
    count = sum(map(len, posed.logs.values()))
    return [f"{count:,} measurements of {len(posed.logs)} robots are in {path}", *notes]
