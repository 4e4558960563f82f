"""An earlier life's withdrawal comes late, and takes the record of a term that is still in no sum."""

import pytest

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.model.messages import Change, Reach, Record
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


@pytest.mark.parametrize("wider", [0, 1], ids=["of that term", "merged with others"])
def test_it_is_flooded_again(wider):
    table = Table({0: (log := located(500, 0, at_once=False)), 1: []})
    table.isolate(0)
    table.run_until(20.0)
    table.reboot(0)
    table.rest().reboot(0)
    table.run_for(10.0)
    engine, topic = table.engine(0), topic_of(Subject.TERM, 2)
    old = max(
        (x for x in table.hosts[0].disk.archive.live() if x.topic == topic and x.body), key=lambda x: x.first
    )
    assert old.first < log[-1].seq
    engine.absorb(Change([old], [Record(0, topic, old.first - wider, old.last, old.revision + 1, b"")]))
    assert old.body in [record.body for record in engine.step(table.now_s, Reach({0: 0})).records]
