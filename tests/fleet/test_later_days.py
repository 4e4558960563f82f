"""Further shifts after an emptied disk, after an older release, and on a second data set."""

import json
import random
import shutil

import msgspec
import pytest

from driftmap import InputError, RobotClient
from driftmap.audit.batch import everything, solve
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import RemadeError, kept_source
from tests.fleet.days import as_0_4_left_it, begin, drive, record, stored, work
from tests.fleet.support import entries, finish, read_json, start

SLOW_FEED = "import driftmap.fleet.local.feeder as f, driftmap.cli as c; f.MAX_BATCH = 2; c.main()"


def test_a_client_is_not_told_of_a_log_that_is_still_being_fed_again(tmp_path):
    fleet, log = tmp_path / "fleet", drive(1, steps=300)
    work(fleet, record(tmp_path / "day", {0: log}))
    shutil.rmtree(fleet / "robots" / "0")
    process = start("up", "--robots", 1, "--from", fleet, program=("-c", SLOW_FEED))
    try:
        with RobotClient(entries(fleet)[0]["url"], patience_s=120) as robot:
            assert robot.post([]) == len(log) - 1
    finally:
        process.terminate()
        finish(process)


def redrawn(tmp_path, end_m, has_truth):
    """A fleet after one day in a mine whose drawing, by today's rules, has a tunnel that ends at `end_m`."""

    def draw(path, end_m):
        lines = [[[500, 0], [560, 0]], [[560, 0], [560, end_m]], [[500, 0], [500, 90]]]
        path.write_text(json.dumps({"type": "MultiLineString", "coordinates": lines}))

    fleet, day = tmp_path / "fleet", tmp_path / "mine.toml"
    day.write_text('robots = 3\nduration_s = 40\nmine.centre_lines = "lines.geojson"\n')
    draw(tmp_path / "lines.geojson", -50)
    source = work(fleet, day, overrides={"tags.along": "tunnels"})
    as_0_4_left_it(fleet)
    if has_truth:
        RunFolder(fleet).truth.write_bytes(msgspec.json.encode(source.truth()))
    (fleet / "run.json").write_text(json.dumps(read_json(fleet / "run.json") | {"driftmap": "0.3.0"}))
    for path in tmp_path / "lines.geojson", fleet / "input" / "centre_lines.geojson":
        draw(path, end_m)
    return fleet, day


def test_a_drawing_that_an_older_release_made_another_mine_of_is_refused(tmp_path):
    fleet, day = redrawn(tmp_path, -63, has_truth=False)
    with pytest.raises(InputError, match="another mine"):
        begin(fleet, day, fleet)
    with pytest.raises(RemadeError):
        kept_source(RunFolder(fleet))


def test_with_its_truth_on_record_such_a_mine_keeps_the_tags_that_it_had(tmp_path):
    fleet, day = redrawn(tmp_path, -63, has_truth=True)
    with pytest.raises(RemadeError):
        kept_source(RunFolder(fleet))
    had = read_json(fleet / "truth.json")["landmarks"]
    tags = begin(fleet, day, fleet).source.today.truth([]).landmarks
    assert {tag: tags[int(tag)] for tag in had} == had


@pytest.mark.parametrize("has_truth", [True, False])
@pytest.mark.parametrize("is_remade", [True, False])
def test_the_same_mine_goes_on_though_its_noise_is_drawn_otherwise(tmp_path, has_truth, is_remade):
    fleet, day = redrawn(tmp_path, -50, has_truth)
    if is_remade:
        kept = fleet / "input" / "scenario.json"
        scenario = read_json(kept)
        scenario["noise"]["odometry_scale"] = 1.001
        kept.write_text(json.dumps(scenario))
    before = stored(fleet, 0)
    assert work(fleet, day, fleet).today.scenario.seed == 1
    assert stored(fleet, 0)[: len(before)] == before


def tagged(path, start_m, seed, fix=False):
    """A drive past ten tags, written from its own start."""
    noise, lines = random.Random(seed), ["VERTEX_SE2 0 0 0 0", *["FIX 0"] * fix]
    for pose in range(20):
        lines.append(f"EDGE_SE2 {pose} {pose + 1} {noise.gauss(1, 0.01)} 0 0 1e4 0 0 1e4 0 1e6")
        for tag in pose // 2, pose // 2 + 1:
            x, y = noise.gauss(2 * tag - pose - start_m, 0.01), noise.gauss(2, 0.01)
            lines.append(f"EDGE_SE2_XY {pose} {100 + tag} {x} {y} 1e4 0 1e4")
    path.write_text("\n".join(lines) + "\n")
    return path


@pytest.mark.parametrize("fix", [False, True])
def test_a_second_data_set_takes_the_frame_of_the_first(tmp_path, fix):
    fleet = tmp_path / "fleet"
    work(fleet, tagged(tmp_path / "one.g2o", 0.0, 1, fix), robots=1)
    work(fleet, tagged(tmp_path / "two.g2o", 0.3, 2, fix), fleet, robots=1)
    log = stored(fleet, 0)
    tags = solve(lambda _: log, everything(lambda _: log, [0])).landmarks()
    assert set(tags.frames) == {"mine"}
    assert tags.means[:, 0] == pytest.approx(2.0 * (tags.ids - 100), abs=0.05)
    assert list(kept_source(RunFolder(fleet)).measurements(0)) == log
