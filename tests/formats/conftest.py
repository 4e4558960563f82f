import gzip

import pytest

from driftmap.formats import open_source
from driftmap.robot.admission import Admitted


@pytest.fixture
def write(tmp_path):
    def to_file(name, text):
        path = tmp_path / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(gzip.compress(text.encode()) if name.endswith(".gz") else text.encode())
        return path

    return to_file


@pytest.fixture(scope="session")
def streams():
    """Opens an input, and returns each robot's measurements once a robot would have admitted them."""

    def of(path, **options):
        source = open_source(path, **options)
        by_robot = {robot: list(source.measurements(robot)) for robot in source.robots}
        for robot, stream in by_robot.items():
            Admitted(robot).admit(stream)
            assert [m.seq for m in stream] == list(range(len(stream)))
            assert [m.t for m in stream] == sorted(m.t for m in stream)
        return by_robot

    return of
