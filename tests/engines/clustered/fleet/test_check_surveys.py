"""A survey that supersedes others corrects a wrong one, or says where a tag hangs now."""

from dataclasses import replace as with_fields

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.review import review
from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import Sighting, Survey
from driftmap.robot.admission import decode_measurements, parse_batch
from driftmap.virtual.questions import ask_all
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior

TAG = 4


def place(off_m=0.0, dim=2, tag=TAG):
    return tag_at(dim, tag) + off_m * np.eye(dim)[1]


def survey(tag, off_m=0.0, supersedes=None, dim=2):
    value = place(off_m, dim, tag).tolist()
    return Survey(seq=0, t=0.0, landmark=tag, value=value, sigma=[0.005] * dim, supersedes=supersedes)


def passing(seed, dim=2, moved_m=0.0, every=1):
    """Each pass comes 30 s after the last."""
    log, group = [replace(m, t=m.t + 30 * seed) for m in drive(dim, 450, seed, step_m=0.1)], GROUPS[dim]
    seen = [m for m in log if isinstance(m, Sighting) and m.landmark == TAG]
    for m in seen:
        m.value = group.polar(group.cartesian(np.array(m.value)) + moved_m * np.eye(dim)[1])[0].tolist()
    unseen = {m.seq for m in seen} - {m.seq for m in seen[::every]}
    return renumbered([m for m in log if m.seq not in unseen])


def mine(*surveys, dim=2):
    """Robot 0 has the drive and sound control. Robot 1 has those surveys."""
    control = [survey(tag, dim=dim) for tag in (0, 1, 2, 7)]
    return Table({0: renumbered([*control, *passing(0, dim)]), 1: renumbered(surveys)}).rest()


def given(table):
    tags = table.snapshot(0).landmarks
    return tags.means[tags.ids == TAG][0], np.linalg.norm(tags.covariances[tags.ids == TAG][0], 2) ** 0.5


def rejected(table):
    return table.snapshot(0).evidence.rejected.tolist()


def faults(table, logs=None, answers=None):
    result = review(Auditor((logs or table.logs).get), answers or ask_all(table), table.acknowledged, None)
    findings = list(result.findings.values())
    verdicts = promises.error_bars(findings, findings), promises.converged_in(result)
    return [x.detail for x in verdicts if not x.held] + [y for x in findings for y in x.wrong_disputes]


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("order", [1, -1])
def test_a_survey_that_would_pass_is_rejected_whoever_has_it_and_whenever_it_came(dim, order):
    table = mine(*[survey(TAG, 0.015, dim=dim), survey(TAG, 0.0, True, dim)][::order], dim=dim)
    table.give(0, [survey(TAG, 0.015, dim=dim), survey(TAG, 0.0, 1, dim)])
    assert rejected(table.rest()) == [[0, len(table.logs[0]) - 2], [1, int(order < 0)]]
    assert not table.status(0).conflicts and not faults(table)
    table.assert_exact()
    before = table.snapshot(1)
    table.reboot(1)
    table.rest().assert_same(before)


def test_it_corrects_a_station_that_nothing_else_checks():
    log = [survey(0), survey(1), survey(7, 0.15), *passing(0), survey(7, supersedes=True)]
    tags = (table := Table({0: renumbered(log)}).rest()).snapshot(0).landmarks
    assert np.allclose(tags.means[tags.ids == 7], place(tag=7), atol=0.01)
    assert not table.status(0).conflicts and not faults(table)


def test_the_highest_number_wins():
    table = mine(survey(TAG, 0.0, 2**40), survey(TAG, 0.01, 2), survey(TAG, 0.005, True), survey(TAG, -0.005))
    assert rejected(table) == [[1, 1], [1, 2], [1, 3]] and not faults(table)


def test_one_that_the_sightings_refute_supersedes_nothing():
    table = mine(survey(TAG, 0.005), survey(TAG, 3.0, 2))
    assert rejected(table) == [[1, 1]] and not faults(table)
    table.give(1, [survey(TAG, 0.0, 1)])
    assert rejected(table.rest()) == [[1, 0], [1, 1]] and not faults(table)


@pytest.mark.parametrize("off_m", [0.01, 0.06, 2.0])
def test_two_that_differ_at_one_number_are_a_conflict(off_m):
    table = mine(survey(TAG, 0.0, 2), survey(TAG, off_m, 2), survey(TAG, 0.002))
    assert any({*x["kept"], *x["rejected"]} == {(1, 0), (1, 1)} for x in table.status(0).conflicts)
    assert [1, 2] in rejected(table) and given(table)[1] > off_m / 3 and not faults(table)


def rehung(dim=2, moved_m=3.0, every=1, has_priors=True):
    """Two passes see the old place, which is surveyed, and then one sees the new."""
    logs = [passing(0, dim), passing(1, dim), passing(2, dim, moved_m, every)]
    logs = [with_prior(dim, log) if has_priors else log for log in logs]
    logs[0] = [survey(0, dim=dim), survey(TAG, dim=dim), *logs[0]]
    table = Table({robot: renumbered(log) for robot, log in enumerate(logs)}).rest()
    assert table.snapshot(0).landmarks.disputed.tolist() == [TAG]
    return table


@pytest.mark.parametrize("options", [{}, {"dim": 3}, {"moved_m": 0.4}, {"every": 20}], ids=str)
def test_it_says_which_of_two_places_is_the_present_one(options):
    table, dim, moved_m = rehung(**options), options.get("dim", 2), options.get("moved_m", 3.0)
    for rank, off_m, others in (1, moved_m, {0, 1}), (2, 0.0, {2}):
        table.give(1, [survey(TAG, off_m, rank, dim)])
        (mean, sigma_m), snapshot = given(table.rest()), table.snapshot(0)
        assert np.allclose(mean, place(off_m, dim), atol=0.015) and sigma_m < 0.01
        assert not len(snapshot.landmarks.disputed) and not table.status(2).disputed
        assert set(snapshot.evidence.anonymous[:, 0].tolist()) == others or "every" in options
        assert not table.status(0).conflicts and not faults(table)


@pytest.mark.parametrize(("moved_m", "disputed"), [(3.0, []), (0.4, [TAG])])
def test_beside_one_other_survey_it_does_so_only_if_their_distance_tells(moved_m, disputed):
    (table := rehung(moved_m=moved_m, has_priors=False)).give(1, [survey(TAG, moved_m, True)])
    assert table.rest().snapshot(0).landmarks.disputed.tolist() == disputed
    assert len(table.status(0).conflicts) == len(disputed)


def test_a_survey_of_neither_place_ends_no_dispute():
    (table := rehung()).give(1, [survey(TAG, 2.0, True)])
    assert table.rest().snapshot(0).landmarks.disputed.tolist() == [TAG]
    assert np.allclose(given(table)[0], place(), atol=0.015) and not faults(table)


def test_the_audit_fails_an_answer_that_ignores_the_field():
    def as_superseding(table):
        return faults(
            table, table.logs | {1: [*table.logs[1][:-1], replace(table.logs[1][-1], supersedes=1)]}
        )

    assert "beside one that supersedes it" in as_superseding(mine(survey(TAG, 0.01), survey(TAG)))[0]
    (table := rehung()).give(1, [survey(TAG, 3.0)])
    assert "a track bears it out" in as_superseding(table.rest())[-1]
    table.give(1, [survey(TAG, 0.0, True)])
    answers = [
        with_fields(
            x, body=with_fields(x.body, landmarks=with_fields(x.body.landmarks, disputed=np.array([TAG])))
        )
        for x in ask_all(table.rest())
    ]
    assert "says where it is" in faults(table, answers=answers)[-1]


def body(supersedes):
    return msgspec.json.encode([msgspec.to_builtins(survey(TAG)) | {"supersedes": supersedes}])


@pytest.mark.parametrize(("stated", "rank"), [(True, 1), (False, 0), (None, 0), (0, 0), (3, 3), (2.0, 2)])
def test_the_field_is_read_as_a_table_may_write_it(stated, rank):
    assert parse_batch(body(stated))[0][0].rank == rank


@pytest.mark.parametrize("stated", ["job 12", -1, 1.5, [3], 2**63])
def test_anything_else_is_refused_but_opens_in_an_old_log(stated):
    with pytest.raises(InputError, match="supersedes must be"):
        parse_batch(body(stated))
    assert decode_measurements(body(stated))[0].supersedes == stated
