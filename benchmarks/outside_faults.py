"""Planners' queries and a second opinion on promise 1, beside `driftmap check --outside-faults`. 2D only.

    python benchmarks/outside_faults.py watch CONTROL_URL SECONDS > planners.jsonl
    python benchmarks/outside_faults.py disks SCENARIO COPIES > disks.jsonl
    python benchmarks/outside_faults.py saved CHECK_FOLDER disks.jsonl
    python benchmarks/outside_faults.py truth SCENARIO planners.jsonl [CHECK_FOLDER]
    python benchmarks/outside_faults.py times windows.txt planners.jsonl [CHECK_FOLDER]

After each power loss, and before the machine starts again, copy its `robots/` to `COPIES/UNIX_TIME`. No feed
can refill such a copy, and so hide a loss. A line of `windows.txt` has two Unix times and a name.
The figures are in `journal/real-power-losses.md`.
"""

import asyncio
import bisect
import json
import os
import random
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from driftmap.fleet.calls import CALL_ERRORS, open_session
from driftmap.formats import open_source
from driftmap.model.measurements import encode_batch
from driftmap.robot.sqlite_disk import read_log

CHI2_95 = 5.991


def lines_of(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def as_json(measurements):
    return json.loads(encode_batch(measurements))


def history_of(folder):
    """The check's calls in Unix time. Kept answers' dates give that, so it is noted for copies to use."""
    calls = [line for line in lines_of(Path(folder, "history.jsonl")) if "path" in line]
    if not (note := Path(folder, "began.txt")).exists():
        kept = [call for call in calls if call.get("file")]
        note.write_text(str(min(Path(folder, c["file"]).stat().st_mtime - c["answered_s"] for c in kept)))
    began = float(note.read_text())
    return [c | {"asked": began + c["asked_s"], "answered": began + c["answered_s"]} for c in calls]


def receipts_of(calls):
    receipts = defaultdict(lambda: [(0.0, -1)])
    for call in calls:
        if "acknowledged" in call:
            own = receipts[call["robot"]]
            own.append((call["answered"], max(own[-1][1], call["acknowledged"])))
    return lambda robot, at: receipts[robot][bisect.bisect(receipts[robot], (at,)) - 1][1]


async def _watch(control_url, end):
    async with open_session(os.environ.get("DRIFTMAP_FLEET_KEY", ""), 30) as session:

        async def ask(robot, path):
            line, body = {"robot": robot["id"], "path": path, "asked": time.time(), "status": 0}, None
            try:
                async with session.get(robot["url"] + path) as got:
                    body = json.loads(await got.read())
                line["status"] = got.status
            except CALL_ERRORS:
                pass
            print(json.dumps(line | {"answered": time.time(), "body": body}))
            return body if line["status"] == 200 else None

        async def steer(robot):
            while time.time() < end:
                await asyncio.sleep(random.expovariate(2))
                await ask(robot, "/v1/pose")

        async def plan(robot):
            while time.time() < end:
                await asyncio.sleep(random.uniform(0, 4))
                near = await ask(robot, "/v1/nearby?origin=now&within=30")
                if near and near["landmarks"]:
                    tag = random.choice(near["landmarks"])["id"]
                    paths = f"relative?from=pose:now&to=landmark:{tag}", f"joint?landmarks={tag}&poses=now"
                    await ask(robot, "/v1/" + random.choice(paths))

        async with session.get(control_url + "/v1/fleet") as got:
            fleet = json.loads(await got.read())
        robots = fleet["robots"] + [{"id": int(r), "url": url} for r, url in fleet["elsewhere"].items()]
        await asyncio.gather(*map(steer, robots), *map(plan, robots))


def watch(control_url, seconds):
    asyncio.run(_watch(control_url, time.time() + float(seconds)))


def disks(scenario, copies):
    source, sent = open_source(scenario), {}
    for folder in sorted(Path(copies).glob("*/*")):
        robot, held = int(folder.name), as_json(read_log(folder))
        if robot not in sent:
            sent[robot] = as_json(source.measurements(robot))
        same = held == sent[robot][: len(held)]
        print(json.dumps({"at": float(folder.parent.name), "robot": robot, "held": len(held), "same": same}))


def saved(folder, found):
    calls, tally = history_of(folder), Counter()
    owed = receipts_of(calls)
    looks = [(c["answered"], c["outline"]["evidence"]["included"]) for c in calls if "outline" in c]
    for disk in lines_of(found):
        robot, last = disk["robot"], disk["held"] - 1
        ranges = (pair for at, used in looks if at < disk["at"] for pair in used.get(str(robot), ()))
        wrongs = {
            "lost": last < owed(robot, disk["at"]),
            "changed": not disk["same"],
            "used but not saved": any(end > last for _, end in ranges),
        }
        tally.update(logs=1, measurements=disk["held"], ahead=int(last > owed(robot, disk["at"])))
        tally.update({name: int(wrong) for name, wrong in wrongs.items()})
        if any(wrongs.values()):
            print(disk, "owed", owed(robot, disk["at"]), wrongs)
    print(dict(tally))


def truth(scenario, planners, folder=None):
    source, scores, stale = open_source(scenario), defaultdict(list), 0
    true, owed = source.truth(), receipts_of(history_of(folder) if folder else [])
    newest = {
        robot: np.maximum.accumulate([-1] + [m.get("to", -1) for m in as_json(source.measurements(robot))])
        for robot in source.robots
    }

    def score(call, estimate, place):
        miss = np.array(estimate["mean"][:2]) - place
        chi2 = miss @ np.linalg.solve(np.array(estimate["covariance"])[:2, :2], miss)
        scores[kind_of(call)].append((float(chi2), call["robot"], call["asked"]))

    for call in lines_of(planners):
        kind, body, robot = kind_of(call), call["body"], call["robot"]
        if call["status"] != 200 or kind not in ("pose", "nearby"):
            continue
        pose = body["id" if kind == "pose" else "origin"]
        stale += pose < newest[robot][owed(robot, call["asked"]) + 1]
        if pose not in true.poses[robot]:
            continue
        x, y, heading = true.poses[robot][pose]
        turn = np.array([[np.cos(heading), np.sin(heading)], [-np.sin(heading), np.cos(heading)]])
        if kind == "pose" and body["frame"] == "mine":
            score(call, body, [x, y])
        for tag in body.get("landmarks", ()):
            score(call, tag, turn @ (np.array(true.landmarks[tag["id"]]) - [x, y]))
    print(stale, "answers are from a pose older than the newest acknowledged")
    for kind, rows in scores.items():
        inside = np.mean([row[0] < CHI2_95 for row in rows])
        print(f"{kind}: {inside:.1%} of {len(rows)} in their 95% ellipse; worst χ², robot, time: {max(rows)}")


def kind_of(call):
    if call.get("event") == "post":
        return "acknowledgement" if call["intent"] == "due" and call["last"] >= call["first"] else "other"
    return call["path"].removeprefix("/v1/").partition("?")[0]


def times(windows, planners, folder=None):
    """Of the calls that were open at any time in each window. A gap is one robot's, between two answers."""
    calls = lines_of(planners) + (history_of(folder) if folder else [])
    for window in Path(windows).read_text().splitlines():
        start, end, name = window.split(maxsplit=2)
        within = [c for c in calls if c["answered"] >= float(start) and c["asked"] < float(end)]
        print(name)
        for kinds in ["acknowledgement"], ["pose"], ["nearby", "relative", "joint"]:
            chosen = [c for c in within if kind_of(c) in kinds]
            if not (good := [c for c in chosen if c["status"] == 200]):
                continue
            ms = np.percentile([1e3 * (c["answered"] - c["asked"]) for c in good], [50, 99, 100])
            gap = max(
                np.diff(sorted([float(start), *(c["answered"] for c in good if c["robot"] == robot)])).max()
                for robot in {c["robot"] for c in good}
            )
            print(
                f"  {kinds[0]:16} p50 {ms[0]:.0f}, p99 {ms[1]:.0f}, worst {ms[2]:.0f} ms; gap {gap:.1f} s;",
                dict(Counter(c["status"] for c in chosen)),
            )


if __name__ == "__main__":
    commands = {command.__name__: command for command in (watch, disks, saved, truth, times)}
    if sys.argv[1:] and sys.argv[1] in commands:
        commands[sys.argv[1]](*sys.argv[2:])
    else:
        print(__doc__)
