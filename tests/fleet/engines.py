"""Engines that misbehave, for tests of how a fleet reports them."""

from driftmap.engines.loopy import LoopyEngine


class Brittle(LoopyEngine):
    """Robot 1 breaks on its sixth measurement."""

    def __init__(self, setup):
        super().__init__(setup)
        self.brittle = setup.robot == 1

    def measure(self, batch, taken_s):
        if self.brittle and any(each.seq >= 5 for each in batch):
            raise ArithmeticError("the sums went wrong")
        super().measure(batch, taken_s)
