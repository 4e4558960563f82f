"""The overlap rule is a law: what is live, and what is kept, depend only on the set of records."""

import tempfile
from unittest import mock

from hypothesis import given, settings
from hypothesis import strategies as st

from driftmap.exchange import MemoryArchive, SqliteArchive
from driftmap.exchange.storage import sqlite_archive
from driftmap.model.messages import Record
from driftmap.model.spans import Held, NetChange, Spans

records = st.builds(
    lambda owner, first, width, revision, body: Record(owner, 0, first, first + width, revision, body),
    st.integers(0, 1),
    st.integers(0, 12),
    st.integers(0, 6),
    st.integers(0, 3),
    st.sampled_from([b"", b"a"]),
)
deliveries = st.lists(records, max_size=25).flatmap(lambda rs: st.permutations(rs + rs[::2]))


def rivals(record, known):
    return [
        r
        for r in known
        if r != record and r.owner == record.owner and r.first <= record.last and record.first <= r.last
    ]


def live_by_definition(known):
    return {r for r in known if all(r.rank > rival.rank for rival in rivals(r, known))}


def on_top_somewhere(known):
    def is_top(record, point):
        return all(record.rank > r.rank for r in rivals(record, known) if r.first <= point <= r.last)

    return {r for r in known if any(is_top(r, point) for point in range(r.first, r.last + 1))}


@given(deliveries)
@settings(max_examples=300, derandomize=True, deadline=None)
def test_any_order_and_number_of_copies_gives_the_same_live_set(delivered):
    spans = Spans(delivered)
    assert set(spans.live()) == live_by_definition(delivered)
    kept = {held.record for owner in (0, 1) for held in spans.held(owner, 0, 0, 99)}
    assert kept == on_top_somewhere(delivered)


@given(deliveries, st.integers(1, 6))
@settings(max_examples=200, derandomize=True, deadline=None)
def test_netted_changes_add_up_to_the_live_set(delivered, every):
    spans, net, live = Spans(), NetChange(), set()
    for count, record in enumerate(delivered, 1):
        net.extend(spans.add(record))
        if count % every == 0 or count == len(delivered):
            change = net.take()
            assert live.issuperset(change.removed) and live.isdisjoint(change.added)
            live = live.difference(change.removed).union(change.added)
    assert live == live_by_definition(delivered)


@given(deliveries, st.data())
@settings(max_examples=100, derandomize=True, deadline=None)
def test_the_archive_on_disk_matches_the_one_in_memory_across_saves_and_restarts(delivered, data):
    with tempfile.TemporaryDirectory() as folder, mock.patch.object(sqlite_archive, "RECENT_BYTES", 600):
        memory, disk = MemoryArchive(), SqliteArchive(f"{folder}/archive")
        for stop, record in enumerate(delivered, 1):
            life = data.draw(st.integers(0, 1))
            changes = [archive.put(Held(record, life, stop)) for archive in (memory, disk)]
            assert len({c and (frozenset(c.removed), frozenset(c.added)) for c in changes}) == 1
            for archive in (memory, disk):
                archive.advance((record.owner, life), stop)
            action = data.draw(st.sampled_from(["nothing", "save", "restart"]))
            if action == "save":
                disk.save()
            elif action == "restart":
                disk.close()
                disk = SqliteArchive(f"{folder}/archive")
        assert sorted(disk.live(), key=repr) == sorted(live_by_definition(delivered), key=repr)
        assert disk.prefixes == memory.prefixes
        for source in memory.prefixes:
            assert disk.digests.get(source, 0) == memory.digests.get(source, 0)
            rows = [[(h.record, h.stop, h.live) for h in a.read(source, 0)] for a in (memory, disk)]
            assert rows[0] == rows[1]
        disk.close()


def test_a_record_that_lost_still_beats_one_that_its_victor_does_not_overlap():
    middle, victor, weakest = (
        Record(0, 0, 0, 9, 1, b""),
        Record(0, 0, 0, 3, 2, b""),
        Record(0, 0, 8, 9, 0, b""),
    )
    spans = Spans([middle, victor, weakest])
    assert spans.overlapping(0, 0) == [victor]
    assert spans.next_revision(0, 0, 8, 9) == 2
