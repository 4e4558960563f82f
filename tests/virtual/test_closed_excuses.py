"""Bugs that the fault search once excused, or had no case for. Each case passes without its bug."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.engines.clustered.answers.answers import Answers
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.model.beliefs import Progress, Provenance, UnanswerableError
from driftmap.model.measurements import Closure
from driftmap.robot import inline
from driftmap.robot.disk import MemoryDisk
from driftmap.robot.front import Front
from driftmap.virtual import simulate
from driftmap.virtual.excuses import is_behind
from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.schedule import Episode
from driftmap.virtual.search import describe
from driftmap.virtual.trial import Case, Trial, case_for
from driftmap.virtual.twists import Park, Twists
from driftmap.virtual.watch import missed_surroundings
from tests.virtual.test_planted import MINE, SETTINGS, fault, send_a_sum_before_the_sync

SHORT = replace(MINE, settings=SETTINGS | {"duration_s": 12})
PARKED = replace(SHORT, twists=Twists((Park(0, 6.0, 20.0), Park(1, 6.0, 40.0), Park(2, 6.0, 40.0))))


def changing(patch, owner, name, change):
    """`change` gets the result, and then the arguments."""
    honest = getattr(owner, name)
    patch.setattr(owner, name, lambda *given, **named: change(honest(*given, **named), *given))


def hear_nothing_until_33_s_after_the_last_fault(patch):
    def deliver(fleet, robot, datagram, honest=VirtualFleet.deliver):
        return (robot == 0 and 10 < fleet.now_s < 45) or honest(fleet, robot, datagram)

    def listening(status, fleet, _):
        return structs.replace(status, state="catching_up", settled=False) if fleet.now_s < 49 else status

    patch.setattr(VirtualFleet, "deliver", deliver)
    changing(patch, VirtualFleet, "status", listening)


def give_evidence_that_the_batch_cannot_solve(patch):
    patch.setattr(Auditor, "_plain", lambda *_: None)


def turn_every_pose_while_settled(patch):
    def turned(snapshot, _robot, _wall_s, now_s):
        turn = [0, 0, 0.002 * (now_s < 26)]
        return replace(snapshot, poses=replace(snapshot.poses, means=snapshot.poses.means + turn))

    changing(patch, inline.InlineRobot, "snapshot", turned)


def use_other_evidence_in_mid_shift(patch):
    def moved(tags, engine):
        return replace(tags, means=tags.means + 0.02 * (engine.progress().state != "settled"))

    changing(patch, ClusteredEngine, "landmarks", moved)


def mislead_planners(patch):
    changing(patch, Answers, "joint", lambda j, *_: replace(j, landmark_means=j.landmark_means + 0.1))


def hide_a_tag_from_planners(patch):
    changing(patch, Answers, "landmarks_from", lambda tags, *_: tags.where(np.arange(len(tags.ids)) > 0))


def refuse_planners(patch):
    def refuse(*_):
        raise UnanswerableError("not now")

    patch.setattr(Answers, "joint", refuse)


def cover_a_conflict_on_the_map_alone(patch):
    def covered(tags, _):
        return replace(tags, covariances=tags.covariances * np.where(tags.ids % 3, 1, 9)[:, None, None])

    changing(patch, ClusteredEngine, "landmarks", covered)


def leave_out_the_newest_poses(patch):
    poses = Answers.poses
    patch.setattr(
        Answers,
        "poses",
        lambda self, first, last, step: (
            poses(self, first, min(last, self._store.blocks[-1].last - 1), step)
            if self._store.blocks
            else poses(self, first, last, step)
        ),
    )


def never_settle(patch):
    patch.setattr(ClusteredEngine, "progress", lambda engine: Progress("catching_up", "busy"))


def make_one_peer_look_young(patch):
    def young(known, engine):
        taken_s = {peer: at_s + 3 * (peer == 1) for peer, at_s in known.peer_taken_s.items()}
        return replace(known, peer_taken_s=taken_s, peer_heard_s={})

    changing(patch, ClusteredEngine, "provenance", young)


def believe_a_peers_clock(patch):
    changing(patch, ClusteredEngine, "provenance", lambda known, _: Provenance(known.peer_taken_s))


def never_flush_records(patch):
    def lose_power(disk, honest=MemoryDisk.lose_power):
        honest(disk)
        sums, disk.archive = disk.archive.sums, type(disk.archive)()
        disk.archive.sums = sums

    patch.setattr(MemoryDisk, "lose_power", lose_power)


def stay_done_until_the_next_step(patch):
    patch.setattr(Front, "_withdraw_word", lambda front: None)


def mishandle_a_datagram_from_out_of_reach(patch):
    replay = VirtualFleet.replay

    def spoilt(fleet, *, across_splits=True):
        if across_splits:
            changing(
                patch, ClusteredEngine, "landmarks", lambda t, _: replace(t, covariances=t.covariances / 2)
            )
        replay(fleet, across_splits=across_splits)

    patch.setattr(VirtualFleet, "replay", spoilt)


REPLAY = fault("replay", 1, 5, 6)
TIGHT = SHORT.settings | {"rates.closures_per_min": 60, "noise.closure_m": 0.005, "noise.closure_rad": 0.001}
PLANTED = [
    (hear_nothing_until_33_s_after_the_last_fault, SHORT, [], "converges", "at 42"),
    (give_evidence_that_the_batch_cannot_solve, SHORT, [], "unjudged", ""),
    (turn_every_pose_while_settled, PARKED, [], "false_settled", "mrad"),
    (use_other_evidence_in_mid_shift, SHORT, [REPLAY], "means", ""),
    (mislead_planners, SHORT, [], "means", ""),
    (hide_a_tag_from_planners, SHORT, [], "error_bars", "leaves out landmark"),
    (mishandle_a_datagram_from_out_of_reach, SHORT, [fault("lasting_split", 0, 8, 8)], "error_bars", "sigma"),
    (refuse_planners, SHORT, [], "cut_off", "refuses"),
    (cover_a_conflict_on_the_map_alone, SHORT, [REPLAY], "error_bars", "of its sigma there"),
    (leave_out_the_newest_poses, SHORT, [], "cut_off", "newest pose"),
    (never_settle, SHORT, [fault("wipe_unfed", 0, 0.1, 0.2)], "settles", ""),
    (make_one_peer_look_young, SHORT, [fault("clock_jump", 2, 1, 1)], "cut_off", "peer_age_s"),
    (
        believe_a_peers_clock,
        SHORT,
        [Episode("clock_jump", (1, 0, 2), 1, 1, 2), fault("lasting_split", 0, 8, 8)],
        "cut_off",
        "alone for",
    ),
    (send_a_sum_before_the_sync, MINE, [fault("lost_notes", 0, 0.1, 0.2)], "custody", ""),
    (
        never_flush_records,
        PARKED,
        [fault("death", 0, 22, 22), fault("death", 1, 22, 22), fault("power_loss", 2, 23, 24)],
        "lost",
        "",
    ),
    (
        stay_done_until_the_next_step,
        PARKED,
        [replace(fault("slow_engine", 0, 24, 44), variant=2)],
        "false_settled",
        "lacks",
    ),
]


@pytest.mark.parametrize(("plant", "world", "episodes", "check", "words"), PLANTED)
def test_a_planted_bug_is_caught(plant, world, episodes, check, words):
    case = Case(world, episodes)
    with pytest.MonkeyPatch.context() as patch:
        plant(patch)
        caught = Trial(case, "clustered").run()
    assert caught.violation and caught.violation.check == check and words in describe(caught), describe(
        caught
    )
    assert (honest := Trial(case, "clustered").run()).violation is None, describe(honest)


def test_an_old_disk_excuses_only_the_poses_that_its_loss_would_move():
    world = replace(MINE, settings=SETTINGS | {"duration_s": 60, "rates.poses_per_s": 10})
    trial = Trial(Case(world, [fault("old_disk_unfed", 0, 35, 58)]), "clustered")
    assert trial.run().violation is None
    snapshot = trial.fleet.snapshot(0)
    assert is_behind(trial.fleet, snapshot) and 5 < len(snapshot.poses.ids) < 400 / 20
    fewer = replace(snapshot, poses=snapshot.poses.where(snapshot.poses.ids == 0))
    assert "gives fewer than" in trial.auditor.examine(fewer).faults[0]


def test_a_map_that_is_the_batch_solution_and_misses_the_truth_is_caught():
    trial = Trial(Case(SHORT, []), "clustered")
    truth = trial.fleet.source.truth()
    truth.landmarks = {tag: [x + 1.0, y] for tag, (x, y) in truth.landmarks.items()}
    trial.auditor = Auditor(trial.fleet.source.measurements, truth)
    assert "true positions" in describe(trial.run())


def test_surroundings_that_miss_the_truth_are_caught_though_wide_error_bars_on_the_map_cover_it():
    loose = {"noise.prior_m": 2.0, "control.survey": "none"}
    trial = Trial(Case(replace(SHORT, robots=1, settings=SHORT.settings | loose), []), "clustered")
    assert trial.run().violation is None
    truth, snapshot = trial.fleet.source.truth(), trial.fleet.snapshot(0)
    truth.poses[0] = {pose: [x + 1.0, y, heading] for pose, (x, y, heading) in truth.poses[0].items()}
    findings = [Auditor(trial.fleet.source.measurements, truth).examine(snapshot)]
    assert promises.error_bars(findings, findings).held
    assert "from the truth" in next(missed_surroundings(trial.fleet, truth, snapshot))


def test_an_early_fault_does_not_excuse_a_false_claim_in_the_middle_of_a_virtual_run(monkeypatch):
    script = [{"t": 0.1, "robot": 1, "do": "pause"}, {"t": 0.2, "robot": 1, "do": "resume"}]
    source = replace(MINE, settings=SETTINGS | {"faults.script": script}).source()
    deliver, status = VirtualFleet.deliver, VirtualFleet.status
    monkeypatch.setattr(VirtualFleet, "deliver", lambda f, *rest: f.now_s < 20 or deliver(f, *rest))
    monkeypatch.setattr(
        VirtualFleet,
        "status",
        lambda f, robot: (
            structs.replace(status(f, robot), settled=True) if f.now_s < 20 else status(f, robot)
        ),
    )
    assert "before the stop, while it was" in simulate(source).report.failures[0]


def test_every_twist_is_drawn():
    worlds = [case_for(seed).world for seed in range(40)]
    assert all(any(getattr(w.twists, name) for w in worlds) for name in ("parks", "own", "trusted"))
    assert any("outliers.misread_tags" in w.settings for w in worlds if w.kind != "outliers")


def test_twisted_closures_are_true_and_no_false_one_is_trusted():
    settings = TIGHT | {"outliers.closures": 0.3}
    trial = Trial(
        Case(replace(SHORT, settings=settings, twists=Twists(own=0.5, trusted=1.0)), []), "clustered"
    )
    source = trial.fleet.source
    closures = [(r, m) for r in source.robots for m in source.measurements(r) if isinstance(m, Closure)]
    assert {(r, m.seq) for r, m in closures if not m.trusted} == set(source.truth().false) != set()
    assert {r == m.peer for r, m in closures if m.trusted} == {False, True}
    assert trial.run().violation is None
    assert trial.auditor.solution(trial.fleet.snapshot(0)).fit < 1.2
