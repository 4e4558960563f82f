"""A data set's letter is the same robot on every day."""

import numpy as np

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import kept_source
from tests.fleet.days import drive, record, stored, work
from tests.fleet.support import driftmap


def lettered(path, letters, step_m):
    """Each letter drives along y = its place in the alphabet, and ends with a closure to the first."""
    lines, noise = [], "1e4 0 0 1e4 0 1e4"
    for letter in letters:
        key, y = ord(letter) << 56, ord(letter) - ord("a")
        lines.append(f"EDGE_PRIOR_SE2 {key} 0 {y} 0 {noise}")
        lines += [f"EDGE_SE2 {key + k} {key + k + 1} {step_m + k / 1000} 0 0 {noise}" for k in range(4)]
        if apart := ord(letter) - ord(letters[0]):
            lines.append(f"EDGE_SE2 {(ord(letters[0]) << 56) + 4} {key + 4} 0 {apart} 0 {noise}")
    path.write_text("\n".join(lines) + "\n")
    return path


def test_a_day_that_lacks_a_letter_leaves_the_others_their_robots(tmp_path):
    fleet = tmp_path / "fleet"
    work(fleet, lettered(tmp_path / "one.g2o", "abc", 1.0))

    code, output = driftmap(
        "run", lettered(tmp_path / "two.g2o", "ac", 1.5), "--speed", 3, "--settle", 6, "--from", fleet
    )

    assert code == 0 and "robots retired: 1" in output, output
    assert (stored(fleet, 0)[-1].peer, stored(fleet, 0)[-1].peer_pose) == (2, 9)
    assert driftmap("export", fleet)[0] == 0
    rows = [np.loadtxt(fleet / "export" / f"{robot}.tum")[:, 2].round(1).tolist() for robot in range(3)]
    assert rows == [[0] * 10, [1] * 5, [2] * 10]
    assert f"VERTEX_SE2 {(ord('c') << 56) + 4} 6.00" in (fleet / "map.g2o").read_text()


def test_letters_come_and_go_over_many_days(tmp_path):
    fleet = tmp_path / "fleet"
    assert work(fleet, lettered(tmp_path / "one.g2o", "bd", 1.0)).robots == [0, 1]
    assert work(fleet, lettered(tmp_path / "two.g2o", "ad", 1.1), fleet).robots == [1, 2]
    work(fleet, record(tmp_path / "three", {0: drive(1)}), fleet)
    assert work(fleet, lettered(tmp_path / "four.g2o", "ab", 1.2), fleet).robots == [0, 2]
    assert work(fleet, lettered(tmp_path / "five.g2o", "d", 1.3), fleet, robots=1).robots == [1]
    docks = [
        {m.value[1] for m in stored(fleet, robot) if type(m).__name__ == "PosePrior"} for robot in (1, 2)
    ]
    assert docks == [{3}, {0}]


def test_a_day_with_one_letter_is_that_letters_robot(tmp_path):
    fleet = tmp_path / "fleet"
    work(fleet, lettered(tmp_path / "one.g2o", "abc", 1.0))
    assert work(fleet, lettered(tmp_path / "two.g2o", "b", 1.1), fleet).robots == [1]
    assert kept_source(RunFolder(fleet)).robots == [1]
    assert work(fleet, lettered(tmp_path / "three.g2o", "e", 1.2), fleet).robots == [3]


def test_a_fleet_that_shares_out_one_letter_goes_on_doing_so(tmp_path):
    fleet = tmp_path / "fleet"
    work(fleet, lettered(tmp_path / "one.g2o", "x", 1.0))
    assert work(fleet, lettered(tmp_path / "two.g2o", "x", 1.1), fleet).robots == [0, 1, 2, 3, 4]
