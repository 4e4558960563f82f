"""A sweep's figures, where the data have false measurements."""

from driftmap.virtual.sweep import Case, Sweep

SMALL = {"robots": 3, "duration_s": 10, "rates.poses_per_s": 5, "mine.length_m": 90}


def figures_of(seed, settings):
    [sample] = Sweep("demo", SMALL | settings, cut_off=False).samples([Case("clustered")], [seed], workers=1)
    return sample.figures


def test_a_misread_id_is_no_part_of_the_map_that_robots_should_hold():
    figures = figures_of(1, {"outliers.misread_tags": 0.05, "radio.range_m": 1000, "mine.length_m": 400})
    assert figures["false"] > 5 and figures["evidence_share"] == 1
    assert figures["map_share"] == 1


def test_a_twin_tag_that_is_seen_at_one_place_is_scored_against_that_place():
    figures = figures_of(1, {"outliers.twin_tags": 1})
    assert not figures["disputed"] and figures["largest_error_m"] < 0.5
