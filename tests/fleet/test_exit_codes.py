"""`run` exits with 0 only if every promise held."""

import pytest

from tests.fleet.support import finish, verdicts


def test_no_machine_exits_with_0_unless_every_promise_held(machines, tmp_path):
    codes = [finish(process)[0] for process in [machines(index) for index in range(3)]]
    if all(verdicts(tmp_path / "0").values()):
        pytest.fail("the baseline engine is meant to break a promise")
    assert codes == [1, 1, 1]
