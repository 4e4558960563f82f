"""At the mouth of an untagged tunnel one tag is in view for 20 m, and a loop bends that path."""

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from driftmap.model.measurements import Closure
from tests.engines.clustered.fleet.table import Table, renumbered


def test_the_dead_end_beyond_it_is_at_the_batch_solution():
    source = open_source("deep", robots=20, seed=81911, overrides={"duration_s": 200})
    logs = {x: renumbered([m for m in source.measurements(x) if not isinstance(m, Closure)]) for x in (5, 11)}
    finding = Auditor(logs.__getitem__).examine(Table(logs).rest().snapshot(5))
    assert finding.compared and finding.worst_m < 0.003, finding.distance
