"""Engines that misbehave, for tests of how a fleet reports them."""

from driftmap.engines.loopy import LoopyEngine
from driftmap.model.beliefs import Progress


class Brittle(LoopyEngine):
    """Robot 1 breaks on its sixth measurement."""

    def __init__(self, setup):
        super().__init__(setup)
        self.brittle = setup.robot == 1

    def measure(self, batch, taken_s):
        if self.brittle and any(each.seq >= 5 for each in batch):
            raise ArithmeticError("the sums went wrong")
        super().measure(batch, taken_s)


class Restless(LoopyEngine):
    """Robot 1 never says that it has settled."""

    def __init__(self, setup):
        super().__init__(setup)
        self.restless = setup.robot == 1

    def progress(self):
        return Progress("catching_up", "records are on their way") if self.restless else super().progress()
