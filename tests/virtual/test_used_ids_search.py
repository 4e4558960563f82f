"""Schedules in which two vehicles share an id."""

import pytest

from driftmap.engines.clustered.identity.marks import Marks
from driftmap.virtual.aims import used_ids
from driftmap.virtual.used_ids import trial_of


def test_closures_that_the_first_vehicle_rejected_unnamed_go_to_the_second():
    assert trial_of(used_ids(1035), "clustered").run().violation is None


def test_the_search_notices_a_first_vehicle_that_yields(monkeypatch):
    monkeypatch.setattr(Marks, "_standing", lambda self: [*self._lineage.lives.values()])
    assert trial_of(used_ids(1035), "clustered").run().violation.check == "refused"


def test_the_first_vehicles_forces_outlast_the_fall_of_the_seconds():
    assert trial_of(used_ids(9007), "clustered").run().violation is None


@pytest.mark.long
def test_a_closure_is_not_owed_if_the_vehicle_that_it_means_has_died_under_its_new_id():
    assert trial_of(used_ids(31139), "clustered").run().violation is None


def test_a_closure_may_go_to_the_other_vehicle_only_if_it_fits_that_one_too():
    assert trial_of(used_ids(33112), "clustered").run().violation is None
    source = used_ids(31052).world.source()
    pairs = [pair for pair in zip(source.measurements(3), source.meant(3), strict=True) if pair[0] != pair[1]]
    assert len(pairs) > 10
    assert all(source.fits(3, meant) and not source.fits(3, posted) for posted, meant in pairs)


@pytest.mark.long
def test_a_closures_term_follows_the_vehicle_that_answered_it():
    violation = trial_of(used_ids(34027), "clustered").run().violation
    assert violation is None, str(violation)


@pytest.mark.long
def test_a_slight_drag_under_a_long_lever_leaves_the_poses_at_the_batch():
    violation = trial_of(used_ids(37010), "clustered").run().violation
    assert violation is None, str(violation)


def test_a_newcomer_that_is_still_catching_up_does_not_mix_its_log_with_the_first():
    assert trial_of(used_ids(2001), "clustered").run().violation is None


@pytest.mark.long
def test_weak_closures_that_fit_both_vehicles_never_leave_a_belief():
    violation = trial_of(used_ids(47200007), "clustered").run().violation
    assert violation is None, str(violation)
