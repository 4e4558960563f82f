"""A dead robot that holds something unshared must not undo what the running fleet has learnt since."""

from driftmap import Fleet
from driftmap.fleet.results import results_in
from tests.fleet.days import drive
from tests.fleet.test_export_choice import numbered
from tests.open_bugs import with_control


def survey(tag, moved_m=0.0, **more):
    place = {"value": [2.0 * tag + moved_m, 2.0], "sigma": [0.005, 0.005]}
    return {"t": 9.0, "kind": "survey", "landmark": tag, **place, **more}


def live_and_exported(folder, shared, later):
    """Each robot gets its `later` measurements once robot 1 is cut off. That one then dies."""
    with Fleet(robots=2, out=folder, speed=10) as fleet:
        for robot in fleet.robots:
            fleet.robot(robot).post(numbered(shared[robot]))
        fleet.wait_until_settled()
        fleet.fault("isolate", 1)
        for robot in fleet.robots:
            fleet.robot(robot).post(numbered(shared[robot] + later[robot]))
        fleet.fault("kill", 1)
        return fleet.robot(0).map(), results_in(folder, None, "").landmarks


@with_control
def test_a_dead_robots_backlog_brings_back_no_refuted_prior(trigger, tmp_path):
    first, second = drive(1), drive(2)[1:]
    first[0]["value"][1] = 3.0
    later = [survey(tag) for tag in (0, 2, 3)], second[-9:] * trigger
    live, exported = live_and_exported(tmp_path, [first, second[:-9]], later)
    assert abs(live.means[:, 1] - 2).max() < 0.1
    assert abs(exported.means[:, 1] - 2).max() < 0.1, "the export is stale"


@with_control
def test_a_dead_surveyor_brings_back_no_dispute(trigger, tmp_path):
    moved = drive(2)
    for item in moved:
        if item.get("landmark") == 2 and item["pose"] > 40:
            item["value"][0] += 3.0
    later = [survey(2, 3.0, supersedes=True), survey(1)], [survey(3)] * trigger
    live, exported = live_and_exported(tmp_path, [moved, [survey(0)]], later)
    assert not len(live.disputed)
    assert not len(exported.disputed), "the export is stale"
