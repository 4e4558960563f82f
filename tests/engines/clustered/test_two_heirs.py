"""After a lost disk, each side of a split may absorb one sum into another."""

from itertools import permutations

from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.sums import Head, Share, encode
from driftmap.model.messages import SumNews


def test_the_heir_of_a_sum_does_not_depend_on_the_order_of_arrival():
    news = [SumNews(x, 1, (encode(Head(2, (0, 1), (9,)), Share.empty()),), whole=True) for x in (1, 2, 3)]
    heirs = set()
    for order in permutations(news):
        (at_a_start := Holdings(0)).add(order)
        one_by_one = Holdings(0)
        for item in order:
            one_by_one.add([item])
        heirs |= {holdings.find(9).name for holdings in (at_a_start, one_by_one)}
    assert len(heirs) == 1
    one_by_one.add([SumNews(heirs.pop(), 2, (), whole=True)])
    assert one_by_one.find(9)
