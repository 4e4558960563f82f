"""Two false surveys among a few that each give one axis, with no prior."""

from tests.open_bugs import open_bug_with_control
from tests.verdicts.mines import UNMEASURED, Mine, cruise
from tests.verdicts.told import MISSED, played


@open_bug_with_control(MISSED, "journal/bugs/bug-two-false-partial-surveys.md")
def test_two_false_partial_surveys_are_rejected_or_covered(trigger):
    mine = Mine(134, 60, bend=0.01).hang_tags(6)
    mine.drive(0, [cruise(20, 3)], hz=4, prior=False)
    for tag, free, off_m in (5, 1, 0), (6, 0, 0), (7, 1, 0), (11, 0, -8), (10, 1, 8):
        survey = mine.survey(tag, off_m=off_m * trigger)
        survey["value"][free], survey["sigma"][free] = 0.0, UNMEASURED
    played(mine).require_covered()
