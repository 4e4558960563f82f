"""A program that forks after it has asked a robot, as `multiprocessing` does."""

from driftmap import Fleet, RobotClient
from driftmap.system.cores import in_parallel
from tests.fleet.support import corridor


def test_each_child_gets_its_own_answers():
    with Fleet(robots=1, engine="loopy") as fleet, RobotClient(fleet.urls[0], timeout_s=20) as robot:
        robot.post(corridor(0.0, 8))

        def told(pose):
            return {int(robot.poses(pose, pose).ids[0]) for _ in range(30)}

        assert list(in_parallel(told, range(8), 4)) == [{pose} for pose in range(8)]
        assert told(3) == {3}
