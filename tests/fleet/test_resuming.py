"""A fleet's folder under a full disk, a second start and a signal."""

import gzip
import json

import pytest

from driftmap import RunningFleet
from driftmap.fleet.auditing import verdict
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import kept_source
from tests.fleet.days import work
from tests.fleet.support import driftmap, entries, eventually, finish, read_json, start, write_recording

# The command, with no room for any new draft of a JSON file from when the first argument exists.
WITHOUT_ROOM = """
import errno, os, sys
full = sys.argv.pop(1)
def refuse(event, details):
    if event == "open" and str(details[0]).endswith(".json.partial"):
        if os.path.exists(full) and not os.path.exists(details[0]):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
sys.addaudithook(refuse)
from driftmap.cli import main
main()
"""


def stop(process):
    process.terminate()
    assert finish(process)[0] == 0


def until_up(process, folder):
    def is_up():
        assert process.poll() is None, finish(process)
        try:
            return read_json(folder / "fleet.json")["pid"] == process.pid
        except (OSError, json.JSONDecodeError):
            return False

    eventually(is_up)


def test_a_fleet_with_no_room_takes_faults_and_resumes(tmp_path):
    out, full = tmp_path / "out", tmp_path / "full"
    for _ in "filled while it runs", "full from the start":
        words = full, "up", "--robots", 2, "--engine", "loopy", "--out", out
        process = start(*words, program=("-c", WITHOUT_ROOM))
        try:
            until_up(process, out)
            full.touch()
            pid = entries(out)[1]["pid"]
            assert driftmap("fault", out, "restart", 1)[0] == 0
            assert entries(out)[1]["pid"] != pid
        finally:
            stop(process)


def test_a_robot_that_the_input_wiped_is_running_after_a_resume(tmp_path):
    recording = write_recording(tmp_path / "recording", range(2), seconds=1.0, faults=[(0.5, 1, "wipe")])
    for _ in range(2):
        process = start("up", recording, "--engine", "loopy", "--out", out := tmp_path / "out")
        try:
            until_up(process, out)
            with RunningFleet(out) as fleet:
                fleet.wait_until_settled()
            assert entries(out)[1]["state"] == "running"
        finally:
            stop(process)


def test_a_gzipped_data_set_is_kept_with_its_truth(tmp_path):
    (tmp_path / "line.g2o.gz").write_bytes(gzip.compress(b"EDGE_SE2 0 1 1 0 0 1 0 0 1 0 1\n"))
    (tmp_path / "line_nodes_groundTruth.dat").write_text("0 0 0\n1 0 0\n")
    work(tmp_path / "out", tmp_path / "line.g2o.gz")
    assert kept_source(RunFolder(tmp_path / "out")).truth().poses


@pytest.mark.parametrize("earlier", [None, "whole"])
def test_an_audit_that_is_stopped_leaves_the_report_as_it_was(tmp_path, earlier):
    folder = RunFolder(tmp_path)
    if earlier:
        folder.report.write_text(earlier)
    with pytest.raises(KeyboardInterrupt), verdict._drafts(folder) as drafts:
        if drafts:
            drafts("a draft")
        raise KeyboardInterrupt
    assert (folder.report.read_text() if folder.report.exists() else None) == earlier


def test_an_input_whose_name_is_not_text_is_refused_in_a_line(tmp_path):
    code, output = driftmap("run", tmp_path / "caf\udce9", "--out", tmp_path / "out")
    assert code == 2 and "not UTF-8" in output
