"""Some file systems report a full disk only when a file is synced."""

import contextlib
import errno
import os

import pytest

from tests.robot.test_sqlite_disk import crashed, restarted  # noqa: F401


def test_a_robot_starts_though_a_sync_finds_no_room(crashed, monkeypatch):  # noqa: F811
    def no_room(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", no_room)
    with contextlib.suppress(OSError):
        assert restarted(crashed).seqs == list(range(100))
        return
    pytest.fail("it does not start")
