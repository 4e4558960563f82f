"""Two lives' terms that begin at one seq share one record."""

import numpy as np
import pytest

from driftmap.engines.clustered.contract import Cover, Term
from driftmap.engines.clustered.sums.custodian import Custodian
from driftmap.engines.clustered.sums.delivery import Delivery
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.sums.membership import Membership


def delivery_of(life):
    holdings = Holdings(0)
    return Delivery(0, 2, holdings, Custodian((0, life), holdings))


def term_of(life, last):
    """Its custodian goes with that life."""
    delivery = delivery_of(life)
    term = Term(Cover(np.array([[5, last]])), ())
    delivery.add_closures([(0, term)], Membership((0, life), {0: 0}, {}, in_sync=True), -1)
    return delivery.pending[5].body


@pytest.mark.parametrize("was_flooded", [False, True])
def test_the_longer_is_flooded_though_the_record_has_the_shorter(was_flooded):
    delivery, longer = delivery_of(3), term_of(2, 90)
    delivery.adopt(longer, was_flooded)
    delivery.adopt(term_of(1, 40), is_flooded=True)
    step = delivery.step(Membership((0, 3), {0: 0}, {}, in_sync=True), 0.0, expects_more=False, at_rest=True)
    assert [draft.body for draft in step.drafts] == [longer]
