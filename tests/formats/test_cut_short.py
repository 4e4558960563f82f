"""An export or a recording that is cut short neither passes for one nor blocks the next."""

import resource
import subprocess
import sys

import pytest

from tests.fleet.days import drive, record, work
from tests.fleet.support import ENVIRONMENT, driftmap

# Ends the command once it has written the landmarks, and comes to the first path.
ENDING = """
import errno, os, sys
from driftmap.cli import main
from driftmap.formats import export
def end(*_):
    {}
export.write_tum = end
main()
"""


@pytest.mark.parametrize("end", ["raise OSError(errno.ENOSPC, 'No space left')", "os.kill(os.getpid(), 9)"])
def test_an_export_that_is_cut_short_can_be_made_again(tmp_path, end):
    fleet = tmp_path / "fleet"
    work(fleet, record(tmp_path / "day", {0: drive(1)}), engine="loopy")
    assert driftmap("export", fleet, program=("-c", ENDING.format(end)))[0] in (2, -9)
    assert not (fleet / "export" / "landmarks.csv").exists()

    code, output = driftmap("export", fleet)

    assert code == 0, output
    names = {path.name for path in (fleet / "export").iterdir()}
    assert {"landmarks.csv", "0.tum"} <= names and not any(name.startswith(".") for name in names)


def test_a_recording_that_had_no_room_can_be_made_again(tmp_path):
    words = ["convert", str(record(tmp_path / "day", {0: drive(1)})), "--out", str(tmp_path / "copy")]
    cramped = subprocess.run(
        [sys.executable, "-B", "-m", "driftmap", *words],
        env=ENVIRONMENT,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000)),
        capture_output=True,
        text=True,
    )
    assert cramped.returncode == 2 and "can't write in" in cramped.stderr, cramped.stderr

    code, output = driftmap(*words)

    assert code == 0, output
