"""`driftmap plan` beside real fleets that end connected: its sigmas over theirs, and their ages over its."""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from driftmap.fleet.auditing.gather import Gathered
from driftmap.fleet.folder import RunFolder
from driftmap.formats import open_source
from driftmap.model.answers import Snapshot
from driftmap.planning.news import Contacts
from driftmap.planning.outlook import outlooks
from driftmap.world.scenario import CONTROL_ROOM

RADIOS = {
    "radio.range_m": 200,
    "stations.spacing_m": 200,
    "partitions": "[{from_s=30, until_s=120, robots=[1]}]",
}
CASES = {
    "shift": {"robots": 4, "duration_s": 240, **RADIOS},
    "untagged": {"robots": 4, "duration_s": 240, "tags.untagged": 0.4, **RADIOS},
    "levels": {"robots": 3, "duration_s": 180, "mine.length_m": 900, **RADIOS},
}


def sigma_m(covariances: list[np.ndarray], dim: int) -> float:
    return float(np.sqrt(np.einsum("nii->n", np.concatenate(covariances)[:, :dim, :dim]).mean()))


def compare(name: str, settings: dict[str, object], folder: RunFolder) -> None:
    words = [word for key, value in settings.items() for word in ("--set", f"{key}={value}")]
    command = [sys.executable, "-m", "driftmap", "run", name, *words, "--speed", "max", "--settle", "15"]
    subprocess.run([*command, "--out", folder.path], capture_output=True, check=False)
    shift, planned = open_source(name, overrides=settings), next(outlooks(name, [settings], 1)).figures
    vehicles, dim = range(shift.scenario.robots), shift.scenario.dimension
    answers = [Snapshot.from_json(folder.answer(robot).read_bytes()) for robot in vehicles]
    groups = msgspec.json.decode(folder.report.read_bytes())["settling"]["group_sizes"]
    tags_m = sigma_m([max(answers, key=lambda a: len(a.landmarks.ids)).landmarks.covariances], dim)
    paths_m = sigma_m([answer.poses.covariances for answer in answers], dim)
    contacts, margins_s = Contacts.of(shift), []
    least_s = np.column_stack([np.zeros(len(vehicles)), contacts.ages_s()])
    [record] = msgspec.msgpack.decode(folder.records.read_bytes(), type=Gathered).records.values()
    times_s = [[m.t for m in shift.measurements(robot)] for robot in vehicles]
    for sample in (x for x in record.timed if x.robot == CONTROL_ROOM and x.answered_s < shift.duration_s):
        held = Snapshot.from_json(folder.sample(sample.robot, sample.number).read_bytes()).evidence.included
        spell = min(np.searchsorted(contacts.ends_s, sample.answered_s), len(contacts.ends_s) - 1)
        for robot in vehicles:
            newest_s = times_s[robot][held[robot].max()] if len(held.get(robot, ())) else 0.0
            margins_s.append(contacts.ends_s[spell] - newest_s - least_s[robot, spell + 1])
    print(
        f"{name}, ending in groups of {groups}: tags {tags_m:.3f} m, planned "
        f"{planned['landmark_sigma_m'] / tags_m:.3f} of that; paths {paths_m:.3f} m, planned "
        f"{planned['trajectory_sigma_m'] / paths_m:.3f}; least ages up to {least_s.max():.0f} s; "
        f"{len(margins_s)} real ages are {min(margins_s):.1f} to {max(margins_s):.1f} s over their least",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    seed = parser.parse_args().seed
    for name, settings in CASES.items():
        with tempfile.TemporaryDirectory() as scratch:
            compare(name, settings | {"seed": seed}, RunFolder(Path(scratch, "run")))
