"""Release 0.5.0 took late sightings into raw path unscreened. An upgrade screens them."""

from tests.engines.clustered.contacts.listening import LISTENER
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.release_0_5.stored import LATE_S, UNSCREENED, logs_of, unpacked


def test_an_upgrade_rejects_a_false_and_a_repeated_late_sighting():
    table = Table(logs_of(UNSCREENED) | {LISTENER: []})
    for robot in table.hosts:
        table.kill(robot)
    table.run_until(60.0)
    for robot, disk in unpacked(UNSCREENED)[0].items():
        table.restore(robot, disk)
        table.restart(robot)
    bad = [[0, m.seq] for m in table.logs[0] if m.t == LATE_S]
    answers = [table.rest().snapshot(robot) for robot in table.hosts]
    assert [answer.evidence.rejected.tolist() for answer in answers] == [bad, bad]
    table.assert_exact()
    table.reboot(0)
    table.rest().assert_same(*answers)
