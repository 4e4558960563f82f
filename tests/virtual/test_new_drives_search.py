"""What the search excuses while one id names two drives, and what it still requires."""

import numpy as np
import pytest

from driftmap.audit.evidence import lasts_of
from driftmap.engines.clustered.identity.lineages import Lineage
from driftmap.engines.clustered.recovery.used_before import UsedBefore
from driftmap.engines.clustered.wire.packed_rows import NO_ROWS
from driftmap.virtual.aims import new_drives
from driftmap.virtual.new_drives import MixUp
from driftmap.virtual.schedule import Episode
from driftmap.virtual.trial import Trial
from tests.open_bugs import open_bug


def violation_of(seed):
    return Trial(new_drives(seed), "clustered").run().violation


def test_a_settled_peer_may_lack_a_drive_that_it_has_dropped():
    assert violation_of(7519) is None


def test_but_not_unless_it_says_so(monkeypatch):
    monkeypatch.setattr(MixUp, "_rename", lambda self: None)  # It would race with the peers' settling.
    case = new_drives(7519)
    swap_s = case.world.twists.new_drive.at_s
    alone = Episode("isolate", (0, 1, 2, 3), swap_s - 0.1, swap_s + 8, 0)  # So its new drive is long.
    fleet = (trial := Trial(case, "clustered", [alone])).fleet
    fleet.run_until(fleet.source.duration_s)
    while not fleet.status(1).settled:
        fleet.run_until(fleet.now_s + 0.25)
        assert trial._is_mixed_up(), "the peer must settle while the id names two drives"
    assert lasts_of(fleet.engine(1).evidence())[0] < fleet.hosts[0].feed.acknowledged
    assert trial._mix_up.knows_of_both(1)
    trial._look()  # It raises at a violation.

    monkeypatch.setattr(MixUp, "knows_of_both", lambda self, robot: robot != 1)
    fleet.at(silent_s := fleet.now_s, trial._look)
    violation = trial.run().violation
    assert (violation.check, violation.at_s) == ("mixed", silent_s)
    assert 'robot 1 says "settled", but it lacks robot 0\'s' in violation.detail


@pytest.mark.parametrize("seed", [42111, pytest.param(7700, marks=pytest.mark.long)])
def test_the_robot_with_the_new_drive_is_asked_as_soon_as_it_has_listened(seed):
    assert violation_of(seed) is None


@pytest.mark.long
def test_a_robot_may_answer_by_the_second_log_until_it_has_the_backups_end_again():
    assert violation_of(41020) is None


def test_the_search_notices_a_backup_that_falls_with_the_second_drive(monkeypatch):
    monkeypatch.setattr(Lineage, "inherited", lambda *_: -1)
    monkeypatch.setattr(UsedBefore, "stranded", lambda *_: NO_ROWS)  # Or the standby would hide it.
    violation = violation_of(7523)
    assert violation.check == "shrinks" and "of robot 0" in violation.detail


def test_only_a_strangers_closures_to_poses_of_both_drives_may_leave():
    (trial := Trial(new_drives(7506), "clustered")).fleet.run_until(30.0)
    [(owner, ranges)] = trial._mix_up.misread.items()
    log = list(trial.fleet.source.measurements(owner))
    assert owner == 1 and {log[seq].peer for first, last in ranges for seq in np.arange(first, last + 1)} == {
        0
    }


def test_a_robot_that_ignores_its_log_keeps_the_cuts_that_it_had_made_in_its_backups_path():
    assert violation_of(43080) is None


@pytest.mark.long
@open_bug("protection", "journal/bugs/bug-level-a-little-low.md")
def test_a_level_allows_for_closures_between_two_peers():
    violation = Trial(new_drives(910003), "clustered").run().violation
    assert violation is None, str(violation)


def test_rejections_by_the_second_drive_fall_with_it_though_they_had_yet_to_be_sent():
    assert violation_of(53200019) is None


@pytest.mark.long
def test_a_bias_that_the_fleets_evidence_refutes_widens_no_peers_poses():
    assert violation_of(53200018) is None


def test_poses_at_a_backups_end_are_left_out_while_a_retained_piece_goes_on_beyond_them():
    assert violation_of(53200114) is None
