"""Plain use in which so much stays raw that a fleet's records don't fit through one link.

Every robot must get every record. In `deep`, six vehicles stand for its hundred.
"""

import pytest

from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.open_bugs import open_bug

LINK_BYTES_PER_S = 12_500
ONE_PRIOR = {"control.priors": 0.02, "control.survey": "none", "radio.range_m": 300}


@pytest.mark.long
@open_bug(r"\d+ robots would flood", "journal/bugs/bug-raw-path-fills-links.md")
@pytest.mark.parametrize(
    ("scenario", "robots", "fleet", "settings"),
    [("underfold", 50, 50, ONE_PRIOR), ("deep", 6, 100, {})],
    ids=["one prior", "deep"],
)
def test_a_fleets_records_fit_through_a_link(scenario, robots, fleet, settings):
    source = open_source(scenario, robots=robots, seed=1, overrides={"duration_s": 120, **settings})
    table = Table(logs_in(source), [*source.links()])
    table.run_for(40.0)
    table.records.clear()
    table.run_for(30.0)
    rate = sum(len(record.body) for record in table.records) / 30 / robots * fleet
    assert rate < LINK_BYTES_PER_S, f"{fleet} robots would flood {rate / 125:.0f} kbps"
