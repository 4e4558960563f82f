"""Watching must see the moment that a belief comes to rest, without loading the robot."""

import math

from driftmap.fleet.auditing.watch import Goal, Trail
from driftmap.model.answers import Pulse

GOAL = Goal(robots=400, measurements=80)


def pulse(settled, version, **fields):
    return Pulse(settled=settled, belief_version=version, **fields)


def fetch_times(closely, pulse_at, cost_s, last_call_s=math.inf, others_until_s=0):
    """When a robot is asked for its snapshot, with its status read ten times a second for 30 s."""
    trail, times_s, now_s = Trail(0.1 * closely, GOAL), [], 0.0
    while now_s < 30:
        if trail.is_worth_fetching(pulse_at(now_s), now_s, last_call_s, now_s < others_until_s):
            times_s.append(now_s)
            trail.note_fetch(now_s, now_s + cost_s)
            now_s += cost_s
        now_s += 0.1
    return times_s


def settles_at_9_s(now_s):
    return pulse(now_s >= 9, str(min(now_s, 9)))


def test_a_belief_is_fetched_as_soon_as_it_settles_and_then_never_again():
    assert 9 <= fetch_times(True, settles_at_9_s, cost_s=0.01)[-1] < 9.2
    [only_s] = fetch_times(False, settles_at_9_s, cost_s=0.2, last_call_s=27)
    assert 9 <= only_s < 9.2


def test_a_belief_that_never_rests_is_fetched_a_tenth_of_the_time_or_only_at_the_last_call():
    assert 5 < len(fetch_times(True, lambda now_s: pulse(False, str(now_s)), cost_s=0.2)) <= 15
    [only_s] = fetch_times(False, lambda now_s: pulse(False, str(now_s)), cost_s=0.2, last_call_s=27)
    assert 27 <= only_s < 27.2


def test_a_robot_that_stays_settled_while_small_revisions_come_is_asked_once():
    assert len(fetch_times(False, lambda now_s: pulse(now_s > 7, str(now_s // 1)), 0.2, last_call_s=27)) == 1


def test_a_settled_belief_that_has_changed_waits_until_a_core_is_free():
    times = fetch_times(False, lambda now_s: pulse(now_s > 7, str(min(now_s, 9))), 0.2, others_until_s=20)
    assert [round(at_s) for at_s in times] == [7, 20]


def test_a_robot_that_settles_a_second_time_is_asked_at_once():
    def pulse_at(now_s):
        return pulse(8 <= now_s < 10 or now_s >= 14, str(min(now_s // 2, 7.0)))

    assert [round(at_s) for at_s in fetch_times(False, pulse_at, cost_s=0.2)] == [8, 14]


def test_a_connected_robot_is_not_asked_until_it_holds_everything_even_at_the_last_call():
    def pulse_at(now_s):
        return pulse(now_s < 3, str(now_s), reach=400, measurements=80 if now_s >= 28 else 10)

    [asked_s] = fetch_times(False, pulse_at, cost_s=0.2, last_call_s=25)
    assert 28 <= asked_s < 28.2


def test_a_connected_robot_that_never_holds_everything_is_asked_all_the_same():
    [asked_s] = fetch_times(False, lambda _: pulse(True, "", reach=400, measurements=79), cost_s=0.2)
    assert asked_s < 6
