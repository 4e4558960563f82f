from itertools import islice

import numpy as np
import pytest

from driftmap.formats import open_source, write_recording
from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Odometry, Sighting, Survey


def demo(seed=0, **settings):
    return open_source("demo", seed=seed, overrides={k.replace("__", "."): v for k, v in settings.items()})


def of_kind(shift, kind):
    return [(robot, m) for robot in shift.robots for m in shift.measurements(robot) if isinstance(m, kind)]


def test_two_shifts_in_one_mine_share_its_tags_and_surveys_and_nothing_else():
    monday, tuesday = demo(1, mine__seed=8), demo(2, mine__seed=8)
    assert monday.truth().landmarks == tuesday.truth().landmarks == demo(8).truth().landmarks
    surveys = [{m.landmark: m.value for _, m in of_kind(day, Survey)} for day in (monday, tuesday)]
    both = surveys[0].keys() & surveys[1].keys()
    assert both and all(surveys[0][tag] == surveys[1][tag] for tag in both)
    assert list(islice(monday.measurements(3), 9)) != list(islice(tuesday.measurements(3), 9))
    assert demo(1, mine__seed=9).truth().landmarks != monday.truth().landmarks


@pytest.mark.parametrize("dimension", [2, 3])
def test_odometry_has_the_scale_error_and_the_gyro_bias_that_are_set(dimension):
    exact = {"noise__understated": 0, "dimension": dimension, "robots": 2}
    shifts = demo(**exact), demo(**exact, noise__odometry_scale=1.03, noise__heading_bias=0.004)
    true, measured = (np.array([m.value for _, m in of_kind(shift, Odometry)]) for shift in shifts)
    assert measured[:, :dimension] == pytest.approx(1.03 * true[:, :dimension], abs=1e-8)
    assert GROUPS[dimension].difference(true, measured)[:, -1] == pytest.approx(0.004 / 20, abs=1e-8)
    assert not shifts[1].truth().false


@pytest.mark.parametrize("dimension", [2, 3])
def test_a_forward_camera_sights_just_the_tags_ahead(dimension):
    exact = {"noise__understated": 0, "dimension": dimension, "robots": 2}
    every, ahead = (of_kind(x, Sighting) for x in (demo(**exact), demo(**exact, tags__field_of_view_rad=2)))
    wanted = [(robot, m.pose, m.landmark, m.value) for robot, m in every if abs(m.value[1]) <= 1]
    assert [(robot, m.pose, m.landmark, m.value) for robot, m in ahead] == wanted
    assert 0 < len(ahead) < len(every) / 2


@pytest.mark.parametrize("dimension", [2, 3])
def test_steps_come_from_keyframes_that_are_as_far_apart_as_is_set(dimension):
    shift = demo(
        noise__understated=0,
        dimension=dimension,
        robots=2,
        rates__keyframe_m=1.5,
        rates__loading_s=10,
        keyframes="kept",
    )
    group, steps = GROUPS[dimension], [m for robot, m in of_kind(shift, Odometry) if robot == 1]
    path, (starts, ends) = (
        shift.true_poses(1, np.arange(len(steps) + 1)),
        np.array([(m.from_, m.to) for m in steps]).T,
    )
    errors = group.difference(group.between(path[starts], path[ends]), np.array([m.value for m in steps]))
    assert errors == pytest.approx(0, abs=1e-6)
    is_new = np.diff(starts) > 0
    assert (starts[1:] == ends[:-1])[is_new].all() and (np.diff(starts) >= 0).all()
    gaps_m = np.linalg.norm(np.diff(path[np.unique(starts), :dimension], axis=0), axis=1)
    assert np.median(gaps_m) == pytest.approx(1.5, abs=0.1)
    assert list(shift.measurements(1, 500))[:50] == list(shift.measurements(1))[500:550]


def test_each_robot_draws_its_own_scale_error_and_gyro_bias():
    exact = {"noise__understated": 0, "robots": 60, "duration_s": 2}
    drawn = demo(**exact, noise__odometry_scale_spread=0.01, noise__heading_bias_spread=0.002)
    true, measured = (
        np.array([m.value for _, m in of_kind(shift, Odometry)]).reshape(60, -1, 3)
        for shift in (demo(**exact), drawn)
    )
    lengths = [np.linalg.norm(steps[..., :2], axis=2).sum(axis=1) for steps in (true, measured)]
    biases = 20 * GROUPS[2].difference(true, measured)[..., -1]
    assert np.ptp(biases, axis=1) == pytest.approx(0, abs=1e-7)
    assert biases[:, 0].std() == pytest.approx(0.002, rel=0.3)
    assert (lengths[1] / lengths[0])[lengths[0] > 0].std() == pytest.approx(0.01, rel=0.3)


def test_a_slip_spoils_one_step_by_the_size_that_is_set():
    shift = demo(outliers__slips_per_min=4, outliers__slip_m=3, outliers__slip_rad=0.5)
    changed = [
        (a, b) for a, b in zip(of_kind(demo(), Odometry), of_kind(shift, Odometry), strict=True) if a != b
    ]
    assert [(robot, m.seq) for (robot, m), _ in changed] == shift.truth().false != []
    errors = np.array(
        [GROUPS[2].difference(np.array(a.value), np.array(b.value)) for (_, a), (_, b) in changed]
    )
    assert np.abs(errors) == pytest.approx(np.tile([3, 0, 0.5], (len(errors), 1)), abs=0.02)


@pytest.mark.parametrize("duration_s", [10, 120])
def test_a_moved_tag_is_sighted_in_its_old_place_and_then_in_its_new_one(duration_s):
    shift = demo(tags__moved=2, tags__moved_m=0.7, noise__understated=0, duration_s=duration_s)
    truth, group, sightings = shift.truth(), GROUPS[2], of_kind(shift, Sighting)
    assert len(truth.second_places) == 2
    for tag, old in truth.second_places.items():
        assert np.linalg.norm(np.subtract(old, truth.landmarks[tag])) == pytest.approx(0.7)
        times = {True: [], False: []}
        for robot, m in sightings:
            if m.landmark == tag:
                seen = group.from_local(
                    shift.true_poses(robot, [m.pose])[0], group.cartesian(np.array(m.value))
                )
                is_false = (robot, m.seq) in truth.false
                assert seen == pytest.approx(old if is_false else truth.landmarks[tag], abs=1e-6)
                times[is_false].append(m.t)
        assert max(times[True]) < min(times[False])


def test_a_robot_whose_battery_dies_stops_for_good():
    shift = demo(faults__dead_batteries=3, faults__every_s=2, outliers__closures=0.3, duration_s=90)
    last = {fault.robot: fault for fault in shift.faults()}
    dead = {robot: fault.t for robot, fault in last.items() if fault.do == "kill"}
    assert len(dead) == 3 and sum(fault.robot in dead for fault in shift.faults()) == 3
    for robot, t in dead.items():
        assert max(m.t for m in shift.measurements(robot)) == pytest.approx(t, abs=0.05)
        assert max(shift.truth([robot]).poses[robot]) <= 20 * t
        assert np.array_equal(shift.positions(t)[robot], shift.positions(90)[robot])
    assert all(m.peer_pose <= 20 * dead.get(m.peer, 90) for _, m in of_kind(shift, Closure))


@pytest.fixture(scope="module")
def recording(tmp_path_factory):
    folder = tmp_path_factory.mktemp("radio") / "recording"
    write_recording(demo(robots=5, duration_s=20, radio__shared_channel=True), folder)
    return folder


def test_radio_settings_change_only_what_they_name_in_a_recording(recording):
    plain, slow = open_source(recording), open_source(recording, overrides={"radio.kbps": "7"})
    assert [(e.t, e.a, e.b, e.up, e.loss) for e in slow.links()] == [
        (e.t, e.a, e.b, e.up, e.loss) for e in plain.links()
    ]
    assert {e.kbps for e in slow.links() if e.up} == {7}
    assert plain.shared_channel and slow.shared_channel and not plain.notes
    assert not open_source(recording, overrides={"radio.shared_channel": "false"}).shared_channel


def test_a_recording_flaps_only_where_it_had_a_link_and_ends_as_it_did(recording):
    def linked(source, t):
        states = {(e.a, e.b): e.up for e in source.links() if e.t <= t}
        return {pair for pair, up in states.items() if up}

    plain, flapping = open_source(recording), open_source(recording, overrides={"radio.flapping": 1})
    pairs = [(linked(flapping, t), linked(plain, t)) for t in np.arange(0, 20, 0.3)]
    assert all(some <= every for some, every in pairs)
    assert sum(len(some) for some, _ in pairs) / sum(len(every) for _, every in pairs) == pytest.approx(
        0.5, abs=0.1
    )
    assert linked(flapping, 20) == linked(plain, 20)


def test_radio_settings_link_every_pair_of_a_data_set(tmp_path):
    lines = [f"VERTEX_SE2 {i} {i} 0 0" for i in range(9)]
    lines += [f"EDGE_SE2 {i} {i + 1} 1 0 0 100 0 0 100 0 100" for i in range(8)]
    (tmp_path / "line.g2o").write_text("\n".join(lines))
    assert open_source(tmp_path / "line.g2o", robots=3).links() is None
    events = open_source(tmp_path / "line.g2o", robots=3, overrides={"radio.delay_s": "0.5"}).links()
    assert [(e.a, e.b, e.up, e.delay, e.loss) for e in events] == [
        (a, b, True, 0.5, 0) for a, b in [(0, 1), (0, 2), (1, 2)]
    ]


@pytest.mark.parametrize(
    ("key", "message"),
    [
        ("radio.range_m", "tunnels"),
        ("radio.kpbs", "did you mean radio.kbps"),
        ("radio.loss", "radio.loss: Exp"),
    ],
)
def test_a_radio_setting_that_a_recording_cannot_take_is_named(recording, key, message):
    with pytest.raises(InputError, match=message):
        open_source(recording, overrides={key: "50"})


@pytest.mark.parametrize("dimension", [2, 3])
def test_cameras_are_turned_by_the_angles_that_are_set_and_drawn(dimension):
    exact = {"noise__understated": 0, "dimension": dimension, "robots": 40, "duration_s": 1}
    group, turn = GROUPS[dimension], [0.01, -0.03, 0.05][6 - 2 * dimension :]
    angles = dict(
        zip(["noise__camera_yaw", "noise__camera_pitch", "noise__camera_roll"], turn[::-1], strict=False)
    )
    true, turned, drawn = (
        np.array([m.value for _, m in of_kind(demo(**exact, **more), Sighting)])
        for more in ({}, angles, {"noise__camera_spread": 0.02})
    )
    camera = group.exp(np.append(np.zeros(dimension), turn))
    assert group.from_local(camera, group.cartesian(turned)) == pytest.approx(group.cartesian(true), abs=1e-6)
    assert drawn[:, 0] == pytest.approx(true[:, 0], abs=1e-8)
    assert np.sin(drawn[:, 1] - true[:, 1]).std() == pytest.approx(0.02, rel=0.3)


def test_a_camera_cannot_tip_in_the_plane():
    with pytest.raises(InputError, match=r"noise\.camera_pitch: .* dimension = 3"):
        demo(noise__camera_pitch=0.02)
