"""Runs a named case of the full-size benchmarks, or prints the figures of finished runs.

    python -m benchmarks.full_size cases
    python -m benchmarks.full_size run halves --seed 1 --out runs/halves
    python -m benchmarks.full_size table runs/*
    python -m benchmarks.full_size course runs/halves --step 60
    python -m benchmarks.full_size timeline runs/halves  # If it was run with --timeline.
    python -m benchmarks.full_size growth runs/8-hours
    python -m benchmarks.full_size run by-the-hour --seed 1 --out runs/hours  # It ends as the next does.
    python -m benchmarks.full_size hours runs/hours  # Of any run, also one that is under way.

`run` passes options that it doesn't know, such as --hosts and --speed, on to `driftmap run`. The same command
resumes a shift that was stopped, and `driftmap finish` ends one. On many machines, give each the same command
and fleet key; then put their report.json, timeline.csv, onlooker.json and about.json under one folder.
"""

import argparse
import contextlib
import os
import secrets
import subprocess
import sys
from pathlib import Path

from benchmarks.about import About
from benchmarks.full_size.cases import CASES, settings_of
from benchmarks.full_size.onlooker import Onlooker
from benchmarks.full_size.table import print_course, print_growth, print_hours, print_table
from benchmarks.timeline.printout import print_timeline
from benchmarks.timeline.sampling import sampling
from driftmap.cli.options import KEY_VARIABLE, overrides_from
from driftmap.world import load_scenario


def run(options: argparse.Namespace, passed_on: list[str]) -> int:
    case = CASES[options.case]
    settings = settings_of(case, overrides_from(options.set), options.seed)
    command = ["run", case.scenario, "--out", str(options.out)]
    command += ["--seed", str(options.seed), "--settle", str(options.settle), *case.options, *passed_on]
    command += [f"--set={key}={value}" for key, value in settings.items()]
    os.environ.setdefault(KEY_VARIABLE, secrets.token_hex())  # The onlooker needs to know it.
    queries_per_s = case.queries_per_s if options.queries is None else options.queries
    scenario, program = load_scenario(case.scenario, settings), ["driftmap"]
    About.of(["python", "-m", "benchmarks.full_size", *sys.argv[1:]]).save(options.out)
    with contextlib.ExitStack() as stack:
        stack.enter_context(
            Onlooker(
                options.out, queries_per_s, scenario.rates.poses_per_s, "--overwrite" not in passed_on
            ).watching()
        )
        if options.timeline:
            trace = stack.enter_context(sampling(options.out, scenario.duration_s, options.settle))
            program = ["benchmarks.timeline.tracing", str(trace)]
        code = subprocess.call([sys.executable, "-m", *program, *command])
    if (case.is_hourly or case.compares_restarts) and (options.out / "report.json").exists():
        print_hours(options.out)
    return code


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("cases")
    runner = commands.add_parser("run", allow_abbrev=False)
    runner.add_argument("case", choices=CASES)
    runner.add_argument("--out", type=Path, required=True)
    runner.add_argument("--seed", type=int, default=0)
    runner.add_argument("--settle", type=float, default=60.0, help="long enough to see by how much it misses")
    runner.add_argument("--set", action="append", metavar="KEY=VALUE", help="such as robots=100")
    runner.add_argument("--queries", type=float, help="map queries a second, in the whole fleet")
    runner.add_argument("--timeline", action="store_true", help="trace the robots after the stop")
    commands.add_parser("table").add_argument("folders", type=Path, nargs="+")
    course = commands.add_parser("course")
    course.add_argument("folder", type=Path)
    course.add_argument("--step", type=float, default=60.0, help="seconds of the shift in each row")
    for name in "growth", "hours", "timeline":
        commands.add_parser(name).add_argument("folder", type=Path)
    options, passed_on = parser.parse_known_args()
    if options.command == "run":
        sys.exit(run(options, passed_on))
    if passed_on:
        parser.error(f"unknown options: {' '.join(passed_on)}")
    if options.command == "table":
        print_table(options.folders)
    elif options.command == "course":
        print_course(options.folder, options.step)
    elif options.command == "growth":
        print_growth(options.folder)
    elif options.command == "hours":
        print_hours(options.folder)
    elif options.command == "timeline":
        print_timeline(options.folder)
    else:
        print("\n".join(f"{name:18} {case.description}" for name, case in CASES.items()))


if __name__ == "__main__":
    main()
