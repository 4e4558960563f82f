import os
from contextlib import ExitStack
from itertools import groupby, islice
from operator import attrgetter
from pathlib import Path

import pytest
from hypothesis import settings

from driftmap.system.cores import core_count
from tests.open_bugs import open_schedules
from tests.ports import HOST, robot_port

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # As the command does, before NumPy loads.
settings.register_profile("quick", derandomize=True, deadline=None, max_examples=50, database=None)
settings.load_profile("quick")

TESTS = Path(__file__).parent
OPEN_SCHEDULES = open_schedules()
QUICK = {"model", "geometry", "gaussian", "radio", "world", "exchange", "outliers", "clustered"}
SLOW = [TESTS / name for name in (TESTS / "slow.txt").read_text().splitlines() if not name.startswith("#")]
SLOWEST = (
    "test_budget",
    "virtual",
    "engines/clustered/fleet",
    "verdicts",
    "engines",
    "exchange",
    "audit",
    "fleet",
)
TOGETHER = 12  # Of one file's tests, which may share a fixture.


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    """The quick set is the tests directly in those folders, unless they are long or read public data."""
    for item in (item for item in items if item.path.parent.name in QUICK):
        if "public_data" not in item.fixturenames and not item.get_closest_marker("long"):
            item.add_marker("quick")
    yield  # Marks and names choose among them meanwhile.
    if workers := getattr(config, "workerinput", {}).get("workercount"):
        items[:] = dealt(items, workers)


def dealt(items, workers):
    """A worker is first given one slice of the list, so each slice begins with a share of the slow tests."""

    def rank(item):
        return next((n for n, name in enumerate(SLOWEST) if item.nodeid.startswith(f"tests/{name}")), 99)

    hands = [[] for _ in range(workers)]
    for _, of_file in groupby(sorted(items, key=rank), attrgetter("path")):
        while some := list(islice(of_file, TOGETHER)):
            min(hands, key=len).extend(some)
    return [item for hand in hands for item in hand]


def pytest_itemcollected(item):
    if item.get_closest_marker("long") or any(map(item.path.is_relative_to, SLOW)):
        item.add_marker("slow")
    if mark := OPEN_SCHEDULES.get(f"{item.path.name}::{item.name}"):
        item.add_marker(mark)


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """The cores that this process may use, which in a container are fewer than the machine's."""
    return core_count()


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes():
    """Compiles the kernels once. Otherwise every worker and every fleet would, in the middle of a test."""
    from driftmap.engines.registry import BUILT_IN, warm_up

    for engine in BUILT_IN:
        warm_up(engine)


@pytest.fixture
def free_address():
    """Gives addresses for robots' radios, which stay free until the test ends."""
    with ExitStack() as stack:
        yield lambda: (HOST, stack.enter_context(robot_port()))


@pytest.fixture(scope="session")
def public_data():
    """The folder of public data sets; a test that asks for it is skipped where it is absent."""
    folder = Path(os.environ.get("DRIFTMAP_DATA", Path(__file__).parents[2] / "shared" / "data"))
    if not folder.is_dir():
        pytest.skip("the public data sets are not here; set DRIFTMAP_DATA")
    return folder
