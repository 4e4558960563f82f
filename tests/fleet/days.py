"""Shifts on disk with no robot running: the logs are written straight from the input."""

import contextlib
import json
import math
import random

import msgspec

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.claim import Claim, Findings
from driftmap.fleet.folders.ledger import Ledger
from driftmap.fleet.plan import Plan
from driftmap.model.measurements import encodable
from driftmap.model.source import as_written
from driftmap.robot.log import Log
from driftmap.robot.sqlite_disk import SqliteDisk, read_log


def drive(seed, steps=60, x=0.0, spacing_m=2.0, start_s=0.0, digits=12):
    """Along y = 0 from a dock at `x`, 0.1 m a step, with the two nearest tags on y = 2 in view."""
    noise = random.Random(seed)

    def noisy(*values):
        return {"value": [round(noise.gauss(v, 0.01), digits) for v in values], "sigma": [0.01] * len(values)}

    log = [{"t": start_s, "kind": "pose_prior", "pose": 0, "value": [x, 0.0, 0.0], "sigma": [0.01] * 3}]
    for pose in range(1, steps + 1):
        t, at = start_s + pose / 20, x + pose / 10
        log.append({"t": t, "kind": "odometry", "from": pose - 1, "to": pose, **noisy(0.1, 0.0, 0.0)})
        for tag in range(first := math.floor(at / spacing_m), first + 2):
            seen = {"pose": pose, "landmark": tag, "model": "position", **noisy(tag * spacing_m - at, 2.0)}
            log.append({"t": t, "kind": "sighting", **seen})
    return log


def record(folder, logs, **files):
    (folder / "robots").mkdir(parents=True, exist_ok=True)
    for robot, log in logs.items():
        lines = (json.dumps({**item, "seq": seq}) + "\n" for seq, item in enumerate(log))
        (folder / "robots" / f"{robot}.jsonl").write_text("".join(lines))
    for name, rows in files.items():
        (folder / f"{name}.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    return folder


def begin(out, day, after=None, spanned=None, **options):
    """Claims the folder as `run` does, and returns the claim. `spanned` is what a muster would find."""
    plan = Plan(**{"input": day and str(day), "after": after and str(after), "settle_s": 1.0} | options)
    with contextlib.ExitStack() as stack:
        claim = Claim(RunFolder(out), plan, 0, False, lambda *_: Findings(spanned or {}), stack)
        claim.manifest = claim.commit()
        return claim


def work(out, day, after=None, most=None, finished=True, **options):
    """A shift in which each robot stores its input, or `most[robot]` measurements of it."""
    claim, folder = begin(out, day, after, **options), RunFolder(out)
    ledger = Ledger(folder, claim.source.robots)
    ledger.open()
    claim.manifest.note_start(0.0, 0.0)
    for robot in claim.source.robots:
        first = len(stored(out, robot))
        new = list(as_written(claim.source, robot, first))[: (most or {}).get(robot)]
        with contextlib.closing(SqliteDisk(folder.disk(robot), robot)) as disk:
            Log(disk).store(first, [msgspec.Raw(msgspec.json.encode(encodable(each))) for each in new], 1.0)
    ledger.close()
    if finished:
        claim.manifest.note_finish()
    return claim.source


def stored(out, robot):
    return list(read_log(out / "robots" / str(robot)))


def as_0_4_left_it(fleet):
    """A fleet that was run with `tags.along=tunnels` loses every trace of that setting."""
    run, kept = (json.loads(path.read_text()) for path in (fleet / "run.json", fleet / "input/scenario.json"))
    del kept["tags"]["along"], run["plan"]["overrides"]["tags.along"]
    (fleet / "run.json").write_text(json.dumps(run | {"driftmap": "0.4.1"}))
    (fleet / "input/scenario.json").write_text(json.dumps(kept))
