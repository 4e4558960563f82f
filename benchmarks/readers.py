"""Time and memory to read each format at the size of its largest public set, and at ten times that.

Run: python benchmarks/readers.py DATA_FOLDER. A set is enlarged by repeating it under new ids or later times.
"""

import gzip
import json
import resource
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from driftmap.formats import open_source, write_recording
from driftmap.formats.text import numbered_lines, plain_name

STRIDE = 100_000  # Between the ids of one copy and the next.


def lines_of(path: Path) -> list[str]:
    return [line for _, line in numbered_lines(path) if not line.startswith("#")]


def repeat_tagged(path: Path, copies: int, out: Path) -> None:
    with out.open("w") as file:
        for copy in range(copies):
            for tag, *words in map(str.split, lines_of(path)):
                ids = 1 if tag.startswith("VERTEX") else 2
                print(tag, *(int(word) + copy * STRIDE for word in words[:ids]), *words[ids:], file=file)


def repeat_dpgo(folder: Path, copies: int, out: Path) -> None:
    out.mkdir()
    for path in folder.glob("*/*.csv"):
        header, *rows = lines_of(path)
        with (out / f"{path.parent.name}.csv").open("w") as file:
            print(header, file=file)
            for shift in range(0, copies * STRIDE, STRIDE):
                for a, i, b, j, rest in (row.split(",", 4) for row in rows):
                    print(a, int(i) + shift, b, int(j) + shift, rest, sep=",", file=file)


def repeat_jrl(path: Path, copies: int, out: Path) -> None:
    def moved(entry: dict, copy: int) -> dict:
        factors = [
            {
                name: value + copy * STRIDE if name.startswith("key") else value
                for name, value in factor.items()
            }
            for factor in entry["measurements"]
        ]
        return {"stamp": entry["stamp"] + copy * 10**12, "measurements": factors}

    log = json.loads(gzip.decompress(path.read_bytes()))
    for robot, entries in log["measurements"].items():
        log["measurements"][robot] = [moved(entry, copy) for copy in range(copies) for entry in entries]
    out.write_text(json.dumps(log))


def repeat_mrclam(folder: Path, copies: int, out: Path) -> None:
    out.mkdir()
    for path in folder.iterdir():
        rows, is_timed = [line.split(maxsplit=1) for line in lines_of(path)], path.name.startswith("Robot")
        with (out / plain_name(path).name).open("w") as file:
            for copy in range(copies if is_timed else 1):
                file.writelines(f"{float(first) + 901 * copy} {rest}\n" for first, rest in rows)


def repeat_recording(_: Path, copies: int, out: Path) -> None:
    write_recording(open_source("shift", overrides={"duration_s": 100 * copies}), out)


def read(path: Path) -> tuple[int, float, float]:
    """Measurements, CPU seconds and growth of the peak memory in MB. It runs in a process of its own."""
    before_kb, began_s = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss, time.process_time()
    source = open_source(path)
    count = sum(1 for robot in source.robots for _ in source.measurements(robot))
    return (
        count,
        time.process_time() - began_s,
        (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before_kb) / 1e3,
    )


SETS = [
    ("pose2d/city10000.g2o.gz", repeat_tagged),
    ("pose3d/cubicle.g2o.gz", repeat_tagged),
    ("landmarks/victoriaPark.txt", repeat_tagged),
    ("multi/mit_tunnels", repeat_dpgo),
    ("multi/cosmo/kth_r3_00_d06_d09_d10_proradio.jrl.gz", repeat_jrl),
    ("multi/MRCLAM_Dataset7", repeat_mrclam),
    ("recording", repeat_recording),
]

if __name__ == "__main__":
    for name, repeat in SETS:
        results = []
        for copies in (1, 10):
            with tempfile.TemporaryDirectory() as scratch:
                made = Path(scratch) / plain_name(Path(name)).name
                with ProcessPoolExecutor(1) as maker:
                    maker.submit(repeat, Path(sys.argv[1]) / name, copies, made).result()
                with ProcessPoolExecutor(1) as reader:
                    results.append(
                        "{:>9,} in {:5.1f} s, {:4.0f} MB".format(*reader.submit(read, made).result())
                    )
        print(f"{Path(name).name:<40}", *results, sep=" | ", flush=True)
