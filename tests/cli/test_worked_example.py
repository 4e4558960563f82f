"""The manual's example of planning a mine, with its commands as written."""

import csv
import json
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
from pyproj import Proj
from scipy.spatial import KDTree

ROOT = Path(__file__).parents[2]
UNCHECKED = 3  # On a busy machine, a short `--settle` may leave a promise unchecked.


def in_metres(path):
    to_utm = Proj("EPSG:32617")
    lines = [each["geometry"]["coordinates"] for each in json.loads(path.read_text())["features"]]
    return [np.column_stack(to_utm(*np.reshape(line, (-1, 2)).T)) for line in lines]


def test_the_example_chooses_a_plan_and_its_export_lies_on_the_drawing(tmp_path):
    section = (ROOT / "docs" / "running.md").read_text(encoding="utf-8").split("## Planning a mine")[1]
    blocks = re.findall(r"```sh long\n(.*?)```", section.split("\n## ")[0], re.DOTALL)
    *commands, (*_, scorer, _, truth, estimate) = map(
        shlex.split, "".join(blocks).replace("\\\n", "").splitlines()
    )
    shutil.copytree(ROOT / "examples" / "mine", tmp_path / "examples" / "mine")
    for words in commands:
        done = subprocess.run([sys.executable, "-m", *words], cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode in (0, UNCHECKED), done.stdout + done.stderr

    with (tmp_path / "options" / "summary.csv").open() as file:
        whole = [row for row in csv.DictReader(file) if float(row["map_share"]) > 0.99]
    best = min(whole, key=lambda row: float(row["trajectory_rms_m"]))
    assert [row["radio.range_m"] for row in whole] == ["300", "300"]
    assert {f"{key}={best[key]}" for key in ("radio.range_m", "tags.spacing_m")} <= set(commands[1])

    drawn = in_metres(tmp_path / "examples" / "mine" / "tunnels.geojson")
    tunnels = KDTree(np.vstack([np.linspace(line[:-1], line[1:], 1000).reshape(-1, 2) for line in drawn]))
    tags = np.vstack(in_metres(tmp_path / "chosen" / "export" / "landmarks.geojson"))
    assert len(tags) > 40 and np.abs(tunnels.query(tags)[0] - 2).max() < 1.5  # They hang on the walls.

    true_path, path = np.loadtxt(tmp_path / truth), np.loadtxt(tmp_path / estimate)
    assert scorer == "evo_ape" and np.array_equal(true_path[:, 0], path[:, 0]) and len(path) == 301
    assert np.sqrt(np.mean(np.sum((true_path - path)[:, 1:4] ** 2, axis=1))) < 0.1
