"""How a seat turns the machines' standings into one agreement."""

from driftmap.fleet.roll import Seat, Stage, Standing


def standing(index, now_s=None, quiet_s=None, stage=Stage.READY, **more):
    return Standing(index, "fleet", stage, now_s, quiet_s, **more)


def test_the_start_waits_for_every_machine_while_others_keep_arriving():
    seat = Seat(machines=3, patience_s=10, at_s=0)
    assert seat.hear(standing(0), at_s=1).stage == Stage.STARTING
    seat.hear(standing(1), at_s=9)
    assert seat.hear(standing(0), at_s=12).behind == [2]
    seat.hear(standing(1), at_s=19)

    agreement = seat.hear(standing(0), at_s=20)

    assert agreement.stage == Stage.READY and list(agreement.lost) == [2]


def test_settling_starts_with_the_last_machine_to_fall_quiet():
    seat = Seat(machines=2, patience_s=10, at_s=100)
    seat.hear(standing(1, now_s=0), at_s=100)
    assert seat.hear(standing(0, now_s=1, quiet_s=0.5), at_s=101).quiet_s is None
    assert seat.hear(standing(1, now_s=2, quiet_s=1.5), at_s=102).quiet_s == 1.5


def test_a_silent_machine_holds_the_settling_until_it_is_lost_and_its_loss_counts_as_a_fault():
    seat = Seat(machines=2, patience_s=10, at_s=0)
    seat.hear(standing(0, now_s=3, quiet_s=1), at_s=3)
    assert seat.hear(standing(1, now_s=9, quiet_s=1), at_s=9).quiet_s is None

    agreement = seat.hear(standing(1, now_s=14, quiet_s=1), at_s=14)

    assert (agreement.quiet_s, agreement.reporter, agreement.lost) == (3, 1, {0: 3})


def test_a_machine_that_comes_back_learns_the_time_and_what_its_robots_had_acknowledged():
    seat = Seat(machines=2, patience_s=10, at_s=0)
    seat.hear(standing(1, now_s=5, acknowledged={7: 41}), at_s=6)

    agreement = seat.hear(standing(1, stage=Stage.STARTING), at_s=50)

    assert (agreement.now_s, agreement.promised) == (49, {7: 41})
