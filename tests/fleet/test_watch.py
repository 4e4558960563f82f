"""Watching must see the moment that a belief comes to rest, without loading the robot."""

import math

from driftmap.fleet.auditing.watch import Goal, Trail
from driftmap.model.answers import Pulse

GOAL = Goal(robots=400, measurements=80)


def pulse(settled, version, **fields):
    return Pulse(settled=settled, belief_version=version, **fields)


def fetch_times(closely, pulse_at, cost_s, revised_s=math.inf):
    """When a robot is asked for its snapshot, with its status read ten times a second for 30 s."""
    trail, times_s, now_s = Trail(closely, crowding=1.0, began_s=0.0, goal=GOAL), [], 0.0
    while now_s < 30:
        if trail.is_worth_fetching(pulse_at(now_s), now_s, revised_s):
            times_s.append(now_s)
            trail.note_fetch(now_s, now_s + cost_s)
            now_s += cost_s
        now_s += 0.1
    return times_s


def settles_at_5_s(now_s):
    return pulse(now_s >= 5, str(min(now_s, 5)))


def test_a_belief_is_fetched_soon_after_it_settles_and_then_never_again():
    assert 5 <= fetch_times(True, settles_at_5_s, cost_s=0.01)[-1] < 5.3
    [only_s] = fetch_times(False, settles_at_5_s, cost_s=0.2)
    assert 5 <= only_s < 5.6


def test_a_belief_that_never_rests_is_fetched_a_tenth_of_the_time_or_not_at_all():
    assert 5 < len(fetch_times(True, lambda now_s: pulse(False, str(now_s)), cost_s=0.2)) <= 15
    assert fetch_times(False, lambda now_s: pulse(False, str(now_s)), cost_s=0.2) == []


def test_a_robot_in_a_big_fleet_that_keeps_saying_settled_too_soon_is_asked_less_and_less():
    assert len(fetch_times(False, lambda now_s: pulse(True, str(now_s // 1)), cost_s=0.2)) == 2


def test_a_robot_in_a_fragment_is_asked_once_when_its_evidence_rests_while_revisions_go_on():
    def pulse_at(now_s):
        return pulse(False, str(now_s), reach=30, measurements=int(5 * min(now_s, 8)))

    (asked_s,) = fetch_times(False, pulse_at, cost_s=0.2)
    assert 9 < asked_s < 10


def test_a_connected_robot_is_not_asked_in_a_lull_but_as_soon_as_it_holds_everything():
    def pulse_at(now_s):
        held = 10 if now_s < 4 else 70 if now_s < 8 else 80
        return pulse(held < 80, str(held), reach=400, measurements=held)

    (asked_s,) = fetch_times(False, pulse_at, cost_s=0.2)
    assert 8 <= asked_s < 8.2


def test_a_robot_is_asked_again_after_the_revisions_however_slow_its_first_answer_was():
    def pulse_at(now_s):
        return pulse(False, str(now_s), reach=400, measurements=80 if now_s >= 8 else int(now_s))

    first_s, second_s = fetch_times(False, pulse_at, cost_s=6, revised_s=16)
    assert (round(first_s), round(second_s)) == (8, 16)


def test_a_connected_robot_that_never_holds_everything_is_asked_all_the_same():
    (asked_s,) = fetch_times(False, lambda _: pulse(True, "", reach=400, measurements=79), cost_s=0.2)
    assert asked_s < 6


def test_a_robot_that_is_far_behind_is_left_alone_until_it_has_broken_the_promise():
    trail = Trail(False, 1.0, 0.0, Goal(robots=400, measurements=1_000_000))

    def is_asked_at(now_s):
        return trail.is_worth_fetching(pulse(False, str(now_s), reach=400, measurements=now_s), now_s)

    assert [now_s for now_s in range(31) if is_asked_at(now_s)] == [30]
