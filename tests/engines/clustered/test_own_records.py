"""A life issues a record again until the exchange hands it back."""

import pytest

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.issuing.own_records import ECHO_WAIT_S, OwnRecords
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.exchange.flooding.runs import head_of, is_sound

TOPIC = topic_of(Subject.PIECE, 2)


def unechoed(tries):
    own = OwnRecords(0, 1)
    own.publish(TOPIC, 0, 9, b"path")
    for n in range(tries):
        yield from own.take_unsent(n * ECHO_WAIT_S)
        own.insist((n + 1) * ECHO_WAIT_S)


def test_a_record_that_loses_for_hours_can_still_be_published():
    records = list(unechoed(5000))
    assert len({record.revision for record in records}) == 5000
    assert all(is_sound(*head_of(record)) for record in records)


@pytest.mark.parametrize("seqs", [10**3, 10**8])
def test_it_soon_outranks_what_a_longer_log_has_left_unseen(seqs):
    [earlier] = OwnRecords(0, 2).publish(TOPIC, 0, 9, b"earlier", least_revision=seqs).added
    assert max(record.rank for record in unechoed(30)) > earlier.rank
