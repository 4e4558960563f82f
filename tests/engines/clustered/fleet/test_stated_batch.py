"""Answers that are right by a batch solution, but not by the one that they were first held to."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.queries import examine_queries
from driftmap.audit.solving import tilts
from driftmap.virtual.questions import ask, newest_queries
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_pose_reports import prior_at, surveys_at
from tests.engines.clustered.fleet.test_tilts import GROUP, tilted, with_prior


def test_a_drive_at_86_degrees_is_at_the_batch_over_its_rolls_and_pitches(monkeypatch):
    monkeypatch.setattr(tilts, "_CONE", 0.0)
    start = GROUP.exp(np.array([0, 0, 0, 0, -1.5, 0]))
    [finding] = Table({0: with_prior(tilted(drive(3, 600), start), start)}).rest().findings()
    assert finding.near, finding.distance


@pytest.mark.parametrize(("pitch", "sigma"), [(1.37, 0.01), (1.45, 0.01), (-1.5, 0.01), (1.555, 0.002)])
def test_nor_is_a_steep_drive_tighter_than_that_batch(monkeypatch, pitch, sigma):
    monkeypatch.setattr(tilts, "_CONE", 0.0)
    start = GROUP.exp(np.array([0, 0, 0, 0, pitch, 0]))
    log = with_prior(tilted(drive(3, 400), start, 10, (sigma, sigma)), start)
    [finding] = Table({0: log}).rest().findings()
    assert finding.worst_m < 0.001 and 1 <= finding.smallest_ratio < 1.1


def test_the_newest_pose_is_no_tighter_than_the_batch_once_a_peers_surveys_refute_its_prior():
    table = Table({0: renumbered([prior_at(0, 2, 3.0), *drive(2, 100, reach_m=20)]), 1: []}).rest()
    table.give(1, [replace(survey, sigma=[0.2, 0.2]) for survey in surveys_at(0, 2)])
    while not len(table.engine(0).evidence().rejected):
        table.run_for(0.05)
    findings = examine_queries(Auditor(table.logs.get), [*newest_queries(table, ask(table, 0))])
    assert promises.error_bars(findings).held
