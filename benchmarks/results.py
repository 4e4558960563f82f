"""Writes the manual's results page from finished runs, with each table's command, commit and hardware.

    python -m benchmarks.results record runs/2-hard-mines python benchmarks/accuracy.py --seeds 0..99
    python -m benchmarks.results record runs/3-tags driftmap sweep demo --vary tags.moved=1 --out runs/3-tags
    python -m benchmarks.full_size run halves --seed 1 --out runs/1-400-robots/halves
    python -m benchmarks.results write runs/*

`record` runs a command and keeps what it printed. `write` makes a section of each folder, which holds one of:

    folders of `benchmarks.full_size run`    a row for each, from report.json and onlooker.json at any depth
    a recorded sweep's summary.csv           a row for each case
    any other recorded command               the Markdown tables that it printed, or else its last paragraph

A section opens with the folder's notes.md, if it has one: a `##` heading, and any remarks. Otherwise its
heading is the folder's name, less a leading number.
"""

import argparse
import csv
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from benchmarks.about import About, abouts_in
from benchmarks.full_size.table import SETTLING_COLUMNS, markdown, row_of

PAGE = Path(__file__).parents[1] / "docs" / "results.md"
OUTPUT_FILE = "output.txt"
OPENING = """\
# Results

`python -m benchmarks.results` writes this page from finished runs; don't edit it.
[Checking](checking.md) explains settle times, floors, sigma ratios and coverage."""
FLEET_LEGEND = """\
Each row is one run of real processes. Promises 1 to 5 each held (y), broke (N) or went unchecked (?).
CPU is for a robot-second; it and memory are of the shift's last minute, unless the column says otherwise."""
SWEEP_COLUMNS = {  # The heading, and the column of summary.csv with its format and scale.
    "longest settle, s": ("longest_settle_s", ".1f", 1),
    "map held, %": ("map_share", ".0f", 100),
    "path error, m": ("trajectory_rms_m", ".3f", 1),
    "path sigma, m": ("trajectory_sigma_m", ".3f", 1),
    "tag error, m": ("landmark_rms_m", ".3f", 1),
    "tag sigma, m": ("landmark_sigma_m", ".3f", 1),
    "worst from batch, mm": ("worst_m", ".1f", 1e3),
    "least sigma ratio": ("smallest_ratio", ".3f", 1),
}


def record(folder: Path, words: Sequence[str]) -> int:
    about = About.of(words)
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        lines = [line for line in process.stdout if sys.stdout.write(line)]
    about.save(folder)
    (folder / OUTPUT_FILE).write_text("".join(lines), encoding="utf-8")
    return process.returncode


def page_of(folders: Iterable[Path], commit: str | None) -> str:
    """`commit` is that of the runs that couldn't tell their own."""
    return "\n\n".join([OPENING, *(part for each in folders for part in _section(each, commit))]) + "\n"


def _section(folder: Path, commit: str | None) -> Iterator[str]:
    notes, title = folder / "notes.md", re.sub(r"^\d+-", "", folder.name).replace("-", " ")
    yield (
        notes.read_text(encoding="utf-8").strip() if notes.exists() else f"## {title[:1].upper()}{title[1:]}"
    )
    if (summary := folder / "summary.csv").exists():
        runs, body = [folder], _sweep_table(summary)
    elif (output := folder / OUTPUT_FILE).exists():
        runs, body = [folder], _printed_tables(output.read_text(encoding="utf-8"))
    elif runs := sorted(each for each in folder.iterdir() if each.is_dir()):
        body = _fleet_tables(runs)
    else:
        sys.exit(f"{folder} holds no runs")
    yield body
    yield from _sources(runs, commit)


def _sources(runs: Sequence[Path], commit: str | None) -> Iterator[str]:
    commands: dict[str, list[str]] = {}  # By where they ran.
    for run in runs:
        if not (abouts := abouts_in(run)):
            sys.exit(f"{run} doesn't say how it was made; use `record`, or `benchmarks.full_size run`")
        commits = {
            about.commit or commit or sys.exit(f"{run} names no commit; give --commit") for about in abouts
        }
        machines = Counter(about.machine for about in abouts).most_common()
        hardware = " and ".join(f"{n} machines, each {kind}" if n > 1 else kind for kind, n in machines)
        label = f"  # {run.name}" if len(runs) > 1 else ""
        where = f"At {', '.join(sorted(commits))}, on {hardware}:"
        commands.setdefault(where, []).append(abouts[0].command + label)
    for where, lines in commands.items():
        yield where
        yield "\n".join(["```text", *lines, "```"])


def _fleet_tables(runs: Sequence[Path]) -> str:
    rows = [row_of(run) for run in runs]
    settling = [{key: row.get(key, "no report") for key in ("run", *SETTLING_COLUMNS)} for row in rows]
    costs = [{key: cell for key, cell in row.items() if key not in SETTLING_COLUMNS} for row in rows]
    return "\n\n".join([FLEET_LEGEND, markdown(settling), markdown(costs)])


def _printed_tables(output: str) -> str:
    if tables := re.findall(r"(?:^\|.*\|\n?)+", output, re.M):
        return "\n".join(tables).strip()
    return "\n".join(["```text", output.strip().split("\n\n")[-1], "```"])


def _sweep_table(summary: Path) -> str:
    with summary.open(encoding="utf-8", newline="") as file:
        cases = list(csv.DictReader(file))
    axes = list(cases[0])[: list(cases[0]).index("runs")]
    if len({case["engine"] for case in cases}) == 1:
        axes.remove("engine")
    return markdown([_sweep_row(case, axes) for case in cases])


def _sweep_row(case: Mapping[str, str], axes: Sequence[str]) -> dict[str, str]:
    def figure(column: str, style: str = ".1f", scale: float = 100) -> str:
        return format(float(case[column]) * scale, style) if case[column] else "-"

    raised = f"; {case['failed']} raised an exception" if int(case["failed"]) else ""
    return {
        "case": ", ".join(f"`{axis}={case[axis]}`" for axis in axes if case[axis]) or "unchanged",
        "promises held": f"{case['held']} of {case['runs']}{raised}",
        **{heading: figure(*how) for heading, how in SWEEP_COLUMNS.items()},
        "coverage, %": f"{figure('settled_coverage')} ({figure('settled_low')} to {figure('settled_high')})",
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    recorder, writer = commands.add_parser("record"), commands.add_parser("write")
    recorder.add_argument("folder", type=Path)
    recorder.add_argument("words", nargs=argparse.REMAINDER, metavar="COMMAND")
    writer.add_argument("folders", type=Path, nargs="+")
    writer.add_argument("--commit", help="of the runs that were made in a copy of the tree with no history")
    writer.add_argument("--page", type=Path, default=PAGE)
    options = parser.parse_args()
    if options.command == "record":
        return record(options.folder, options.words)
    options.page.write_text(page_of(options.folders, options.commit), encoding="utf-8")
    return 0


if __name__ == "__main__":
    sys.exit(main())
