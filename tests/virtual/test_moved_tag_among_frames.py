"""A sum that has a moved tag may also name a tag that the belief holds in no frame of theirs."""

from driftmap.virtual.sweep import Case, Sweep


def test_the_solve_passes_over_such_a_sum():
    sweep = Sweep("shift", {"duration_s": 120, "robots": 8, "tags.moved": 1}, 30)
    [sample] = sweep.samples([Case("clustered")], [774301], workers=1)
    assert all(verdict.held for verdict in sample.report.promises)
