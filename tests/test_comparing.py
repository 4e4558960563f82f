"""Another solver gets the problem, and its answer is scored."""

import csv
import gzip
import json
import subprocess
import sys

import numpy as np
import pytest

from driftmap.audit import batch
from driftmap.cli import main
from driftmap.comparing.judge import Judge
from driftmap.comparing.posed import Posed
from driftmap.comparing.saving import save_problem
from driftmap.comparing.tum import paths_in
from driftmap.formats import open_source
from driftmap.formats.export import write_tum
from driftmap.model.errors import InputError

SMALL = {"duration_s": 12, "rates.poses_per_s": 5, "mine.length_m": 200, "outliers.closures": 0}
INPUTS = {
    "flat": ("demo", SMALL),
    "far from the origin": ("demo", SMALL | {"mine.origin": [5e5, 6e6]}),
    "in space": ("levels", SMALL | {"mine.length_m": 900}),
    "with tilts": ("levels", SMALL | {"mine.length_m": 900, "rates.tilts_per_s": 2}),
}


def source_of(name, **more):
    scenario, settings = INPUTS[name]
    return open_source(scenario, robots=3, seed=2, overrides=settings | more)


def solved(source, rejected=()):
    return batch.solve(source.measurements, batch.everything(source.measurements, source.robots, rejected))


def judge_of(source):
    posed = Posed.of(source, 10**6)
    return posed, Judge(posed.problem(posed.evidence()), solved(source), source.truth())


def by_gtsam(problem, answers, is_3d):
    """As the manual has it."""
    gtsam = pytest.importorskip("gtsam")
    graph, guess = gtsam.readG2o(str(problem / "problem.g2o"), is_3d)
    at = "atPose3" if is_3d else "atPose2"
    graph.add(
        (gtsam.NonlinearEqualityPose3 if is_3d else gtsam.NonlinearEqualityPose2)(0, getattr(guess, at)(0))
    )
    values = gtsam.GaussNewtonOptimizer(graph, guess).optimize()
    answers.mkdir()
    for row in csv.DictReader((problem / "vertices.csv").read_text().splitlines()):
        if row["robot"]:
            pose = getattr(values, at)(int(row["vertex"]))
            pose = pose if is_3d else gtsam.Pose3(pose)
            with (answers / f"{row['robot']}.tum").open("a") as file:
                print(row["t"], *pose.translation(), *pose.rotation().toQuaternion().coeffs(), file=file)
    return graph.error(values)


@pytest.mark.parametrize("name", INPUTS)
def test_gtsams_solution_of_the_exported_problem_has_the_batchs_cost(tmp_path, name):
    source = source_of(name)
    save_problem(source, "g2o", tmp_path / "problem", False)
    own_cost = by_gtsam(tmp_path / "problem", tmp_path / "answers", source.scenario.dimension == 3)
    posed, judge = judge_of(source)
    score, cost = judge.of(paths_in(tmp_path / "answers", posed)), solved(source).cost
    assert score.cost == pytest.approx(cost, rel=1e-3) and own_cost == pytest.approx(cost, rel=5e-3)
    assert score.batch_worst_m < 2e-3 and score.truth_rms_m < 0.1
    assert judge.of_batch().cost == pytest.approx(cost, rel=1e-9)


@pytest.mark.parametrize("name", ["flat", "in space"])
def test_a_jrl_log_reads_back_as_the_same_problem_with_its_truth(tmp_path, name):
    source = source_of(name, **{"outliers.misread_tags": 0.01})
    save_problem(source, "jrl", tmp_path / "a.jrl.gz", False)
    again, false = open_source(tmp_path / "a.jrl.gz"), source.truth().false
    assert again.robots == source.robots and again.duration_s == pytest.approx(source.duration_s)
    assert len(again.truth().false) == len(false) > 0 and again.truth().poses[1].keys() == {0, 20, 40, 60}
    assert solved(again, again.truth().false).cost == pytest.approx(solved(source, false).cost, rel=1e-6)
    log = json.loads(gzip.decompress((tmp_path / "a.jrl.gz").read_bytes()))
    named = {
        f.get(end) for e in log["measurements"]["b"] for f in e["measurements"] for end in ("key1", "key2")
    }
    assert named - {None} <= {value["key"] for value in log["initialization"]["b"]}
    assert log["robots"] == [97, 98, 99] and [path.name for path in tmp_path.iterdir()] == ["a.jrl.gz"]


def test_what_a_format_cannot_hold_is_told(tmp_path):
    assert (
        "tilts, so they are left out"
        in save_problem(source_of("with tilts"), "jrl", tmp_path / "a", False)[1]
    )
    (tmp_path / "skew.g2o").write_text("EDGE_SE2 0 1 1 0 0 9 0 0 9 0 9\nEDGE_SE2_XY 1 2 3 0 9 5 9\n")
    assert "GTSAM skips" in save_problem(open_source(tmp_path / "skew.g2o"), "g2o", tmp_path / "b", False)[1]
    assert "EDGE_SE2_XY 2 3 3 0 9 5 9\n" in (tmp_path / "b" / "problem.g2o").read_text()
    crowd = open_source("demo", robots=53, overrides={"duration_s": 0.1})
    with pytest.raises(InputError, match="at most 52 robots"):
        save_problem(crowd, "jrl", tmp_path / "c.jrl", False)
    with pytest.raises(InputError, match="there already"):
        save_problem(crowd, "g2o", tmp_path / "skew.g2o", False)
    with pytest.raises(InputError, match="over 100 measurements"):
        Posed.of(source_of("flat"), 100)
    assert {path.name for path in tmp_path.iterdir()} == {"a", "b", "skew.g2o"}


@pytest.fixture(scope="module")
def flat():
    source = source_of("flat")
    return *judge_of(source), solved(source)


@pytest.fixture
def answers(tmp_path, flat):
    posed, _, solution = flat
    for robot, stamps_s in posed.stamps_s().items():
        write_tum(stamps_s, solution.poses(robot).means, tmp_path / f"{robot}.tum")
    return tmp_path


def edit(path, change):
    path.write_text("\n".join(change(path.read_text().splitlines())) + "\n")


def with_stamps(stamp):
    return lambda lines: [f"{stamp(n)} {line.partition(' ')[2]}" for n, line in enumerate(lines)]


@pytest.mark.parametrize(
    "change",
    [
        lambda lines: ["\ufeff# a comment\r", "timestamp tx ty tz qx qy qz qw", *reversed(lines), ""],
        lambda lines: [line.replace(" ", ",") for line in lines],
        lambda lines: [line.replace(" ", "\t").replace(".", ",") for line in lines],
        with_stamps(lambda n: 62 + n),
        with_stamps(lambda n: n / 5 + 0.01),
    ],
)
def test_untidy_files_score_as_clean_ones(flat, answers, change):
    posed, judge, _ = flat
    clean = judge.of(paths_in(answers, posed))
    edit(answers / "1.tum", change)
    (answers / "1.tum").rename(answers / "robot_1.tum")
    assert judge.of(paths_in(answers, posed)) == clean


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (lambda lines: [], "1.tum has no poses"),
        (lambda lines: [lines[0], lines[1][:30]], "line 2: expected t x y z qx qy qz qw, not 3"),
        (lambda lines: ["0 nan 0 0 0 0 0 1"], "line 1: 'nan' is not a finite"),
        (lambda lines: ["0 1 2 0 0 0 0 0.5"], "line 1: the quaternion has length 0.5"),
        (lambda lines: ["0 1 2 0 1 0 0 0"], "is the quaternion's w last"),
        (lambda lines: [*lines, lines[3]], "line 62: line 4 has this pose already"),
        (
            with_stamps(lambda n: n * 200_000_000),
            "line 2: robot 1 has no pose at t = 200000000, .* 0 to 12 s",
        ),
    ],
)
def test_a_bad_file_is_refused_with_its_cause(flat, answers, change, cause):
    edit(answers / "1.tum", change)
    with pytest.raises(InputError, match=cause):
        paths_in(answers, flat[0])


def test_each_robot_needs_one_file(flat, answers):
    (answers / "2.tum").rename(answers / "7.tum")
    with pytest.raises(InputError, match=r"7\.tum is named after no robot"):
        paths_in(answers, flat[0])
    (answers / "7.tum").unlink()
    with pytest.raises(InputError, match="no file for robot 2"):
        paths_in(answers, flat[0])


def test_the_cost_forgives_a_frame_and_skipped_poses_but_no_error(flat, answers):
    posed, judge, solution = flat
    paths, motion = paths_in(answers, posed), np.array([30.0, -4.0, 2.0])
    moved = judge.of({r: (ids[::7], solution.group.compose(motion, x[::7])) for r, (ids, x) in paths.items()})
    assert moved.cost == pytest.approx(solution.cost, rel=1e-6) and moved.poses == 27
    assert moved.batch_rms_m > 10 and moved.aligned_batch_rms_m < 1e-6
    paths[1][1][30, 0] += 0.02  # Ten sigmas, on two steps.
    assert judge.of(paths).cost == pytest.approx(solution.cost + 100, abs=3)


def test_the_commands_from_a_run_to_its_scores(tmp_path, monkeypatch, capsys):
    def command(words):
        monkeypatch.setattr(sys, "argv", ["driftmap", *words.split()])
        with pytest.raises(SystemExit) as end:
            main()
        return end.value.code, "".join(capsys.readouterr())

    monkeypatch.chdir(tmp_path)
    step = "EDGE_SE2 {} {} {} 0 0.157 100 0 0 100 0 1000\n"
    (tmp_path / "ring.g2o").write_text(
        "".join(step.format(i, (i + 1) % 40, 1 + i % 3 / 50) for i in range(40))
    )
    assert command("convert ring.g2o --robots 2 --to g2o --out problem")[0] == 0
    by_gtsam(tmp_path / "problem", tmp_path / "theirs", False)
    run = ["run", "ring.g2o", "--robots", "2", "--settle", "4", "--out", "run"]
    subprocess.run([sys.executable, "-m", "driftmap", *run], capture_output=True, check=False)
    code, output = command("audit run --answers theirs")
    scores, report = (json.loads((tmp_path / "run" / f"{x}.json").read_text()) for x in ("scores", "report"))
    assert code == 0 and "fleet" in output and scores["fleet"]["poses"] == 40
    assert scores["answers"]["cost"] == pytest.approx(report["batches"][0]["cost"], rel=1e-4)
    assert command("audit run --answers problem")[0] == 2
