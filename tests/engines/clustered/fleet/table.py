"""Whole robots around a table, in virtual time. Every pair is linked, unless a test says otherwise."""

from functools import partial

from msgspec.structs import replace

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.sameness import same_belief
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet


def renumbered(log):
    return [replace(measurement, seq=seq) for seq, measurement in enumerate(log)]


def logs_in(source):
    return {robot: list(source.measurements(robot)) for robot in source.robots}


def demo(robots, seed=0, **overrides):
    return logs_in(open_source("demo", robots=robots, seed=seed, overrides=overrides))


def lose_spares(disk):
    """Here they go with the notes, so that only peers can give a robot its forces back."""
    disk.write_spares(dict.fromkeys(disk.spares()))


class Logs:
    """A source that a test may add to."""

    name = "table"

    def __init__(self, logs, links):
        self.logs, self.robots, self._links = logs, list(logs), links

    @property
    def duration_s(self):
        return max((log[-1].t for log in self.logs.values() if log), default=0.0)

    def measurements(self, robot, first_seq=0):
        return iter(self.logs[robot][first_seq:])

    def links(self):
        return self._links

    def faults(self):
        return ()


class Overheard(ClusteredEngine):
    def __init__(self, table, setup):
        super().__init__(setup)
        self._table = table

    def step(self, now_s, reach, /):
        out, table = super().step(now_s, reach), self._table
        table.records += out.records
        table.increments += out.increments
        table.letters += out.letters
        out.letters = [letter for letter in out.letters if not table.loses(letter)]
        return out


class Table(VirtualFleet):
    """It notes all that the engines give out."""

    def __init__(self, logs, links=None, seed=0):
        self.logs, self.records, self.increments, self.letters = logs, [], [], []
        self.loses = lambda letter: False
        engine = partial(Overheard, self)
        engine.compose = ClusteredEngine.compose
        super().__init__(Logs(logs, links), engine, seed, feed_s=0.5)

    def give(self, robot, measurements):
        """They are due at once, or at their own time."""
        self.logs[robot] = renumbered([*self.logs[robot], *measurements])
        self.hosts[robot].feed.rewind(self.acknowledged[robot])

    def reboot(self, robot, notes=None):
        """With those notes in place of its own."""
        self.kill(robot)
        if notes is not None:
            disk = self.hosts[robot].disk
            disk.write_notes(dict.fromkeys(disk.notes()) | notes, sync=True)
            lose_spares(disk)
        self.restart(robot)

    def lose_notes(self, robot):
        super().lose_notes(robot)
        lose_spares(self.hosts[robot].disk)

    def rest(self):
        self.run_shift()
        assert self.settle(30.0) is not None, [self.status(robot).reason for robot in self.up]
        return self

    def total(self, prefix):
        """Of the robots' counts whose names begin so."""
        counts = (self.status(robot).engine for robot in self.up)
        return sum(count for own in counts for name, count in own.items() if name.startswith(prefix))

    def included(self, robot):
        return {owner: ranges.tolist() for owner, ranges in self.snapshot(robot).evidence.included.items()}

    def findings(self):
        auditor = Auditor(self.logs.get, renamed=self.renamed)
        return [auditor.examine(self.snapshot(robot)) for robot in self.up]

    def assert_right(self, within_m=0.003, within_rad=3e-4):
        """Every robot is at the batch solution of the evidence that it names, with honest error bars."""
        for finding in self.findings():
            assert finding.compared
            assert finding.faults == []
            assert finding.worst_m < within_m, (finding.worst_m, finding.worst_at)
            assert finding.worst_rad < within_rad, finding.worst_rad
            assert 1 <= finding.smallest_ratio <= finding.median_ratio < 1.1

    def assert_exact(self, within_m=0.003, within_rad=3e-4):
        """And that evidence is all there is."""
        everything = {robot: [[0, len(log) - 1]] for robot, log in self.logs.items() if log}
        assert [self.included(robot) for robot in self.up] == [everything] * len(self.up)
        self.assert_right(within_m, within_rad)

    def assert_same(self, *earlier):
        assert [same_belief(old, self.snapshot(old.robot)) for old in earlier] == [None] * len(earlier)
