import os
import time

import pytest

from driftmap.system.children import fork
from driftmap.system.clock import Clock, Pace


@pytest.fixture
def real_s(monkeypatch):
    """Real time, which stands still until a test sets it."""
    now_s = [500.0]
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])
    monkeypatch.setattr(time, "time", lambda: now_s[0] + 1e6)
    return now_s


def test_only_the_shift_up_to_its_slow_end_runs_fast():
    pace = Pace(speed=10, slow_t=100)
    assert [pace.elapsed_s(t) for t in (-1, 50, 100, 130)] == [-1, 5, 10, 40]
    assert [pace.shift_t(elapsed_s) for elapsed_s in (-1, 5, 10, 40)] == [-1, 50, 100, 130]


@pytest.mark.parametrize("speed", [0.5, 10])
def test_a_robots_clocks_keep_the_shifts_time_and_end_at_the_time_of_day(real_s, speed):
    clock = Clock()
    before_s = clock.steady_s
    clock.start(Pace(speed, slow_t=100), elapsed_s=2)
    assert (clock.now_s, clock.steady_s) == (2 * speed, before_s)
    wall_s = clock.wall_s
    for step_s in 3, 400:
        real_s[0] += step_s
        passed_s = pytest.approx(clock.now_s - 2 * speed)
        assert clock.steady_s - before_s == passed_s and clock.wall_s - wall_s == passed_s
    assert clock.wall_s == time.time()


def test_a_fast_shift_never_begins_before_the_last_one_ended(real_s):
    clock = Clock()
    clock.least_wall_s = time.time() - 5
    clock.start(Pace(10, slow_t=100))
    assert clock.wall_s == time.time() - 5


def test_a_clock_starts_in_all_the_processes_that_share_it():
    clock = Clock()
    os.waitpid(fork(lambda: clock.start(Pace(7, slow_t=1e6), elapsed_s=1000)), 0)
    assert clock.now_s >= 7000
