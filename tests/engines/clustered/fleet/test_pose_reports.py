"""Where a robot says that it is, and where it says that the others are."""

import json

import numpy as np
import pytest
from msgspec.json import encode
from msgspec.structs import replace
from scipy.linalg import eigvalsh

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.queries import examine_queries
from driftmap.audit.observed import Query
from driftmap.engines.clustered.peers.heard import Heard
from driftmap.engines.clustered.wire.pose_report import UP, PoseReport
from driftmap.engines.clustered.wire.states import State
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, PosePrior, Sighting, Start, Survey
from driftmap.outliers.map_graph import MapGraph
from driftmap.robot.errors import Refusal
from driftmap.robot.queries import FixQuery, PosesQuery, RobotsQuery
from driftmap.virtual import VirtualFleet
from driftmap.virtual.aims import AIMS
from driftmap.virtual.questions import ask, newest_queries, wide_newest_poses
from driftmap.virtual.trial import Trial, case_for
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, demo, logs_in, renumbered
from tests.virtual.test_search import cases_in, require_no_violation

PRIOR = PosePrior(seq=0, t=0.0, pose=0, value=[5e6, 7e5, 0.5], sigma=[0.02, 0.02, 0.002])


def others(table, robot):
    return {x["robot"]: x for x in json.loads(table.query(robot, RobotsQuery()))["robots"]}


def assert_judged_right(table, **changes):
    queries = [query for robot in table.up for query in newest_queries(table, ask(table, robot))]
    queries = [Query(**vars(x) | changes) if x.call == "robots" else x for x in queries]
    findings = examine_queries(Auditor(table.logs.get), queries)
    assert sum(finding.covariances for finding in findings)
    for finding in findings:
        assert (finding.compared, finding.faults, finding.near) == (True, [], True), finding.distance
        assert finding.smallest_ratio >= 1


@pytest.mark.parametrize("scenario", ["demo", "levels", "untagged", "lost-start"])
def test_both_are_never_too_tight_and_end_at_the_batch_with_nearly_its_error_bars(scenario):
    table = Table(logs_in(open_source(scenario, robots=3, seed=5, overrides={"duration_s": 36})) | {9: []})
    for at_s in 2, 19, 33:
        table.run_until(at_s)
        assert_judged_right(table)
    assert all(0 < x["age_s"] < 25 and abs(x["t"] + x["age_s"] - 33) < 1 for x in others(table, 9).values())
    assert_judged_right(table.rest())
    heard = others(table, 9)
    assert list(heard) == [0, 1, 2]
    for robot, pose in heard.items():
        [own] = json.loads(table.query(robot, PosesQuery(pose["id"])))["poses"]
        assert (own["t"], own["mean"]) == (pose["t"], pytest.approx(table.pose(robot).mean, abs=1e-3))
        assert eigvalsh(pose["covariance"], own["covariance"]).max() < 1.5**2


@pytest.mark.parametrize("dim", [2, 3])
def test_a_dead_robots_last_pose_follows_the_map_into_the_mine_and_grows_old(dim):
    table = Table({0: drive(dim, 700, seed=1), 1: []})
    table.run_until(25)
    table.kill(0)
    before = others(table, 1)[0]
    marks = [(tag, (tag_at(dim, tag) + 1000).tolist()) for tag in range(4)]
    surveys = [Survey(seq=0, t=0, landmark=tag, value=place, sigma=[0.005] * dim) for tag, place in marks]
    table.give(1, [*drive(dim, 700, seed=2), *surveys])
    table.rest().reboot(1)
    after = others(table.rest(), 1)[0]
    assert (before["frame"], after["frame"], after["id"]) == ("robot:0:0", "mine", before["id"])
    assert after["age_s"] == pytest.approx(table.now_s - after["t"], abs=0.6)
    assert_judged_right(table, peers=[0])


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("when", ["on the way", "at a stop"])
def test_a_report_is_at_the_batch_for_a_holder_of_later_path_that_has_heard_no_other(monkeypatch, dim, when):
    is_stop = when == "at a stop"
    log = drive(dim, 560, seed=4, step_m=0.1, scale=2, reach_m=7 * dim - 4)
    log = [replace(m, t=m.t + 10.0 * (is_stop and m.t > 17.0)) for m in renumbered([prior_at(0, dim), *log])]
    add, heard = Heard._add, []

    def add_only_one(self, robot, life, body):
        state = State.from_bytes(body, with_where=True)
        if robot == 0 and state.where and bool(state.done) == is_stop and heard in ([], [body]):
            heard[:] = [body]
            add(self, robot, life, body)

    monkeypatch.setattr(Heard, "_add", add_only_one)
    table = Table({0: log, 1: []}).rest()
    [given] = others(table, 1).values()
    [own] = json.loads(table.query(0, PosesQuery(given["id"], given["id"])))["poses"]
    gap = GROUPS[dim].difference(np.array(own["mean"]), np.array(given["mean"]))
    assert 150 < given["id"] <= 340 and np.abs(gap[:dim]).max() < 0.004 and np.abs(gap[dim:]).max() < 5e-4
    assert eigvalsh(given["covariance"], own["covariance"]).min() >= 0.9
    assert State.from_bytes(heard[0], with_where=True).where.steady


def test_one_beside_a_tag_that_has_moved_since_it_was_summed_is_at_the_batch():
    require_no_violation(AIMS["any"](5521003))


def test_one_that_overtakes_a_short_last_piece_is_no_tighter_than_the_path_before_that():
    require_no_violation(AIMS["second-lives"](27003017))


def test_the_audit_finds_a_pose_that_is_stale_moved_or_too_tight():
    table = Table(demo(2, duration_s=10)).rest()
    *_, query = newest_queries(table, ask(table, 0))

    def finding_with(**changes):
        [pose] = (body := json.loads(query.body))["robots"]
        pose |= {name: change(np.array(pose[name])).tolist() for name, change in changes.items()}
        wrong = Query(**vars(query) | {"body": json.dumps(body).encode()})
        return examine_queries(Auditor(table.logs.get), [wrong])[0]

    assert "newest pose" in finding_with(id=lambda x: x - 1).faults[0]
    assert not finding_with(mean=lambda x: x + np.array([0.02, 0, 0])).near
    assert finding_with(covariance=lambda x: x / 2).smallest_ratio < 1


def test_it_finds_an_unsettled_robots_own_pose_far_outside_its_error_bars():
    table = Table(demo(2, duration_s=10))
    table.run_until(5)
    query, _ = newest_queries(table, answer := ask(table, 0))
    (body := json.loads(query.body))["mean"][0] += 5.0
    [finding] = examine_queries(Auditor(table.logs.get), [Query(answer, "pose", json.dumps(body).encode())])
    assert "far outside" in finding.faults[0]


@pytest.mark.parametrize("call", ["pose", "robots"])
def test_it_finds_newest_poses_that_are_the_batchs_but_miss_the_truth(call):
    source = open_source("demo", robots=2, seed=5, overrides={"duration_s": 10})
    table, truth = Table(logs_in(source)).rest(), source.truth()
    queries = [query for query in newest_queries(table, ask(table, 0)) if query.call == call]
    [finding] = examine_queries(Auditor(table.logs.get, truth), queries)
    assert finding.scored == 1 and promises.error_bars([finding]).held
    for path in truth.poses.values():
        path[max(path)][0] += 1.0
    verdict = promises.error_bars(examine_queries(Auditor(table.logs.get, truth), queries))
    assert verdict.held is False and "newest poses" in verdict.detail


def overturned(own, news, dim):
    """A peer's news refutes a measurement of robot 0's, which has just given its pose."""
    table = Table({0: renumbered([*own, *drive(dim, 100, reach_m=70)]), 1: []}).rest()
    table.give(1, news)
    for _ in range(600):
        table.pose(0)
        table.run_for(0.05)
        if 0 in table.engine(0).evidence().rejected[:, 0]:
            return table
    pytest.fail("nothing was overturned")


def loosened(surveys, sigma_m, **more):
    return [replace(m, sigma=[sigma_m] * len(m.value), **more) for m in surveys]


PEERS_SURVEYS = {
    "sharp": lambda dim: ([prior_at(0, dim, 3.0)], surveys_at(0, dim)),
    "loose": lambda dim: ([prior_at(0, dim, 3.0)], loosened(surveys_at(0, dim), 0.2)),
    "only together": lambda dim: ([prior_at(0, dim, 4.7)], loosened(surveys_at(0, dim, count=10), 1.0)),
    "superseding": lambda dim: (surveys_at(0, dim), loosened(surveys_at(0, dim), 0.2, supersedes=True)),
}


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("case", PEERS_SURVEYS)
def test_the_newest_pose_covers_a_peers_surveys_as_soon_as_they_arrive(case, dim):
    table = overturned(*PEERS_SURVEYS[case](dim), dim)
    query, _ = newest_queries(table, ask(table, 0))
    [finding] = examine_queries(Auditor(table.logs.get), [query])
    assert (finding.covariances, finding.faults) == (1, []) and finding.smallest_ratio >= 1


def test_it_says_if_news_came_while_the_call_waited():
    table = Table({0: renumbered([prior_at(0, 2, 3.0), *drive(2, 100, reach_m=20)]), 1: []}).rest()
    front, back = table.robot(0).front, table.robot(0).back
    fix = back.answer(FixQuery(), front.take_events()).fix
    table.give(1, surveys_at(0, 2))
    table.rest()
    assert front.pose(0.0, 0.0, front.reckoner.fix(fix)).unsolved_news
    assert not (pose := table.pose(0)).unsolved_news
    assert pose.mean[1] == pytest.approx(0, abs=0.1)


def test_the_search_finds_a_settled_robots_newest_pose_too_wide(monkeypatch):
    table = Table(demo(2, duration_s=10)).rest()
    assert not [*wide_newest_poses(table)]
    wide = [replace(x, covariance=(4 * np.array(x.covariance)).tolist()) for x in map(table.pose, table.up)]
    monkeypatch.setattr(table, "pose", wide.__getitem__)
    assert len([*wide_newest_poses(table)]) == 2


def test_a_peers_newest_pose_is_not_too_wide_beside_a_twin_tag():
    [case] = [x for x in cases_in("false_measurements.json") if x.world.seed == 9104128]
    (trial := Trial(case, "clustered")).run()
    assert not [*wide_newest_poses(trial.fleet)]


@pytest.mark.timeout(1800)  # It takes four minutes on an idle core.
def test_nor_in_space_among_tags_that_are_close_together():
    assert Trial(case_for(9900027), "clustered").run().violation is None


def moved(log, tag, from_pose, by_m):
    def seen(m):
        group = GROUPS[len(m.value)]
        point = group.cartesian(np.array(m.value)) + by_m * np.eye(group.dim)[0]
        return replace(m, value=group.polar(point)[0].tolist())

    return [
        seen(m) if isinstance(m, Sighting) and m.landmark == tag and m.pose >= from_pose else m for m in log
    ]


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("by_m", [0.3, 2.0])
@pytest.mark.parametrize("from_pose", [100, 250, 290, 301, 310, 330])
def test_nor_beside_one_that_moves_just_before_the_peer_stops(dim, by_m, from_pose):
    table = Table({0: moved(drive(dim, 340, reach_m=15), 2, from_pose, by_m), 1: []}).rest()
    assert_judged_right(table)
    assert not [*wide_newest_poses(table)]


def test_the_newest_pose_needs_no_solve_but_the_first(monkeypatch):
    table = Table({0: renumbered([PRIOR, *drive(2, 60)])})
    table.run_until(0.5)
    table.pose(0)
    monkeypatch.delattr(MapGraph, "belief")
    table.run_until(2)
    pose = table.robot(0).front.pose(0.0, 0.0, None)
    assert (pose.id, pose.t, pose.frame, pose.reckoned_s) == (40, 2.0, "mine", pytest.approx(1.5))
    assert pose.mean == pytest.approx([5e6 + 2 * np.cos(0.5), 7e5 + 2 * np.sin(0.5), 0.5], abs=0.05)


def test_it_follows_backward_steps_and_starts_a_frame_at_a_break():
    table = Table({0: []})
    with pytest.raises(Refusal, match="no pose yet"):
        table.pose(0)
    back = Odometry(seq=0, t=0, from_=5, to=0, value=[-1.0, 0.5, 0.3], sigma=[0.1, 0.01, 0.05])
    table.give(0, [PRIOR, back])
    table.run_for(0.6)
    table.pose(0)
    table.give(0, [replace(back, t=0.05, from_=7, to=5)])
    table.robot(0).post(encode(table.logs[0]), 0.0)
    quick, [full] = table.pose(0), json.loads(table.query(0, PosesQuery(7)))["poses"]
    assert quick.reckoned_s
    assert quick.mean == pytest.approx(full["mean"], abs=1e-3)
    assert eigvalsh(quick.covariance, full["covariance"]) == pytest.approx([1, 1, 1], abs=0.15)
    table.give(0, [Start(seq=0, t=0, pose=9), replace(back, from_=9, to=10)])
    table.run_for(0.6)
    assert (table.pose(0).frame, table.pose(0).mean) == ("robot:0:9", pytest.approx(back.value, abs=2**-18))


def test_with_biased_sensors_the_ellipses_of_the_newest_pose_hold_the_truth():
    squares = []
    for seed in range(4):
        biases = {"noise.odometry_scale_spread": 0.01, "noise.heading_bias_spread": 0.00175}
        source = open_source("demo", robots=3, seed=seed, overrides={"duration_s": 30} | biases)
        fleet, truth = VirtualFleet(source), source.truth().poses
        for at_s in range(1, 30):
            fleet.run_until(at_s)
            for pose in (x for x in map(fleet.pose, fleet.up) if x.id in truth[x.robot]):
                miss = np.subtract(pose.mean, truth[pose.robot][pose.id])[:2]
                squares.append(miss @ np.linalg.solve(np.array(pose.covariance)[:2, :2], miss))
    assert len(squares) > 200 and np.mean(np.array(squares) < 5.99) >= 0.95


@pytest.mark.parametrize("t", [0.0, 0.15000000000000002, -3.5, 1.8e9 + 0.123456, 1e300, -1e300, 5e-324])
def test_a_time_crosses_the_radio_unchanged(t):
    state = State({}, shift_s=min(max(int(t), 0), 2**62), where=PoseReport(2**63 - 1, t, 2**35))
    assert State.from_bytes(state.to_bytes(), with_where=True) == state


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize(("pin", "tags"), [(None, (2**63 - 1, 0, 7)), (0, ()), (5, (9, 4, UP)), (5, (UP,))])
def test_so_does_all_else_in_a_word(dim, pin, tags):
    dof, seen = GROUPS[dim].dof, (900, 0, 2**40)[: len(tags) - (UP in tags)]
    said = PoseReport(
        2**62, 1.0, -5, (-(2**40), 0, 3) * (dim - 1), (-9, 31, 400) * (dim - 1), tags, pin=pin, seen=seen
    )
    said = said._replace(
        skews=(*range(dof * (dof - 1) // 2),), gains=(*range(-dof * len(said.free(dim)), 0),)
    )
    steady = said._replace(pose=9, t=0.15000000000000002, ticks=2**35, tags=(*tags[-2::-1], *tags[-1:]))
    both = [said._replace(steady=steady, next_seq=seq) for seq in (0, 7, 801)]
    for where in said, *both, said._replace(steady=PoseReport(3, 0.5, -9)):
        state = State({800: 1}, where=where)
        assert State.from_bytes(state.to_bytes(), with_where=True) == state


def test_a_word_of_release_0_6_is_read_as_it_was_written():
    said = PoseReport(579, 40.5, 29_600_000_000, (310, -22, 4), (30, 31, 50), (7, 6), (1, -2, 0), (3, 0, -1))
    body = bytes.fromhex("8201000700450920c803a33401874400000040aabe1ec00450289b5788c0f73e9a01")
    assert State.from_bytes(body, with_where=True).where == said._replace(seen=(799, 640))


@pytest.mark.parametrize(
    "false", [{30: [1.0, 0, 0]}, {30: [0.05, 0, 0.5]}, dict.fromkeys(range(20, 60), (0.0,) * 3)]
)
@pytest.mark.parametrize("asked_s", [[2.5], [0.5, 1, 1.5, 2, 2.5]])
def test_the_newest_pose_covers_false_steps_that_no_solve_has_seen_yet(false, asked_s):
    log = [
        replace(m, value=[*false.get(m.to, m.value)]) if isinstance(m, Odometry) else m for m in drive(2, 99)
    ]
    table = Table({0: renumbered([replace(PRIOR, value=[0.0] * 3), *log])})
    for at_s in 0, *asked_s:
        table.run_until(at_s)
        miss = np.subtract((pose := table.pose(0)).mean, [at_s, 0, 0])
        assert miss @ np.linalg.solve(pose.covariance, miss) < 16


def test_the_newest_pose_covers_a_false_prior_before_the_next_solve():
    surveys = [
        Survey(seq=0, t=0, landmark=x, value=tag_at(2, x).tolist(), sigma=[0.005] * 2) for x in range(3)
    ]
    table = Table(
        {0: renumbered([replace(PRIOR, value=[0.0, 3.0, 0.0]), *surveys, *drive(2, 99, reach_m=20)])}
    )
    table.run_until(2)
    pose = table.pose(0)
    assert abs(pose.mean[1]) < 4 * pose.covariance[1][1] ** 0.5


def surveys_at(t, dim, shift_m=0.0, count=3):
    places = [(tag_at(dim, tag) + shift_m).tolist() for tag in range(count)]
    return [Survey(seq=0, t=t, landmark=tag, value=x, sigma=[0.005] * dim) for tag, x in enumerate(places)]


def prior_at(t, dim, shift_m=0.0):
    group = GROUPS[dim]
    value = group.exp(np.array([t, shift_m, *[0.0] * (group.dof - 2)])).tolist()
    return PosePrior(
        seq=0, t=t, pose=round(20 * t), value=value, sigma=[0.02] * dim + [0.002] * (group.dof - dim)
    )


REFUTED = {
    "a prior, by later surveys": lambda dim: [prior_at(0, dim, 3.0), *surveys_at(14, dim)],
    "a prior, by later priors": lambda dim: [prior_at(0, dim, 3.0), prior_at(14, dim), prior_at(14.5, dim)],
    "a late prior, by surveys": lambda dim: [*surveys_at(13.5, dim), prior_at(14.5, dim, 3.0)],
    "surveys, by later ones": lambda dim: [
        *surveys_at(1, dim, 2.0),
        *(replace(m, supersedes=True) for m in surveys_at(14, dim)),
    ],
}


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("case", REFUTED)
def test_it_covers_an_anchor_that_is_refuted_since_the_last_solve(case, dim):
    log = sorted([*drive(dim, 320, reach_m=20), *REFUTED[case](dim)], key=lambda m: m.t)
    (table := Table({0: renumbered(log)})).run_until(13.4)
    table.pose(0)
    table.run_until(15)
    miss = np.subtract((pose := table.pose(0)).mean[:dim], [15, 0, 0][:dim])
    assert pose.frame == "mine"
    assert miss @ np.linalg.solve(np.array(pose.covariance)[:dim, :dim], miss) < 6


@pytest.mark.parametrize("dim", [2, 3])
def test_anchors_that_agree_widen_nothing(dim):
    def covariance_with(*more):
        log = sorted([prior_at(0, dim), *drive(dim, 320, reach_m=20), *more], key=lambda m: m.t)
        (table := Table({0: renumbered(log)})).run_until(15)
        return np.array(table.pose(0).covariance)

    assert eigvalsh(covariance_with(*surveys_at(14, dim), prior_at(14, dim)), covariance_with()).max() <= 1


@pytest.mark.parametrize("dim", [2, 3])
def test_a_reckoned_pose_has_a_sound_covariance_whatever_sigmas_are_stated(dim):
    rng, given = np.random.default_rng(dim), 0
    log = renumbered([prior_at(0, dim), *drive(dim, 12, reach_m=20)])
    for _ in range(100):
        scales = {type(m): rng.choice([1e-4, 1, 1, 1e9], len(m.sigma)) for m in log}
        robot = Table({0: []}).robot(0)
        robot.post(encode(log[:16]), 0.0)
        robot.pose(0.0, 0.0)
        for m in log[16:]:
            robot.post(encode([replace(m, sigma=(m.sigma * scales[type(m)]).tolist())]), 0.0)
            if found := robot.front.reckoned():
                assert np.isfinite(np.linalg.cholesky(found.estimate.covariances)).all()
                given += 1
    assert given > 50


HOURS = [pytest.mark.long, pytest.mark.timeout(4 * 3600)]  # Nearly every call waits for a slow solve.


@pytest.mark.parametrize(("dim", "draws"), [(2, 2), *(pytest.param(dim, 100, marks=HOURS) for dim in (2, 3))])
def test_the_newest_pose_is_given_whatever_sigmas_are_stated(dim, draws):
    rng = np.random.default_rng(dim)
    log = [prior_at(0, dim), *drive(dim, 8, reach_m=20), *surveys_at(1, dim), prior_at(0.35, dim)]
    for _ in range(draws):
        scales = {type(m): rng.choice([1e-4, 1, 1, 1e9], len(m.sigma)) for m in log}
        robot = Table({0: []}).robot(0)
        for m in renumbered(log):
            robot.post(encode([replace(m, sigma=(m.sigma * scales[type(m)]).tolist())]), 0.0)
            assert np.isfinite(robot.pose(0.0, 0.0).covariance).all()
