"""Guards against a decision that stands only because it was made first.

A short run of false claims can pass a wide gate, and then make the true ones look false. Such runs are on
probation. A cold ruling takes them all out again once the rest of the map is known, and lets them compete
afresh. A warm ruling only looks for a claim that is out and would pass without one of them.
"""


from driftmap.graph.judge.growth import Growth
from driftmap.model.arrays import Ints


def reconsider(growth: Growth) -> None:
    on_probation = growth.on & (growth.probation >= 0)
    if on_probation.any() and (~growth.on & ~growth.across).any():
        growth.strikes[:] = 0
        growth.leave_out(on_probation)
        growth.settle()


def check(growth: Growth, standing: Ints) -> None:
    pass
