"""A robot that is done sleeps while the others work, and is not late for anything that concerns it."""

from collections import Counter

from driftmap.engines.clustered.belief.vigil import Vigil
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.wire import lineage, singles
from driftmap.engines.clustered.wire.states import LIFE_SPAN, span_of
from driftmap.engines.clustered.wire.topics import ATTESTATION_TOPIC, STATE_TOPIC, topic_of
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure
from driftmap.model.messages import Change, Record
from driftmap.robot import front
from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_traffic import SMALL


def steps_and_settling_s(monkeypatch, gap_s):
    """Of a robot that parks while five drive on. Letters would wake it, so it gets none meanwhile."""
    logs = demo(6, 2, **SMALL | {"rates.closures_per_min": 0}, duration_s=40)
    table = Table(logs | {0: [m for m in logs[0] if m.t < 10]})
    steps, step = Counter(), ClusteredEngine.step

    def counted(engine, now_s, reach):
        steps[engine._setup.robot] += 1
        return step(engine, now_s, reach)

    with monkeypatch.context() as patch:
        patch.setattr(front, "VIGIL_GAP_S", gap_s)
        table.run_until(20.0)
        patch.setattr(ClusteredEngine, "step", counted)
        table.loses = lambda letter: letter.recipient == 0
        table.run_until(38.0)
        table.loses, count = lambda _: False, steps[0]
        table.run_shift()
        return count, table.settle(30.0)


def test_it_takes_far_news_in_few_steps_and_settles_as_soon(monkeypatch):
    eager, patient = (steps_and_settling_s(monkeypatch, gap_s) for gap_s in (0.0, front.VIGIL_GAP_S))
    assert patient[0] <= 18 / front.VIGIL_GAP_S + 1 < eager[0]
    assert patient[1] <= eager[1] + 0.25


def said(owner, topic, span, body=b"?"):
    return Record(owner, topic, span, span, 0, body)


def closure_to(peer):
    closure = Closure(seq=5, t=0.0, pose=1, peer=peer, peer_pose=2, value=[0.0] * 3, sigma=[0.1] * 3)
    return said(1, topic_of(Subject.SINGLE, 2), 5, singles.draft(GROUPS[2], [closure], 0.0).body)


def test_it_ends_with_the_last_word_or_with_news_of_the_robot_itself():
    vigil = Vigil(0, 3, {1, 2})
    assert not vigil(Change([], [said(1, STATE_TOPIC, span_of(7)), closure_to(2)]))
    assert vigil(Change([], [said(2, STATE_TOPIC, span_of(8))]))
    for record in closure_to(0), said(0, topic_of(Subject.TERM, 2), 3), said(1, STATE_TOPIC, LIFE_SPAN):
        assert Vigil(0, 3, {1, 2})(Change([], [record]))
    assert Vigil(0, 3, {1, 2})(Change([closure_to(0)], []))


def test_in_a_large_fleet_it_outlasts_word_of_strangers_but_not_a_restart():
    life, of_other, of_itself = (
        said(1, STATE_TOPIC, LIFE_SPAN),
        *(
            said(1, ATTESTATION_TOPIC, 9, lineage.Attestation(robot, 7, None, heard_s=5).to_bytes())
            for robot in (2, 0)
        ),
    )
    assert not Vigil(0, 400, {1, 2})(Change([], [life, of_other]))
    assert Vigil(0, 400, {1, 2})(Change([], [of_itself]))
    assert Vigil(0, 400, {1, 2})(Change([life], [said(1, STATE_TOPIC, LIFE_SPAN, b"another")]))


def driven(monkeypatch, large_fleet):
    """The steps of three robots that drive, when their pieces left, and the time that they took to settle."""
    table = Table(demo(3, 4, **SMALL | {"rates.closures_per_min": 6}, duration_s=45))
    steps, step, cut_s = [], ClusteredEngine.step, {}

    def counted(engine, now_s, reach):
        out = step(engine, now_s, reach)
        steps.append(now_s)
        cut_s.setdefault((engine._setup.robot, engine._mapper and engine._mapper._path._waits_from), now_s)
        return out

    with monkeypatch.context() as patch:
        patch.setattr("driftmap.engines.clustered.engine.LARGE_FLEET", large_fleet)
        patch.setattr(ClusteredEngine, "step", counted)
        while table.now_s < 45:
            table.run_for(0.3)
            assert max(table.status(robot).backlog_s for robot in table.up) < 3
        table.run_shift()
        count, took_s = len(steps), table.settle(30.0)
    table.assert_exact()
    return count, cut_s, took_s


def test_a_large_fleet_steps_less_between_pieces_and_is_no_later_with_them_or_with_a_pause(monkeypatch):
    (many, eager_s, eager_rest_s), (few, cut_s, rest_s) = driven(monkeypatch, 99), driven(monkeypatch, 0)
    assert few < 0.7 * many
    assert cut_s.keys() == eager_s.keys()
    assert max(cut_s[piece] - eager_s[piece] for piece in cut_s) < 0.6
    assert rest_s <= eager_rest_s + 0.25
