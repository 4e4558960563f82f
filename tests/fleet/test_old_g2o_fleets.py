"""Fleets that release 0.4.2 began on a 3D g2o file, which this release weighs otherwise."""

import json

import pytest

from driftmap.model.measurements import Sighting
from tests.fleet.days import begin, work

OLD_WEIGHTS = {"rotation_noise": "vector"}


def upper(size):
    return " ".join(str(400 * (i == j)) for i in range(size) for j in range(i, size))


def day(path, tags):
    """The tags' vertices are negative, so the robots know them by other ids."""
    lines = ["PARAMS_SE3OFFSET 0 0 0 0 0 0 0 1"]
    for pose, tag in enumerate(tags):
        lines.append(
            f"EDGE_SE3:QUAT {pose} {pose + 1} {1 + tag / 1000 + pose / 77777} 0 0 0 0 0 1 {upper(6)}"
        )
        lines.append(f"EDGE_SE3_TRACKXYZ {pose} {tag - 1000} 0 0 2 {pose / 1000} {upper(3)}")
    path.write_text("\n".join(lines) + "\n")
    return path


def old_fleet(folder, overrides=OLD_WEIGHTS, **options):
    source = work(folder / "fleet", day(folder / "a.g2o", range(6)), robots=1, overrides=overrides, **options)
    run = json.loads((manifest := folder / "fleet" / "run.json").read_text())
    run["plan"]["overrides"] = {}
    manifest.write_text(json.dumps(run | {"driftmap": "0.4.2"}))
    return source


@pytest.mark.parametrize("overrides", [{}, OLD_WEIGHTS], ids=str)
def test_it_is_resumed_with_the_old_weights_whether_or_not_they_are_asked_for(tmp_path, overrides):
    fed = old_fleet(tmp_path, settle_s=None, finished=False, most={0: 5})
    claim = begin(tmp_path / "fleet", tmp_path / "a.g2o", robots=1, settle_s=None, overrides=overrides)
    assert claim.resumes and list(claim.source.measurements(0)) == list(fed.measurements(0))


@pytest.mark.parametrize("overrides", [OLD_WEIGHTS, {"sightings": "judged"}], ids=["known", "unknown"])
def test_the_next_day_keeps_the_tags_ids_however_that_release_read_the_file(tmp_path, overrides):
    old_fleet(tmp_path, overrides)
    both = work(tmp_path / "next", day(tmp_path / "b.g2o", range(3, 9)), tmp_path / "fleet", robots=1)
    tags = [m.landmark for m in both.measurements(0) if isinstance(m, Sighting)]
    assert tags[6:9] == tags[3:6] and len(set(tags)) == 9
