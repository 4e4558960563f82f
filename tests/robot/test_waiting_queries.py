"""A query that has waited behind another must give an answer that a kill can't undo."""

import asyncio
import json
import shutil
from contextlib import closing
from types import SimpleNamespace

from driftmap.model.beliefs import Progress
from driftmap.robot.queries import PosesQuery, SnapshotQuery
from driftmap.robot.sqlite_disk import SqliteDisk
from driftmap.robot.worker import BackThread, Worker
from tests.open_bugs import with_control
from tests.robot.test_front import run, started
from tests.robot.toy import body, prior


def hear(robot, peer, clock):
    """A second of the radio, while the robot's engine is busy."""
    for _ in range(50):
        clock.steady_s += 0.02
        for _, datagram in peer.poll(clock.steady_s):
            robot.receive(datagram, clock.steady_s)
        for _, datagram in robot.front.poll(clock.steady_s):
            peer.receive(datagram, clock.steady_s)


@with_control
def test_a_kill_undoes_no_answer_that_waited_behind_another(tmp_path, trigger):
    with closing(SqliteDisk(tmp_path / "running", 0)) as disk:
        robot, peer = started(disk), started(robot=1)
        robot.back.engine.progress = lambda: Progress("catching_up", "it is still driving")
        robot.post(body(prior()), 0.0)
        run([robot, peer], 0, 5)
        robot.front.exchange.save()
        peer.post(body(prior()), 0.0)
        clock, answer = SimpleNamespace(steady_s=5.0, call_at=lambda *_: None), robot.back.answer

        def slow_for_poses(query, inbox):
            found = answer(query, inbox)
            if isinstance(query, PosesQuery):
                hear(robot, peer, clock)
            return found

        async def ask():
            worker = Worker(robot.front, robot.back, BackThread(), clock)
            running = asyncio.create_task(worker.run(lambda: None))
            if trigger:
                _, snapshot = await asyncio.gather(worker.ask(PosesQuery()), worker.ask(SnapshotQuery()))
            else:
                await worker.ask(PosesQuery())
                snapshot = await worker.ask(SnapshotQuery())
            shutil.copytree(tmp_path / "running", tmp_path / "killed")
            running.cancel()
            worker.disk.close()
            return json.loads(b"".join(snapshot.parts(0.0, 0.0)))

        robot.back.answer = slow_for_poses
        assert "1" in asyncio.run(ask())["evidence"]["included"]
    with closing(SqliteDisk(tmp_path / "killed", 0)) as disk:
        assert 1 in started(disk, life=2).snapshot(0.0).evidence.included, "a kill undid the answer"
