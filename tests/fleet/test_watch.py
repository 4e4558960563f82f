"""Watching must see the moment that a belief comes to rest, without loading the robot."""

from driftmap.fleet.watch import Pulse, Trail


def fetch_times(closely, pulse_at, cost_s):
    """When a robot is asked for its snapshot, with its status read ten times a second for 30 s."""
    trail, times_s, now_s = Trail(closely, crowding=1.0, began_s=0.0), [], 0.0
    while now_s < 30:
        if trail.is_worth_fetching(pulse_at(now_s), now_s):
            times_s.append(now_s)
            trail.note_fetch(now_s, now_s + cost_s)
            now_s += cost_s
        now_s += 0.1
    return times_s


def settles_at_5_s(now_s):
    return Pulse(now_s >= 5, str(min(now_s, 5)))


def test_a_belief_is_fetched_soon_after_it_settles_and_then_never_again():
    assert 5 <= fetch_times(True, settles_at_5_s, cost_s=0.01)[-1] < 5.3
    [only_s] = fetch_times(False, settles_at_5_s, cost_s=0.2)
    assert 5 <= only_s < 5.6


def test_a_belief_that_never_rests_is_fetched_a_tenth_of_the_time_or_not_at_all():
    assert 5 < len(fetch_times(True, lambda now_s: Pulse(False, str(now_s)), cost_s=0.2)) <= 15
    assert fetch_times(False, lambda now_s: Pulse(False, str(now_s)), cost_s=0.2) == []


def test_a_robot_in_a_big_fleet_that_keeps_saying_settled_too_soon_is_asked_less_and_less():
    assert len(fetch_times(False, lambda now_s: Pulse(True, str(now_s // 1)), cost_s=0.2)) == 2


def test_a_robot_whose_evidence_is_complete_is_asked_once_while_revisions_go_on():
    def pulse(now_s):
        return Pulse(False, str(now_s), engine={"measurements": int(10 * min(now_s, 8))})

    (asked_s,) = fetch_times(False, pulse, cost_s=0.2)
    assert 9 < asked_s < 10
