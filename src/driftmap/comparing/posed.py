"""A whole input as one least-squares problem, with the names and times of its poses."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from driftmap.audit.solving.problem import Problem, whole_problem
from driftmap.audit.tables import Kind, Log, Table, read_log
from driftmap.formats.export import stamps_of
from driftmap.formats.recording import about
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import Evidence
from driftmap.model.errors import InputError
from driftmap.model.source import Source, vehicles_of
from driftmap.world import Shift


@dataclass(frozen=True)
class Posed:
    """The logs of the robots that measure anything."""

    source: Source
    logs: dict[int, Log]

    @classmethod
    def of(cls, source: Source, most: int) -> "Posed":
        """Refuses an input of more measurements. A scenario's robots are alike, so its first one tells."""
        logs, count, robots = dict[int, Log](), 0, vehicles_of(source)
        for done, robot in enumerate(robots, 1):
            logs[robot] = read_log(robot, source.measurements(robot), most + 1 - count)
            count += len(logs[robot])
            if count * (len(robots) / done / 2 if isinstance(source, Shift) else 1) > most or count > most:
                raise InputError(
                    f"{source.name} has over {most:,} measurements; take fewer robots or a shorter shift"
                )
        if not any(len(log.pose_ids) and log.dim for log in logs.values()):
            raise InputError(f"{source.name} holds no measurement of any pose")
        return cls(source, {robot: log for robot, log in logs.items() if len(log)})

    def evidence(self, rejected: Iterable[tuple[int, int]] = ()) -> Evidence:
        """All but those, and the surveys that others supersede."""
        left_out = set(rejected)
        if held := [log.tables[Kind.SURVEY] for log in self.logs.values() if Kind.SURVEY in log.tables]:
            old = (surveys := Table.joined(held)).where(surveys.outranked_by(surveys))
            left_out.update(zip(old.robot.tolist(), old.seq.tolist(), strict=True))
        included = {robot: np.array([[0, len(log) - 1]]) for robot, log in self.logs.items()}
        return Evidence(included, np.array(sorted(left_out), dtype=np.int64).reshape(-1, 2))

    def problem(self, evidence: Evidence) -> Problem:
        return whole_problem(list(self.logs.values()), evidence)

    def times_s(self, robot: int) -> Floats:
        """Of its poses in the order of their ids, from the start of the shift."""
        log = self.logs[robot]
        by_seq = np.empty(len(log))
        for table in log.tables.values():
            by_seq[table.seq] = table.t
        return by_seq[log.pose_seqs]

    def clocks_s(self) -> dict[int, float]:
        """What each robot's own clock said at the start of the shift."""
        known = about(self.source)
        return {robot: known.start_s + known.leads_s.get(robot, 0.0) for robot in self.logs}

    def stamps_s(self) -> dict[int, Floats]:
        """As `export` gives them."""
        return {robot: stamps_of(start_s + self.times_s(robot)) for robot, start_s in self.clocks_s().items()}
