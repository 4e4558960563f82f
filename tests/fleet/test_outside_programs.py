"""What a planner's workers, an export by URL and a converted day get from a fleet."""

import json
import subprocess
import sys

import numpy as np

import driftmap
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.shifts import Earlier, FurtherShift, day_of
from driftmap.formats import open_source, write_recording
from driftmap.formats.recording import about
from driftmap.model.measurements import Sighting
from tests.clearance.test_grids import draw, scenario
from tests.open_bugs import with_control

# Its first worker is ended while it waits for a reply, which fixes the order in which replies are read.
PLANNER = """
import multiprocessing, os, sys, driftmap
fleet = driftmap.RunningFleet(sys.argv[1])
if sys.argv[2] == "True":
    fleet.robot(0).status()
def ask(tag):
    print(round(fleet.robot(0).relative("pose:0", f"landmark:{tag}").mean[0]), flush=True)
def ask_and_die():
    sys.setprofile(lambda frame, *_: frame.f_code.co_name == "getresponse" and os._exit(0))
    ask(5)
for work in ask_and_die, lambda: ask(9):
    worker = multiprocessing.get_context("fork").Process(target=work)
    worker.start()
    worker.join()
"""


def python(*words):
    return subprocess.run(
        [sys.executable, *map(str, words)], capture_output=True, text=True, check=True
    ).stdout


@with_control
def test_forked_workers_of_an_attached_fleet_get_their_own_answers(trigger):
    seen = {"t": 0, "kind": "sighting", "pose": 0, "sigma": [0.05, 0.01]}
    with driftmap.Fleet(robots=1) as fleet:
        fleet.robot(0).post([seen | {"seq": n, "landmark": x, "value": [x, 0]} for n, x in enumerate([5, 9])])
        assert python("-c", PLANNER, fleet.folder, trigger).split() == ["9"], "it is another tag's"


@with_control
def test_an_export_by_url_is_on_the_fleets_grid(trigger, tmp_path):
    draw(tmp_path)
    with driftmap.Fleet(scenario(tmp_path), speed=10) as fleet:
        fleet.wait_until_settled()
        target = fleet.urls[0] if trigger else fleet.folder
        python("-m", "driftmap", "export", target, "--crs", "EPSG:32634", "--out", tmp_path / "gis")
    tag = json.loads((tmp_path / "gis/landmarks.geojson").read_text())["features"][0]
    assert 7.5e6 < tag["geometry"]["coordinates"][1] < 7.6e6, "the map is elsewhere"


def lettered_day(path, letter, y):
    rng, first, tags = np.random.default_rng(y), ord("a") << 56, ord(letter) << 56

    def noisy(*values):
        return " ".join(map(str, rng.normal(values, 0.01)))

    lines = [f"EDGE_PRIOR_SE2 {first} {noisy(0, 0, 0)} 1e4 0 0 1e4 0 1e4\n"]
    for n in range(10):
        lines.append(f"EDGE_SE2 {first + n} {first + n + 1} {noisy(1, 0, 0)} 1e4 0 0 1e4 0 1e4\n")
        lines += [f"EDGE_SE2_XY {first + n} {tags + k} {noisy(5 * k - n, y)} 1e4 0 1e4\n" for k in range(3)]
    path.write_text("".join(lines))
    return path


@with_control
def test_converted_days_keep_landmarks_of_other_letters_apart(trigger, tmp_path):
    days = [open_source(lettered_day(tmp_path / f"{x}.g2o", x, 2 + n), robots=1) for n, x in enumerate("lm")]
    for n in range(2 * trigger):
        write_recording(days[n], tmp_path / f"day{n}")
        days[n] = open_source(tmp_path / f"day{n}")
    earlier = Earlier(
        1, {}, 0.0, 0.0, None, [], None, about=about(days[0]), renaming=day_of(days[0]).renaming()
    )
    days[1] = FurtherShift(days[1], earlier, RunFolder(tmp_path), False)
    seen = {m.landmark for day in days for m in day.measurements(0) if isinstance(m, Sighting)}
    assert len(seen) == 6, "tags share ids"
