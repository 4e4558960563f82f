"""Sums over a bridge: a link that is a robot's only way to a neighbour."""

import random

from tests.exchange.test_sums import Overwriting, cells, received


def test_robots_that_caught_up_over_bridges_at_different_moments_agree_for_the_price_of_one_sum():
    network, chance = Overwriting(3), random.Random(1)
    for _ in range(40):
        network.append(0, 7, cells(chance, 100, 2000))
    network.run(15)
    for robot in (1, 2):
        network.link(0, robot)
        network.run(3)
        assert network.sums[robot] == network.sums[0]
        network.link(0, robot, up=False)
        for _ in range(2):
            network.append(0, 7, cells(chance, 10, 100))
    whole = received(network, 1)
    network.link(1, 2)
    network.run_until(lambda: network.sums[1] == network.sums[2], 10)
    assert received(network, 1) - whole <= 1.02 * whole
