"""The audit's solves with tilts, against GTSAM and against each other."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit import batch, promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.solving.normal import Normal
from driftmap.formats import open_source
from driftmap.model.measurements import Odometry, Tilt
from tests.audit.oracle import Oracle
from tests.audit.test_streamed import DIRECT, ITERATED, assert_exact
from tests.audit.worlds import World, gallery, perfect_answers
from tests.engines.clustered.drives import drive
from tests.engines.clustered.owner import with_prior


def steep(world):
    """The same measurements, of a truth that lies on its side."""
    turn = world.group.exp(np.array([0, 0, 0, 2.0, 0.3, 0.5]))
    world.poses = {
        r: {n: world.group.compose(turn, x) for n, x in own.items()} for r, own in world.poses.items()
    }
    world.landmarks = {n: world.group.from_local(turn, x) for n, x in world.landmarks.items()}
    return world


def tilted(anchored):
    return (gallery(3) if anchored else steep(gallery(3, anchored=False))).tilt([1, 5])


@pytest.mark.parametrize("anchored", [True, False])
def test_the_batch_is_gtsams_and_tilts_tie_no_frame_to_the_mine(anchored):
    world = tilted(anchored)
    found = batch.solve(world.logs, world.evidence())
    assert set(found.landmarks().frames) == {"mine" if anchored else "robot:0:0"}
    if not anchored:  # These stop the four motions that tilts leave, and say nothing of the shape.
        world.survey([0], 0)
        world.survey([0], 42)
        across = np.cross(world.landmarks[42] - world.landmarks[0], [0, 0, 1])
        world.by_robot[0][-1].information = (np.outer(across, across) + 1e-9 * np.eye(3)).tolist()
    oracle = Oracle(world)
    assert found.cost == pytest.approx(oracle.cost, rel=1e-6)
    tags = found.landmarks()
    for n, mean, covariance in zip(tags.ids.tolist(), tags.means, tags.covariances, strict=True):
        point, expected = oracle.landmark(n)
        assert mean == pytest.approx(point if anchored else oracle.pose(0, 0)[0].transformTo(point), abs=1e-5)
        assert not anchored or covariance == pytest.approx(expected, rel=1e-3, abs=1e-8)


@pytest.mark.parametrize("limits", [DIRECT, ITERATED])
@pytest.mark.parametrize("anchored", [True, False])
def test_the_streamed_solve_finds_the_plain_solution(anchored, limits):
    world = tilted(anchored)
    answers, auditor = world.answers(), Auditor(world.logs, limits=limits)
    assert_exact(auditor.examine_alike(answers))
    streamed, plain = auditor.solution(answers[0]), Auditor(world.logs).solution(answers[0])
    assert (streamed.method, streamed.redundancy) == ("streamed", plain.redundancy)
    assert streamed.cost == pytest.approx(plain.cost, rel=1e-6)


@pytest.mark.parametrize(
    ("shared", "tilted", "frame"),
    [([1], [0, 1], "robot:1:0"), ([1, 2], [0], "robot:1:0"), ([1, 2], [0, 1], "mine")],
)
def test_a_hinged_path_keeps_its_own_frame_unless_it_has_two_hinges_and_tilts(shared, tilted, frame):
    world = World(3)
    world.landmarks = {n: world.place([4 * n, 4 * (-1) ** n, 1]) for n in (1, 2, 3)}
    world.drive(0, [0, 0, 0], 50, prior=True, sees=shared)
    world.drive(1, [10, 1, 0], 50, sees=world.landmarks, heading=2.0)
    answers = world.tilt(tilted).answers()
    assert set(answers[1].poses.frames) == {frame}
    assert Auditor(world.logs).solution(answers[0]).fit == pytest.approx(1, abs=0.2)
    assert_exact(Auditor(world.logs, limits=ITERATED).examine_alike(answers))


def test_a_scenarios_tilts_fit_its_truth_and_change_no_other_measurement():
    settings = {"duration_s": 40, "outliers.tilts": 0.2, "outliers.askew_inclinometers": 1}
    plain = open_source("levels", robots=4, overrides=settings)
    shift = open_source(
        "levels", robots=4, overrides=settings | {"rates.tilts_per_s": 2, "rates.inclinometers": 0.75}
    )
    tilts = [[m for m in shift.measurements(robot) if isinstance(m, Tilt)] for robot in shift.robots]
    assert sorted(map(len, tilts)) == [0, 81, 81, 81]
    for robot in shift.robots:
        others = [m.value for m in shift.measurements(robot) if m not in tilts[robot]]
        assert others == [m.value for m in plain.measurements(robot)]
    sound, whole, without = (
        batch.solve(source.measurements, batch.everything(source.measurements, shift.robots, false))
        for source, false in ((shift, shift.truth().false), (shift, ()), (plain, ()))
    )
    assert 2 * (sound.cost - without.cost) == pytest.approx(sound.redundancy - without.redundancy, rel=0.25)
    assert whole.cost > sound.cost + 1000


def test_poses_that_may_face_any_way_end_the_solve_early_and_the_verdict_says_so(monkeypatch):
    wheels, rng = [0.002, 0.002, 100.0, 100.0, 100.0, 0.0005], np.random.default_rng(0)
    log = [m for m in drive(3, 200, step_m=0.2) if isinstance(m, Odometry) or rng.random() < 0.5]
    log = with_prior(
        3,
        [replace(m, seq=n, sigma=wheels if isinstance(m, Odometry) else m.sigma) for n, m in enumerate(log)],
    )
    calls, linearised = [], Normal.at
    monkeypatch.setattr(Normal, "at", lambda *args: calls.append(1) or linearised(*args))
    [answer] = perfect_answers(lambda _: log, batch.everything(lambda _: log, [0]), [0])
    assert len(calls) < 100
    verdict = promises.error_bars([Auditor(lambda _: log).examine(answer)])
    assert verdict.held is None and "face any way" in verdict.detail
    answer.landmarks.means[1] += 3.0  # This tag is held to a decimetre, whichever way the poses face.
    far = Auditor(lambda _: log).examine(answer)
    assert far.compared and not far.near
