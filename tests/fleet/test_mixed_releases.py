"""Machines of different releases are no fleet, and say so."""

import pytest

from tests.fleet.support import KEY, entries, finish, start

AS_OLDER = """
from driftmap.fleet import calls
calls.RELEASE = "0.0.1"
from driftmap.cli import main
main()
"""


@pytest.mark.parametrize("upgraded", [0, 1])
def test_a_machine_that_is_upgraded_alone_is_told_why_it_cannot_join(machines, tmp_path, upgraded):
    def machine(index, patience_s, **options):
        fleet = "--hosts", ",".join(machines.hosts[:2]), "--base-port", 9000, "--patience", patience_s
        return start("up", "--robots", 2, *fleet, "--index", index, "--out", tmp_path / str(index), **options)

    older = machine(1 - upgraded, 1, key=KEY, program=("-c", AS_OLDER))
    try:
        entries(tmp_path / str(1 - upgraded))
        new = machine(upgraded, 1, key=KEY)
        try:
            new.wait(60)
        finally:
            new.kill()
        code, output = finish(new)
        assert code != 0 and f"machine {1 - upgraded} runs another release" in output, output
        assert older.poll() is None
    finally:
        older.terminate()
        finish(older)
