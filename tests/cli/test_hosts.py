"""Host lists as launchers write them, and a machine's place in them."""

import pytest

from driftmap.cli import options
from driftmap.model.errors import InputError


@pytest.mark.parametrize(
    "text",
    [
        "# the pit's machines\npit09 slots=1 max-slots=4\npit10 slots=1  # new\n\nhaul\n",
        "pit09:1\r\npit10:16\r\nhaul:1",
        "pit[09-10],haul",
        "pit[09,10] haul",
    ],
)
def test_launchers_host_files_are_read(tmp_path, text):
    (tmp_path / "hosts").write_text(text)
    assert options.hosts_from(f"@{tmp_path / 'hosts'}") == ["pit09", "pit10", "haul"]


def test_ranges_multiply_and_ports_and_endless_ranges_are_refused():
    assert options.hosts_from("r[1-2]n[7,9]") == ["r1n7", "r1n9", "r2n7", "r2n9"]
    for text in "pit:9000", "pit[2-1]", "pit[0-999999999]", "pit[1":
        with pytest.raises(InputError, match="--hosts"):
            options.hosts_from(text)


def test_a_machines_own_name_outranks_a_launchers_rank_and_contradicts_a_wrong_index(monkeypatch):
    monkeypatch.setattr(options, "_is_this_machine", lambda host: host == "b")
    monkeypatch.setenv("SLURM_PROCID", "0")
    assert options.placement_from("a,b,c", None, None)[1] == 1
    assert options.placement_from("a,c", None, None)[1] == 0
    with pytest.raises(InputError, match="this machine is b"):
        options.placement_from("a,b,c", 2, None)
