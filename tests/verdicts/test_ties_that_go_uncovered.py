"""Two explanations fit alike, so error bars must cover both."""

import numpy as np
import pytest

from tests.open_bugs import with_control
from tests.verdicts.mines import UNMEASURED, Camera, Mine, cruise, go
from tests.verdicts.told import played


def partly_surveyed(seed, bend, false_by_m):
    """Three surveys of plan alone and three of height alone, of which one may be false."""
    mine, surveys = Mine(seed, 60, dim=3, bend=bend).hang_tags(6), []
    mine.drive(0, [cruise(20, 3)], hz=4, prior=False)
    for number, tag in enumerate(mine.rng.permutation(len(mine.tags))[:6].tolist()):
        surveys.append(survey := mine.survey(tag))
        for axis in (0, 1) if number % 2 else (2,):
            survey["sigma"][axis], survey["value"][axis] = UNMEASURED, 0.0
    false = surveys[mine.rng.permutation(len(surveys))[0]]
    way = mine.rng.normal(size=3) * np.less(false["sigma"], UNMEASURED)
    false["value"] = (false["value"] + false_by_m * way / np.linalg.norm(way)).tolist()
    false["false"] = bool(false_by_m)
    return mine


@with_control
def test_a_false_height_that_ties_with_a_true_one_is_covered(trigger):
    played(partly_surveyed(14, 0.04, 8 * trigger)).require_covered()


@with_control
def test_a_false_partial_survey_in_a_straighter_tunnel_is_covered(trigger):
    played(partly_surveyed(15, 0.01, 8 * trigger)).require_covered()


SHOWN = {
    (102, 0.01): "the false one chose between two placings",
    (110, 0.01): "it was believed, and two true ones went",
    (115, 0.01): "all six went",
    (101, 0.04): "two tie, and the rival's map was guessed",
    (116, 0.04): "two tie, with no conflict",
}
MORE = [pytest.param(seed, bend, marks=pytest.mark.long) for seed in range(200, 220) for bend in (0.01, 0.04)]


@pytest.mark.parametrize(("seed", "bend"), [*SHOWN, *MORE])
def test_a_false_partial_survey_costs_a_true_one_only_in_a_covered_conflict(seed, bend):
    (told := played(partly_surveyed(seed, bend, 8))).require_covered()
    told.require_kept("survey", but=bool(told.status.conflicts))


@with_control
def test_noisy_ranges_cover_both_mirror_images(trigger):
    mine = Mine(52, 40).hang_tags(6)
    mine.drive(0, [go(40, 2)], Camera(roughness=4 if trigger else 1, sigma_rad=UNMEASURED, every=3), hz=5)
    played(mine).require_covered()
