"""Notes that a write finds damaged are deleted, and the same life then writes only its later ones."""

from contextlib import closing

from driftmap.robot.pose_times import PAGE_POSES
from driftmap.robot.sqlite_disk import NOTES_FILE, SqliteDisk
from driftmap.system.history import HISTORY
from tests.open_bugs import with_control
from tests.robot.test_front import run, started
from tests.robot.toy import body, drive

PAGE_BYTES = 4096


def zero_the_free_list(path):
    """No start reads that page, and the first write that needs room does."""
    with path.open("r+b") as file:
        page = int.from_bytes(file.read(36)[32:])
        assert page
        file.seek((page - 1) * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))


@with_control
def test_poses_keep_their_times_after_a_write_meets_a_bad_sector(tmp_path, trigger):
    log = drive(4 * PAGE_POSES)
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        robot = started(disk)
        robot.post(body(*log[:PAGE_POSES]), 0.0)
        run([robot], 0, 1)
        for note in bytes(3 * PAGE_BYTES), None:
            disk.write_notes({HISTORY + b"spare": note})
    if trigger:
        zero_the_free_list(tmp_path / NOTES_FILE)
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        robot = started(disk, life=2)
        disk.write_notes({HISTORY + b"spare": bytes(2 * PAGE_BYTES)})
        robot.post(body(*log[PAGE_POSES:]), 0.0)
        run([robot], 0, 5)
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        poses = started(disk, life=3).snapshot(0.0).poses
    assert poses.times.tolist() == [log[pose]["t"] for pose in poses.ids], "wrong times"
