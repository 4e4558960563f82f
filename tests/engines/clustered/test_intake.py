import io

import numpy as np
import pytest

from driftmap.engines.clustered.ledger import ledger as ledgers
from driftmap.engines.clustered.ledger.batch import Batch
from driftmap.engines.clustered.ledger.coverage import Coverage
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.wire import edges, pulls
from driftmap.engines.clustered.wire.contents import Content, StandIn, Subject, subject_of, topic_of
from driftmap.geometry import GROUPS
from driftmap.graph import map_graph
from driftmap.graph.factor import STAND_IN, Claim, Kind
from driftmap.model.measurements import Closure
from driftmap.model.messages import Change, Record
from driftmap.model.spans import Spans
from driftmap.world import Shift, load_scenario
from tests.engines.clustered.table import Table
from tests.graph.synthetic import map_gap, sighted

LISTENER = 99


@pytest.fixture(scope="module", params=[2, 3], ids=["2D", "3D"])
def run(request):
    """The group, every change that a small fleet made, and the records that were left."""
    settings = {"robots": 4, "duration_s": 70, "dimension": request.param, "rates.closures_per_min": 60}
    table, spans, changes = Table.of(Shift(load_scenario("demo", settings))).settle(), Spans(), []
    for change in map(spans.add, filter(is_evidence, table.records)):
        changes.append(change)
    return GROUPS[request.param], changes, list(spans.live())


def is_evidence(record):
    return subject_of(record.topic) in (Subject.PIECES, Subject.EDGES)


def ledger_of(group, changes, fold_from, belief_every=10**9):
    ledger = Ledger(group, LISTENER, io.BytesIO(), fold_from)
    for n, change in enumerate(changes, 1):
        ledger.absorb(change)
        ledger.keep_up()
        if not n % belief_every:
            ledger.belief()
    return ledger


def assert_same(ours, theirs):
    assert (ours.measurements, ours.digest, ours.size) == (theirs.measurements, theirs.digest, theirs.size)
    distance_m, variance = map_gap(ours.belief().map(), theirs.belief().map())
    assert distance_m < 3e-5 and variance < 5e-4
    a, b = (ledger.evidence(ledger.belief()) for ledger in (ours, theirs))
    np.testing.assert_equal((a.included, a.rejected), (b.included, b.rejected))
    assert ours.provenance == theirs.provenance


def one_by_one(group, records):
    ledger = Ledger(group, LISTENER, io.BytesIO(), None)
    for record in records:
        ledger.add(record, ledger.decode(record))
    return ledger


@pytest.mark.parametrize(("fold_from", "belief_every"), [(0, 3), (0, 11), (20, 7), (None, 11)])
def test_batches_and_folding_give_the_belief_of_the_live_records(run, fold_from, belief_every, monkeypatch):
    group, changes, live = run
    monkeypatch.setattr(ledgers, "_DUE_RECORDS", 5)
    ledger = ledger_of(group, changes, fold_from, belief_every)
    assert_same(ledger, one_by_one(group, live))
    assert ledger._graph._problem.folded.any() == (fold_from is not None)


def test_records_can_leave_in_any_order_and_come_back(run):
    group, _, live = run
    rng, ledger = np.random.default_rng(0), ledger_of(group, [Change([], [r]) for r in live], 0, 10)
    for owner in range(3):
        going = [
            live[i] for i in rng.permutation(len(live)) if live[i].owner == owner and live[i].first > 400
        ]
        ledger.absorb(Change(going, []))
        assert_same(ledger, one_by_one(group, [record for record in live if record not in going]))
        ledger.absorb(Change([], going))
    assert_same(ledger, one_by_one(group, live))


def test_a_flood_is_taken_in_several_batches(run, monkeypatch):
    group, _, live = run
    monkeypatch.setattr(ledgers, "_MOST_RECORDS", 4)
    monkeypatch.setattr(ledgers, "_MOST_UNJUDGED", 1)
    monkeypatch.setattr(map_graph, "SAMPLE_PIECES", 1)
    assert_same(ledger_of(group, [Change([], live)], 0), one_by_one(group, live))


def test_a_pose_that_opens_a_run_is_never_folded(run):
    group, _, live = run
    pieces = [Change([], [record]) for record in live if subject_of(record.topic) == Subject.PIECES]
    belief = ledger_of(group, pieces, 0, belief_every=2).belief()
    assert len(belief.poses([(robot, 0) for robot in range(4)])) == 4


def test_pulls_decode_alike_singly_and_in_a_batch(run):
    group, _, live = run
    records = [r for r in live if subject_of(r.topic) == Subject.EDGES and edges.is_pull(r)]
    batch, contents = pulls.decode_many(group.dim, records), [edges.decode(group, r) for r in records]
    claims = [content.claim for content in contents if content.claim]
    np.testing.assert_equal(batch.forces.ravel(), np.concatenate([c.factors[0].pull for c in claims]))
    assert batch.landmarks.tolist() == [tag for claim in claims for tag in claim.factors[0].landmarks]
    assert batch.has_more.sum() == sum(len(claim.factors) > 1 for claim in claims) > 0
    assert Batch(group, records).measurements == sum(len(content.covered) for content in contents)


def test_a_closure_that_replaces_its_own_pull_outlives_the_pulls_removal():
    group, topic = GROUPS[2], topic_of(Subject.EDGES, 2)
    part = edges.Part((1, 0), np.array([5, 6]), np.ones((2, 2)))
    pull = Record(1, topic, 7, 7, 0, edges.encode_pull(np.array([7]), np.array([False]), [part], 1.0))
    closure = Closure(seq=7, t=0, pose=0, peer=2, peer_pose=0, value=[1.0, 0, 0], sigma=[0.1] * 3)
    single = Record(1, topic, 7, 7, 1, edges.encode_single(group, 1, closure, 1.0))
    ledger = ledger_of(group, [Change([], [pull]), Change([pull], [single])], None, belief_every=1)
    assert [claim.kind.name for claim in ledger.belief().waiting] == ["DOUBTFUL"]


def test_coverage_counts_ranges_in_and_out():
    coverage = Coverage()
    coverage.cover(np.array([2**62, 1, 1, 1]), np.array([[0, 9], [5, 9], [0, 4], [20, 29]]), 1)
    coverage.reject(1, np.array([3, 25]), 1)
    coverage.cover(1, np.array([[5, 6]]), -1)
    evidence = coverage.evidence([(1, np.array([[20, 26]]))], [(2**62, 4)])
    np.testing.assert_equal(evidence.included, {1: [[0, 4], [7, 9], [27, 29]], 2**62: [[0, 9]]})
    assert evidence.rejected.tolist() == [[1, 3], [2**62, 4]]


def test_a_stand_in_whose_claim_waits_still_gives_evidence():
    group, ledger = GROUPS[2], Ledger(GROUPS[2], LISTENER, io.BytesIO())
    pull = sighted(group, (1, 0), (5,), np.zeros((1, 2)), np.empty((0, 2)), pull=np.ones(2))
    claim, share = Claim((STAND_IN, 0), Kind.PULL, (pull,)), Content(None, np.array([[0, 9]]))
    ledger.add_stand_in(StandIn((claim,), {1: share}, 0))
    assert ledger.belief().waiting == {claim}
    assert ledger.evidence(ledger.belief()).included.keys() == {1}
