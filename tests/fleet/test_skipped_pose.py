"""After a further shift, an old closure may name a pose that its peer has passed and will never make."""

from driftmap import Fleet
from tests.fleet.days import drive
from tests.fleet.support import eventually


def test_a_closure_to_a_pose_that_its_peer_has_passed_lets_its_owner_settle():
    named = {"pose": 20, "peer": 1, "peer_pose": 50, "value": [0.0] * 3, "sigma": [0.1] * 3}
    next_day = {"t": 1.0, "kind": "pose_prior", "pose": 51, "value": [9.0, 0.0, 0.0], "sigma": [0.01] * 3}
    logs = [*drive(1, 20), {"t": 1.0, "kind": "closure", **named}], [*drive(2, 20), next_day]
    with Fleet(robots=2) as fleet:
        for robot, log in enumerate(logs):
            fleet.robot(robot).post([{**item, "seq": seq} for seq, item in enumerate(log)])

        def verdict():
            status = fleet.robot(0).status()
            return status.peers and status.state != "catching_up" and status

        eventually(lambda: "1" in map(str, fleet.robot(0).snapshot().evidence.included))
        status = eventually(verdict)

    assert status.settled, status.reason
