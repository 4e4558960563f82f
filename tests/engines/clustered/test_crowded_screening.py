"""The number of fits that screening makes doesn't grow with the tags in view."""

import numpy as np
from msgspec.structs import replace

from driftmap.engines.clustered.sensors.screening import screening
from tests.engines.clustered.drives import chain_of, drive

TAGS, ON_A_VEHICLE = 60, 33


def test_a_tag_on_a_vehicle_is_found_among_many_without_a_fit_for_each(monkeypatch):
    log = drive(2, 30, spacing_m=20 / TAGS, start_m=10.0)
    riding = [m.seq for m in log if getattr(m, "landmark", None) == ON_A_VEHICLE]
    chain = chain_of(2, [replace(m, value=[3.0, 1.5]) if m.seq in riding else m for m in log])
    fit, fitted = screening.suspect_fit, []
    monkeypatch.setattr(screening, "suspect_fit", lambda x, pinned: fitted.append(x) or fit(x, pinned))
    found = screening.snooped(chain, np.ones(len(chain.steps), bool), np.ones(len(chain.sightings), bool))
    assert found.restless.tolist() == riding
    assert len(fitted) < TAGS
