"""Whole public logs, whose sensors have real biases and real mistakes."""

import numpy as np

from driftmap.audit.promises import INFLATED_RATIO
from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in


def test_a_log_with_wrong_wheels_and_one_strained_spot_has_fair_error_bars(public_data):
    table = Table(logs_in(open_source(str(public_data / "landmarks" / "dlr.g2o.gz")))).rest()
    for finding in table.findings():
        assert np.median(finding.excesses["pose"]) <= INFLATED_RATIO * finding.noise_scale, (
            "poses are too wide"
        )
