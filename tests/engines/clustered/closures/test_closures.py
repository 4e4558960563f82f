"""Closures' terms and forces, against the batch solution and under faults."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.closures import promotion
from driftmap.engines.clustered.wire.letters import Ask, decode
from driftmap.model.measurements import Closure, Sighting
from driftmap.model.messages import MAX_LETTER_BYTES
from tests.engines.clustered.closures.bench import Bench, SummedPath, batch_of, convoy, scattered
from tests.engines.clustered.drives import drive

POSES = 500
APART = [(0, 150, 1, 160), (0, 250, 1, 240), (1, 350, 0, 355)]


def closures_of(log):
    return [m for m in log if isinstance(m, Closure)]


def changed(logs, robot, number, **fields):
    """Alters that robot's nth closure, and returns its name."""
    closure = closures_of(logs[robot])[number]
    logs[robot][closure.seq] = replace(closure, **fields)
    return robot, closure.seq


def renamed(log, by):
    return [replace(m, landmark=m.landmark + by) if isinstance(m, Sighting) else m for m in log]


def busy(seed=0):
    return Bench(2, convoy(2, POSES, scattered(150, POSES, robots=3, seed=seed), seed=seed))


def all_forces(bench):
    return np.array([bench.forces(robot) for robot in bench.logs])


def moved(bench, before):
    """The most that a change of forces moves any pose, in mm or mrad."""
    moves = [
        path.window(0, POSES - 1, None).response(path.chain.poses, bench.forces(robot) - before[robot])
        for robot, path in bench.paths.items()
    ]
    return 1e3 * np.abs(moves).max()


@pytest.fixture
def far_from_priors(monkeypatch):
    """In space all of the bench's short paths feel their first pose, which would promote their closures."""
    monkeypatch.setattr(promotion, "_MOST_STAKE", 0.4)


@pytest.mark.parametrize(
    ("dim", "poses", "count", "robots"), [(2, 500, 60, 3), (3, 900, 40, 3), (2, 500, 600, 2)]
)
def test_terms_and_forces_come_to_the_batch_solution(dim, poses, count, robots):
    bench = Bench(dim, convoy(dim, poses, scattered(count, poses, robots))).run(piece_poses=200)
    batch = batch_of(bench)
    assert len(bench.terms) + len(bench.promoted) == count and not bench.rejected()
    assert all(m.information is None for term in bench.terms.values() for m in term.messages)
    assert (batch.errors() < [2.0, 2.0, 0.5]).all()
    assert batch.errors(ignoring=True).max() > 4 * batch.errors().max()
    assert max(len(letter.body) for letter in bench.sent) <= MAX_LETTER_BYTES


def test_a_lone_closure_takes_two_small_letters():
    bench = Bench(2, convoy(2, POSES, APART[:1])).settle()
    assert [len(letter.body) < 40 for letter in bench.sent] == [True, True]
    (term,) = bench.terms.values()
    assert term.needs.tolist() == [[0, bench.paths[0].seq_of(150)], [1, bench.paths[1].seq_of(160)]]
    assert np.flatnonzero(bench.forces(0).any(axis=1)).tolist() == [150]
    assert np.flatnonzero(bench.forces(1).any(axis=1)).tolist() == [160]


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize(("peer_pose", "promoted"), [(240, 0), (150, 1), (400, 1)])
def test_a_closure_is_promoted_if_it_holds_a_new_tunnel_from_bending(dim, peer_pose, promoted):
    bench = Bench(dim, convoy(dim, POSES, [(0, 250, 1, peer_pose)])).settle()
    assert (len(bench.promoted), len(bench.terms)) == (promoted, 1 - promoted)
    assert (batch_of(bench).errors() < [0.1, 0.1, 0.02]).all()


def test_a_lone_closure_at_a_prior_has_a_term_and_a_crowd_there_is_promoted():
    lone = Bench(2, convoy(2, POSES, [(0, 60, 1, 0)])).settle()
    assert not lone.promoted and (batch_of(lone).errors() < [1.0, 2.0, 0.3]).all()
    crowd = Bench(2, convoy(2, POSES, [(0, 60 + pose, 1, pose) for pose in range(8)])).settle()
    assert crowd.count("promoted_too_strong") == 8


@pytest.mark.parametrize(("goes_on", "promoted"), [(False, 0), (True, 1)])
def test_a_closure_is_promoted_where_raw_path_hangs_from_its_pose(goes_on, promoted):
    bench = Bench(2, convoy(2, POSES, [(0, 290, 1, 280)])).on_known_ground()
    path = bench.paths[0]
    path.raw, path.chain = range(301, POSES), path.chain if goes_on else path.chain.part(0, 300)
    assert bench.settle().count("promoted_too_strong") == promoted


def test_a_closure_beside_a_prior_loads_its_pin():
    bench = Bench(2, convoy(2, POSES, [(0, 60, 1, 15)])).settle()
    (term,) = bench.terms.values()
    batch = batch_of(bench)
    assert term.messages[0].pins.keys() == {(0, 0), (1, 0)}
    assert batch.errors()[0] < 0.6 < batch.errors(ignoring=True)[0]


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("blunder", [[0.6, 0], [0, 0.1], [0, np.pi], [4, 0]])
@pytest.mark.usefixtures("far_from_priors")
def test_a_false_closure_is_rejected_and_bears_no_force(dim, blunder):
    logs = convoy(dim, POSES, APART)
    group, tangent = Bench(dim, logs).group, np.zeros(3 * dim - 3)
    tangent[[0, -1]] = blunder
    value = group.retract(np.array(closures_of(logs[0])[1].value), tangent)
    name = changed(logs, 0, 1, value=value.tolist())
    bench = Bench(dim, logs).settle()
    assert bench.rejected() == {name} and not bench.promoted
    assert not bench.forces(0)[250].any() and not bench.forces(1)[240].any()


def test_a_closure_to_a_far_place_is_rejected_where_tags_are_shared():
    logs = convoy(2, 1500, APART)
    name = changed(logs, 0, 1, peer_pose=1400)
    bench = Bench(2, logs).settle()
    assert bench.rejected() == {name} and not bench.promoted


def test_robots_that_are_blind_to_each_others_tags_promote_their_closures():
    logs = convoy(2, POSES, APART)
    bench = Bench(2, logs | {1: renamed(logs[1], 100)}).settle()
    assert not bench.terms and bench.count("promoted_no_common_tags") == 3


def test_a_true_closure_from_too_far_to_share_tags_is_promoted():
    bench = Bench(2, convoy(2, 1500, [*APART, (0, 200, 1, 1300)], sigma=(0.5, 0.01))).settle()
    assert not bench.rejected() and bench.count("promoted_no_common_tags") == 1


def test_the_owner_promotes_what_it_can_without_its_peer_and_asks_only_for_a_pull():
    logs = convoy(2, POSES, [(0, pose, 1, pose) for pose in (100, 200, 300, 400)])
    changed(logs, 0, 0, trusted=True)
    changed(logs, 0, 1, peer=0)
    changed(logs, 0, 3, sigma=[0.001, 0.001, 0.0001])
    bench = Bench(2, logs)
    bench.paths[0].raw = range(290, 310)
    bench.reach = {0: {0}, 1: {1}}
    reasons = "trusted", "to_itself", "raw_path", "too_strong"
    assert [bench.settle().count(f"promoted_{reason}") for reason in reasons] == [1, 1, 1, 0]
    bench.reach = {0: {0, 1}, 1: {0, 1}}
    assert [bench.settle().count(f"promoted_{reason}") for reason in reasons] == [1, 1, 1, 1]
    asked = [i.pose for x in bench.sent for i in decode(bench.group, x.body) if isinstance(i, Ask)]
    assert sorted(asked) == [100, 400]
    assert not bench.terms and not bench.count("working") and not bench.forces(0).any()
    assert {key[:2] for key in bench.notes[0]} == {b"cp"}  # The two ends, and no open closure.


def test_rounding_rejects_no_closure_between_very_precise_paths():
    logs = convoy(
        2, POSES, [(0, pose, 1, pose + 7) for pose in range(100, 400, 30)], sigma=(1e-4, 2e-5), scale=1e-3
    )
    bench = Bench(2, logs).settle()
    assert not bench.rejected() and bench.count("promoted_too_strong") == 10


def test_a_closure_to_raw_path_is_promoted():
    bench = Bench(2, convoy(2, POSES, APART[:1]))
    bench.paths[1].raw = range(POSES)
    assert bench.settle().count("promoted_raw_path") == 1 and not all_forces(bench).any()


@pytest.mark.parametrize("first", [None, 0, 1])
def test_a_closure_that_both_robots_report_counts_once(first):
    logs = convoy(2, POSES, [(0, 150, 1, 160), (1, 160, 0, 150)])
    inverse = Bench(2, logs).group.inverse(np.array(closures_of(logs[0])[0].value))
    changed(logs, 1, 0, value=inverse.round(9).tolist())
    bench = Bench(2, logs)
    if first is not None:
        late, bench.waiting[1 - first] = bench.waiting[1 - first], []
        bench.settle().waiting[1 - first] = late
    assert len(bench.settle().terms) == 2 and len(bench.rejected()) == 1


@pytest.mark.parametrize("first", [None, 0, 1])
@pytest.mark.parametrize("trusting", [0, 1])
def test_it_does_so_too_if_one_of_them_trusts_it(first, trusting):
    logs = convoy(2, POSES, [(0, 150, 1, 160), (1, 160, 0, 150)])
    inverse = Bench(2, logs).group.inverse(np.array(closures_of(logs[0])[0].value))
    changed(logs, 1, 0, value=inverse.round(9).tolist())
    trusted = changed(logs, trusting, 0, trusted=True)
    bench = Bench(2, logs)
    if first is not None:
        late, bench.waiting[1 - first] = bench.waiting[1 - first], []
        bench.settle().waiting[1 - first] = late
    assert len(bench.settle().terms) + len(bench.promoted) == 2 and len(bench.rejected()) == 1
    assert trusted in bench.promoted or first == 1 - trusting


def test_a_force_is_borne_only_while_its_term_is_in_the_evidence():
    bench = Bench(2, convoy(2, POSES, APART)).settle()
    del bench.terms[0, closures_of(bench.logs[0])[0].seq]
    assert np.flatnonzero(bench.forces(0).any(axis=1)).tolist() == [250, 355]
    assert np.flatnonzero(bench.forces(1).any(axis=1)).tolist() == [240, 350]


def test_lost_repeated_and_shuffled_letters_change_little_and_replayed_ones_nothing():
    clean, bench, rng = busy().settle(), busy(), random.Random(0)

    def carry(mail):
        arriving = [letter for letter in mail for _ in range(rng.choice([0, 1, 1, 1, 2]))]
        return rng.sample(arriving, len(arriving))

    bench.carry = carry
    before = all_forces(bench.settle(60))
    assert bench.terms.keys() == clean.terms.keys() and moved(bench, all_forces(clean)) < 0.3
    bench.mail = list(bench.sent)
    assert (all_forces(bench.settle()) == before).all()


def test_closures_wait_ready_for_a_peer_out_of_reach():
    bench = Bench(2, convoy(2, POSES, scattered(50, POSES, owners=1, first=90))).on_known_ground()
    bench.reach = {0: {0}, 1: {1}}
    windows = bench.settle().paths[0].windows
    assert not bench.sent and bench.count("out_of_reach") == 50 and bench.count("working") == 0
    assert bench.robots[0].peers_awaited() == {1}
    bench.reach = {0: {0, 1}, 1: {0, 1}}
    assert (
        bench.settle(0.25).sent and len(bench.settle(1.0).terms) == 50 and bench.paths[0].windows == windows
    )


def test_a_silent_peer_gets_a_bounded_burst_and_then_only_rare_probes():
    bench = Bench(2, convoy(2, POSES, scattered(1500, POSES, owners=1, first=90)))
    bench.carry = lambda mail: []
    burst = len(bench.settle(5).sent)
    assert sum(len(letter.body) for letter in bench.sent) < 10_000
    assert 2 < len(bench.settle(200).sent) - burst < 8 and bench.count("working") == 1500


def test_a_closure_to_a_pose_that_has_not_come_waits_and_is_counted():
    bench = Bench(2, convoy(2, POSES, [(0, 490, 1, 10**9), *APART])).settle(30)
    assert len(bench.terms) == 3 and (bench.count("unanswered"), bench.count("working")) == (1, 0)


def test_a_peer_answers_unasked_once_it_has_issued_the_pose():
    bench = Bench(2, convoy(2, POSES, APART[:1]))
    bench.measure(np.inf, np.inf)
    for issued in [100] * 20 + [POSES] * 2:
        assert not bench.terms
        bench.paths[1].issued = issued
        bench.step(flush=False)
    assert len(bench.terms) == 1
    assert sum(isinstance(i, Ask) for letter in bench.sent for i in decode(bench.group, letter.body)) == 1


def test_a_restart_costs_one_digest_each_way_and_changes_nothing():
    bench = busy().settle()
    before, sent, windows = all_forces(bench), len(bench.sent), bench.paths[1].windows
    bench.start(1)
    assert (all_forces(bench) == before).all() and (all_forces(bench.settle()) == before).all()
    assert len(bench.sent) == sent + 8 and bench.paths[1].windows == windows


def test_a_replayed_closure_that_the_evidence_has_is_not_asked_again():
    bench = busy().settle()
    name = min(bench.terms)
    del bench.terms[name]
    bench.promoted[name] = None
    before, sent = all_forces(bench), len(bench.sent)
    bench.start(0)
    bench.waiting[0] = closures_of(bench.logs[0])[::-1]
    assert (all_forces(bench.settle()) == before).all()
    assert not any(isinstance(i, Ask) for x in bench.sent[sent:] for i in decode(bench.group, x.body))


def test_a_force_comes_back_though_the_answer_arrives_after_its_sender_has_restarted():
    bench = Bench(2, convoy(2, POSES, APART[:1])).settle(0.5)
    answers, bench.mail = bench.mail, []
    bench.start(1, notes={})
    bench.step()
    bench.mail = answers
    assert bench.settle().forces(1).any() and len(bench.terms) == 1


@pytest.mark.parametrize("losers", [[0], [2], [0, 1], [0, 1, 2]])
def test_forces_come_back_after_a_wipe(losers):
    bench = busy().settle()
    before, terms = all_forces(bench), dict(bench.terms)
    for robot in losers:
        bench.start(robot, notes={})
    assert moved(bench, before) > 1
    assert moved(bench.settle(), before) < 0.3 and bench.terms == terms
    before = all_forces(bench)
    bench.start(losers[0])
    assert moved(bench.settle(), before) < 0.1


def test_a_wiped_robot_whose_log_comes_after_its_peers_restatements_asks_nothing():
    bench = busy().settle()
    before, sent = all_forces(bench), len(bench.sent)
    bench.start(0, notes={})
    bench.paths[0].issued = -1
    for _ in range(4):
        bench.step(flush=False)
    assert moved(bench.settle(), before) < 0.3 and bench.count("working") == 0
    assert not any(isinstance(i, Ask) for x in bench.sent[sent:] for i in decode(bench.group, x.body))


@pytest.mark.parametrize("steps", [1, 2, 3])
def test_forces_come_back_after_the_newest_notes_are_lost(steps):
    bench = busy()
    old = dict(bench.settle(steps / 4).notes[1])
    before = all_forces(bench.settle())
    bench.start(1, notes=old)
    assert moved(bench.settle(), before) < 0.3


def test_a_force_leaves_the_evidence_with_its_term_and_comes_back_with_it():
    bench = Bench(2, convoy(2, POSES, APART)).settle()
    before, terms = all_forces(bench), bench.terms
    assert before.any()
    bench.terms, bench.promoted = {}, dict.fromkeys(terms)  # As by a life that has lost the sum.
    assert not all_forces(bench).any()
    bench.terms = terms
    assert np.array_equal(all_forces(bench), before)


def test_forces_do_not_depend_on_how_late_the_terms_reach_the_peer():
    def forces(delay_s):
        logs = convoy(2, POSES, [(owner, 145 + i, 1, 145 + i) for owner in (0, 2) for i in range(8)])
        logs[2] = [replace(m, value=[0.1, 0.1, 0.02]) if isinstance(m, Closure) else m for m in logs[2]]
        bench = Bench(2, logs)
        includes, bench.reach[2] = bench.includes, {2}
        bench.includes = lambda robot, seqs: includes(robot, seqs) & bool(robot or bench.now_s > delay_s)
        bench.settle().reach[2] = {0, 1, 2}
        return bench.settle(70.0).forces(0)[150]

    assert np.allclose(forces(60.0), forces(0.0), rtol=0.01)


def test_forces_are_found_again_after_lost_notes_though_the_peer_is_dead():
    bench = Bench(2, convoy(2, POSES, APART) | {2: drive(2, POSES, seed=2)}, has_keepers=True).settle()
    before, bench.reach = bench.forces(0), {0: {0, 2}, 1: {1}, 2: {0, 2}}
    bench.start(0, notes={})
    assert np.allclose(bench.settle().forces(0), before, rtol=0.01)


def test_a_closure_that_was_promoted_unasked_gains_no_pull_after_a_start():
    pairs = [(0, 100 + i % 200, 1, 220 + i % 200) for i in range(2000)]
    bench = Bench(2, convoy(2, POSES, pairs)).settle(20.0)

    def asked():
        return {i.seq for x in bench.sent for i in decode(bench.group, x.body) if isinstance(i, Ask)}

    before = asked()
    assert 0 < len(before) < len(bench.promoted)
    bench.start(0)
    bench.waiting[0] = closures_of(bench.logs[0])[:-100:-1]  # A start replays the end of the log.
    assert not bench.settle(20.0).count("working")
    assert asked() == before


def test_a_trusted_copy_that_comes_just_before_the_peers_term_counts_once():
    logs = convoy(2, POSES, [(0, 150, 1, 160), (1, 160, 0, 150)])
    inverse = Bench(2, logs).group.inverse(np.array(closures_of(logs[0])[0].value))
    changed(logs, 1, 0, value=inverse.round(9).tolist(), trusted=True)
    bench = Bench(2, logs)
    late, bench.waiting[1] = bench.waiting[1], []
    on_its_way, bench.terms = bench.settle().terms, {}
    bench.waiting[1] = late
    bench.settle().terms |= on_its_way
    assert len(bench.settle().rejected()) == 1


@pytest.mark.parametrize("restarts", [False, True])
def test_a_repeated_ask_changes_no_force_though_its_pose_has_been_summed_since(restarts):
    bench = Bench(2, convoy(2, POSES, [(0, 170, 1, 170), (0, 200, 1, 200)], sigma=(0.2, 0.04)))
    bench.paths[1].raw = range(200, POSES)
    asks = [letter for letter in bench.settle().sent if letter.sender == 0]
    before = bench.forces(1)
    assert before.any() and len(bench.promoted) == 1
    bench.paths[1].raw = range(0)
    if restarts:
        bench.start(1)
    bench.mail += asks
    assert np.array_equal(bench.settle().forces(1), before)


@pytest.mark.parametrize(("reach", "is_term"), [({0, 1, 2}, True), ({1, 2}, False)])
def test_a_tight_closure_has_no_term_while_a_raw_one_with_an_absent_robot_pulls_at_it(reach, is_term):
    logs = convoy(2, POSES, [(2, 250, 0, 250), (1, 252, 2, 252)], sigma=(0.02, 0.002))
    x, y, turn = closures_of(logs[2])[0].value
    changed(logs, 2, 0, trusted=True, value=[x, y, turn - 0.005])
    bench = Bench(2, logs).on_known_ground()
    bench.reach = {0: {0, 2}, 1: {1}, 2: {0, 2}}
    assert len(bench.settle().promoted) == 1
    bench.reach = {0: {0}, 1: reach, 2: reach}
    assert len(bench.settle().terms) == is_term


@pytest.mark.parametrize("is_the_same", [True, False], ids=["the same drive", "another"])
def test_an_end_that_a_keeper_gives_back_vouches_for_nothing(is_the_same):
    """The answer is lost, and a vehicle with an empty disk takes the id, a metre further on or not."""
    logs = convoy(2, POSES, APART[:1]) | {2: drive(2, 2)}
    bench = Bench(2, logs, has_keepers=True)
    bench.carry = lambda mail: [x for x in mail if (x.sender, x.recipient) != (1, 0)]
    bench.settle()
    bench.paths[1] = SummedPath(2, drive(2, POSES, 1, start_m=0.0 if is_the_same else 1.0))
    bench.start(1, notes={})
    bench.carry = lambda mail: [x for x in mail if {x.sender, x.recipient} != {0, 1}]
    assert bench.settle().robots[1].answered() == {(0, seq := closures_of(logs[0])[0].seq)}
    bench.carry = list
    bench.settle(60.0)
    assert bench.includes(0, np.array([seq]))[0] == is_the_same
    assert bench.forces(1).any() == is_the_same
