"""Starting a robot from its disk. A first start and a restart are the same thing."""

from driftmap.engines.base import EngineFactory
from driftmap.exchange import Exchange
from driftmap.robot.admission import Admitted
from driftmap.robot.back import Back
from driftmap.robot.disk import Disk
from driftmap.robot.front import Front
from driftmap.robot.log import Log


def boot(
    robot: int, life: int, disk: Disk, engine_factory: EngineFactory, fleet_key: bytes, now_s: float
) -> tuple[Front, Back]:
    """Replays the stored records and the log, and takes the first step. Call it on the back's thread."""
    # A kill may have left a batch written but not synced, and its repeat will be acknowledged as it is.
    disk.sync()
    back = Back(robot, life, disk, engine_factory)
    log, admitted = Log(disk), Admitted(robot)
    acknowledged = -1
    for batch in log.batches(0):
        admitted.admit(batch.measurements)
        acknowledged = batch.measurements[-1].seq
        back.measure(batch)
    exchange = Exchange(robot, life, disk.archive, fleet_key, back.compose)
    front = Front(life, log, admitted, acknowledged, exchange)
    front.apply(back.step(front.take_inbox(now_s), now_s))
    return front, back
