"""A planner on every robot while `driftmap check` breaks the fleet, and a judge of what the planners saw.

    python benchmarks/planner_faults.py convert SCENARIO --seed SEED --out RECORDING
    python benchmarks/planner_faults.py resurvey RECORDING     # adds surveys that supersede others
    python benchmarks/planner_faults.py record RECORDING OUT SEED FAULT_EVERY_S
    python benchmarks/planner_faults.py judge OUT [planted]

`driftmap check --judge-only --out OUT` judges the rest of the record. With `planted`, answers are falsified
as they are read, so that the checks fail. The figures are in `journal/planners-under-faults.md`.
"""

import json
import multiprocessing
import random
import runpy
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path
from unittest import mock
from urllib.error import HTTPError
from urllib.request import urlopen

import numpy as np
from scipy.spatial.transform import Rotation
from scipy.stats import chi2

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.queries import examine_queries
from driftmap.audit.observed import Answer, Query
from driftmap.cli.display import Display
from driftmap.fleet.plan import Plan
from driftmap.history import launch
from driftmap.history.record import Setup, read_record
from driftmap.history.timeline import Timeline, overlaps
from driftmap.model.answers import Snapshot

SOLVES = 8  # Rounds of the shift that get a batch solve of their own.
GROSS_SIGMAS = 6


def lines_of(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def convert(*_):
    """`driftmap convert`, with the truth of every pose."""
    with mock.patch("driftmap.world.shift.SNAPSHOT_POSE_STEP", 1):
        runpy.run_module("driftmap", run_name="__main__")


def resurvey(folder):
    """Three robots survey one tag in turn. All are true, so only `supersedes` can reject the first two."""
    folder, draw = Path(folder), np.random.default_rng(0)
    truth = json.loads((folder / "truth.json").read_text())
    logs = [lines_of(folder / f"robots/{robot}.jsonl") for robot in range(3)]
    tag = Counter(m["landmark"] for log in logs for m in log[:500] if m["kind"] == "sighting").most_common(1)[
        0
    ][0]
    for robot, log in enumerate(logs):
        at, place = len(log) * (robot + 1) // 4, draw.normal(truth["landmarks"][str(tag)], 0.01).tolist()
        survey = {
            "t": log[at]["t"],
            "kind": "survey",
            "landmark": tag,
            "value": place,
            "sigma": [0.01] * len(place),
        }
        log.insert(at, survey | [{}, {"supersedes": True}, {"supersedes": 2}][robot])
        text = "".join(json.dumps(m | {"seq": seq}) + "\n" for seq, m in enumerate(log))
        (folder / f"robots/{robot}.jsonl").write_text(text)
        truth["false"] = [[r, seq + (r == robot and seq >= at)] for r, seq in truth.get("false", [])]
    (folder / "truth.json").write_text(json.dumps(truth))


def one_round(url, zero):
    calls = {}

    def get(name, path):
        call = calls[name] = {"path": path, "asked": time.time() - zero, "status": 0, "body": None}
        try:
            with urlopen(f"{url}/v1/{path}", timeout=30) as reply:
                call |= {"body": json.load(reply), "status": 200}
        except HTTPError as error:
            call |= {
                "status": error.code,
                "retry": error.headers["Retry-After"],
                "error": error.read().decode(),
            }
        except (OSError, HTTPException) as error:
            call["error"] = repr(error)
        call["answered"] = time.time() - zero
        return call["body"]

    if get("first", "status"):
        get("quick", "pose")
        get("solved", "poses?from=now")
        get("before", "snapshot")
        get("pose", "pose")
        get("robots", "robots")
        if (nearby := get("nearby", "nearby?origin=now&within=40")) and nearby["landmarks"]:
            pose, tags = nearby["origin"], [str(x["id"]) for x in nearby["landmarks"]]
            get("relative", f"relative?from=pose:{pose}&to=landmark:{tags[-1]}")
            get("joint", f"joint?landmarks={','.join(tags[:3])}&poses={pose}")
        get("after", "snapshot")
        get("last", "status")
    return calls


def watch(urls, out, zero, stop):
    def follow(robot):
        with open(f"{out}/planner-{robot}.jsonl", "w") as file:
            while not stop.wait(random.uniform(0.2, 2.5)):
                print(json.dumps(one_round(urls[robot], zero)), file=file)

    with ThreadPoolExecutor(len(urls)) as pool:
        list(pool.map(follow, urls))


def record(recording, out, seed, every_s):
    context, clock_of = multiprocessing.get_context("spawn"), launch._clock_of
    stop = context.Event()

    def start_planners(fleet):
        clock = clock_of(fleet)
        context.Process(target=watch, args=(fleet.urls(), out, time.time() - clock.now_s, stop)).start()
        return clock

    plan = Plan(input=str(Path(recording).resolve()), seed=int(seed), settle_s=30.0)
    with mock.patch.object(launch, "_clock_of", start_planners), Display() as display:
        try:
            launch.record_trial(
                Setup(plan=plan, fault_every_s=float(every_s)), Path(out), None, False, display
            )
        finally:
            stop.set()


def plant(calls, draw):
    """One lie in each round."""
    body, lie = {name: call["body"] for name, call in calls.items() if call["body"]}, draw.randrange(6)
    poses = [body[x] for x in ("quick", "pose") if x in body] + body.get("robots", {}).get("robots", [])
    for each in poses + [body[x] for x in ("relative",) if x in body]:
        if lie == 0:
            each["covariance"] = (0.5 * np.array(each["covariance"])).tolist()
        elif lie == 1:
            each["mean"][0] += 1
        elif lie == 2:
            each |= {"unsolved_news": not each.get("unsolved_news"), "age_s": 0.0, "protection_m": 7.0}
        elif lie == 3 and each.get("id"):
            each["id"] -= 1
    if lie == 4 and {"robots", "after"} <= body.keys():
        body["robots"]["robots"], body["after"]["evidence"]["rejected"] = [], []
    if lie == 5 and {"pose", "after"} <= body.keys():
        calls["pose"] |= {"status": 500, "body": None}
        body["after"]["evidence"]["included"] = {}


def holds(evidence, robot, seq):
    return any(first <= seq <= last for first, last in evidence["included"].get(str(robot), []))


class Judge:
    def __init__(self, out):
        self.record = read_record(Path(out))
        source = self.record.setup.plan.open()
        folder = Path(self.record.setup.plan.input)
        self.truth = json.loads((folder / "truth.json").read_text())
        self.lines = {r: Timeline(self.record, r) for r in source.robots}
        self.logs = {r: lines_of(folder / f"robots/{r}.jsonl") for r in source.robots}
        every = [(r, m) for r, log in self.logs.items() for m in log]
        self.steps = {(r, m["to"]): m["seq"] for r, m in every if m["kind"] == "odometry"}
        tags = {m["landmark"] for _, m in every if m.get("supersedes")}
        self.surveys = [
            (int(m.get("supersedes", 0)), r, m["seq"])
            for r, m in every
            if m["kind"] == "survey" and m["landmark"] in tags
        ]
        self.auditor = Auditor(source.measurements, source.truth())
        self.finals = {
            x.robot: Snapshot.from_json((Path(out) / x.file).read_bytes()) for x in self.record.looks("final")
        }
        self.cases, self.found, self.figures = Counter(), defaultdict(list), defaultdict(list)
        self.where, self.listed = "", {}

    def expect(self, name, held, detail=""):
        self.cases[name] += 1
        if not held:
            self.found[name].append(f"{self.where}: {detail}")

    def answered(self, robot, calls):
        line = self.lines[robot]
        for name, call in calls.items():
            span, status = (call["asked"], call["answered"]), call["status"]
            has_no_pose = (calls["first"]["body"] or {}).get("newest_pose") is None
            excused = {
                200: True,
                0: overlaps(line.silent, *span),
                503: call.get("retry") and overlaps(line.restarting, *span),
                404: has_no_pose or overlaps(line.restarting, calls["first"]["asked"], span[1]),
            }
            self.expect("answers", excused.get(status), f"{call['path']} {status} {call.get('error')}")
            self.figures[f"seconds, status {status}"].append(span[1] - span[0])
            if name == "quick" and status == 200 and not overlaps(line.silent + line.restarting, *span):
                self.figures["seconds, /v1/pose"].append(span[1] - span[0])

    def covers(self, name, item, true):
        miss = np.array(item["mean"][: len(true)]) - true
        square = miss @ np.linalg.solve(np.array(item["covariance"])[: len(true), : len(true)], miss)
        self.figures[f"truth in 95%, {name}"].append(square <= chi2.ppf(0.95, len(true)))
        detail = f"{square**0.5:.1f} sigma, {np.linalg.norm(miss):.2f} m; "
        detail += f"robot {item.get('robot')}, id {item.get('id')}, news {item.get('unsolved_news')}"
        self.expect(f"{name}: near the truth", square < GROSS_SIGMAS**2, detail)

    def truthful(self, robot, calls, body):
        others = body.get("robots", {}).get("robots", [])
        for name, pose in [("pose", body.get("quick")), *(("robots", x) for x in others)]:
            if pose and pose["frame"] == "mine":
                true = self.truth["poses"][str(pose["robot"])][str(pose["id"])]
                self.covers(name, pose, true[: 2 if len(true) == 3 else 3])
        if "relative" in body:
            pose = self.truth["poses"][str(robot)][str(body["nearby"]["origin"])]
            tag = np.array(self.truth["landmarks"][calls["relative"]["path"].rpartition(":")[2]])
            dim = len(tag)
            turn = Rotation.from_euler("z", pose[2]) if dim == 2 else Rotation.from_quat(pose[3:])
            self.covers("relative", body["relative"], (tag - pose[:dim]) @ turn.as_matrix()[:dim, :dim])

    def newest(self, body, is_settled):
        if not {"quick", "solved", "last"} <= body.keys() or not body["solved"]["poses"]:
            return
        quick, solved, first, last = body["quick"], body["solved"]["poses"][-1], body["first"], body["last"]
        if first["belief_version"].split(":")[0] != last["belief_version"].split(":")[0]:
            return
        self.expect("pose: newest", (first["newest_pose"] or 0) <= quick["id"] <= solved["id"], quick["id"])
        gap = np.linalg.norm(np.subtract(quick["mean"], solved["mean"])[: last["dimension"]])
        if is_settled:
            self.expect("pose: solved once settled", gap < 1e-3, gap)
            self.figures["unsolved_news while settled"].append(bool(quick.get("unsolved_news")))

    def news(self, calls, body):
        """If nothing arrived during the round, and the solve had newer news than the pose, it must say so."""
        if {"quick", "solved", "last"} <= body.keys() and all(
            body["first"][x] == body["last"][x] for x in ("engine", "belief_version")
        ):
            old, new = body["quick"]["peer_ages_s"], body["solved"]["peer_ages_s"]
            if any(age < old.get(peer, np.inf) - 1.5 for peer, age in new.items()):
                self.expect("pose: unsolved_news", body["quick"].get("unsolved_news"), f"{old} {new}")

    def others(self, robot, call):
        given = {x["robot"]: x for x in call["body"]["robots"]}
        since_s, earlier = self.listed.get(robot, (0, set()))
        if not overlaps(self.lines[robot].restarting, since_s, call["answered"]):
            self.expect("robots: none forgotten", earlier <= given.keys(), earlier - given.keys())
        self.listed[robot] = call["asked"], set(given)
        for peer, pose in given.items():
            if (seq := self.steps.get((peer, pose["id"]))) is not None:
                posts = [
                    p
                    for p in self.lines[peer].posts
                    if p.intent == "due" and p.first <= seq <= p.last and p.asked_s < call["answered"]
                ]
                least, most = (
                    (call["asked"] - posts[-1].answered_s, call["answered"] - posts[0].asked_s)
                    if posts
                    else (np.inf, 0)
                )
                self.expect(
                    "robots: age_s",
                    least - 1.5 <= pose["age_s"] <= most + 1.5,
                    f"{peer}: {pose['age_s']:.1f} s, not {least:.1f} to {most:.1f}",
                )

    def superseded(self, evidence):
        held = [
            (rank, [r, seq] in evidence["rejected"])
            for rank, r, seq in self.surveys
            if holds(evidence, r, seq)
        ]
        if len({rank for rank, _ in held}) > 1:
            self.expect("supersedes", all(out == (rank < max(held)[0]) for rank, out in held), held)

    def complete(self, robot, body):
        """After the 30 s, the evidence has all that the robots in reach were sent, but closures to others."""
        group = {robot, *body["first"]["peers"]}
        owed = ((r, m["seq"]) for r in group for m in self.logs[r] if m.get("peer", r) in group)
        lacking = [x for x in owed if not holds(body["after"]["evidence"], *x)]
        self.expect("nothing lost" + ("" if self.logs[robot] else ", station"), not lacking, lacking[:5])

    def examined(self, answer, calls, names, peers=()):
        for name in names:
            if name in calls and calls[name]["body"]:
                ends = (
                    [x.partition("=")[2] for x in calls[name]["path"].split("&")]
                    if name == "relative"
                    else ["", ""]
                )
                query = Query(
                    answer,
                    name.replace("quick", "pose"),
                    json.dumps(calls[name]["body"]).encode(),
                    *ends,
                    40.0,
                    peers,
                )
                finding = examine_queries(self.auditor, [query])[0]
                self.figures["compared with a batch"].append(finding.compared)
                if finding.compared:
                    yield query.call, finding

    def floor(self, robot, calls):
        """Whatever an answer rested on, the robot's final evidence is no less."""
        if robot in self.finals and self.finals[robot].evidence.included:
            for name, finding in self.examined(
                Answer(robot, 0, 0, self.finals[robot]), calls, ("quick", "robots")
            ):
                if np.isfinite(ratio := finding.smallest_ratio):
                    self.figures[f"sigma over the final batch's, {name}"].append(ratio)
                    self.expect(
                        f"{name}: no tighter than the final batch",
                        ratio >= 0.9995,
                        f"{ratio:.3f} {finding.smallest_at}",
                    )

    def exact(self, robot, calls, is_final):
        snapshot = Snapshot.from_json(json.dumps(calls["before"]["body"]).encode())
        peers = calls["first"]["body"]["peers"]
        answer = Answer(robot, 0, 0, snapshot, settled_s=0.0 if is_final else None)
        findings = [
            ("snapshot", self.auditor.examine(snapshot)),
            *self.examined(answer, calls, ["pose"], [robot]),
        ]
        for name, x in [
            *findings,
            *self.examined(answer, calls, ("robots", "nearby", "relative", "joint"), peers),
        ]:
            held = x.compared and x.near and x.smallest_ratio >= 0.9995 and not x.faults
            self.expect(
                "batch, settled" if is_final else "batch, in the shift",
                held,
                f"{name}: {x.distance}, ratio {x.smallest_ratio:.3f} {x.faults[:2]}",
            )
            if held and name in ("nearby", "relative", "joint"):
                self.expect("protection_m", not x.misstated, x.misstated[:1])


def judge(out, planted=""):
    court, draw, still, final = Judge(out), random.Random(0), [], {}
    end_s = max(call.asked_s for calls in court.record.calls.values() for call in calls)
    for robot in court.lines:
        for calls in lines_of(f"{out}/planner-{robot}.jsonl"):
            if max(call["answered"] for call in calls.values()) > end_s:
                break
            if planted:
                plant(calls, draw)
            body, at_s = (
                {name: call["body"] for name, call in calls.items() if call["body"]},
                calls["first"]["asked"],
            )
            court.where = f"robot {robot} at {at_s:.1f} s"
            is_whole = {"before", "after", "last"} <= body.keys()
            is_settled = (
                is_whole
                and body["first"]["settled"]
                and body["first"]["belief_version"] == body["last"]["belief_version"]
            )
            court.answered(robot, calls)
            court.truthful(robot, calls, body)
            court.newest(body, is_settled)
            court.news(calls, body)
            court.floor(robot, calls)
            if "robots" in body:
                court.others(robot, calls["robots"])
            if "after" in body:
                court.superseded(body["after"]["evidence"])
            if is_settled and 25 < at_s - court.record.quiet_s < 30:
                court.complete(robot, body)
                if body["before"]["evidence"]["included"]:
                    final[robot] = court.where, robot, calls, True
            elif (
                is_whole
                and at_s < court.record.quiet_s
                and body["before"]["landmarks"]
                and body["before"]["evidence"] == body["after"]["evidence"]
            ):
                still.append((court.where, robot, calls, False))
    for where, *case in [*final.values(), *draw.sample(still, min(SOLVES, len(still)))]:
        court.where = where
        court.exact(*case)
    for name, count in sorted(court.cases.items()):
        print(
            f"{name}: {len(court.found[name])} violations in {count} cases",
            *court.found[name][: 0 if planted else 6],
            sep="\n    ",
        )
    for name, values in sorted(court.figures.items()):
        low, middle, high, most = np.quantile(np.array(values, float), [0, 0.5, 0.99, 1])
        print(
            f"{name}: n {len(values)}, mean {np.mean(values):.3f}, least {low:.3f}, "
            f"median {middle:.3f}, 99% {high:.3f}, most {most:.3f}"
        )
    print(f"settled in the last 5 of the 30 s: {sorted(final)}")
    return int(any(court.found.values()))


if __name__ == "__main__":
    sys.exit(
        {"convert": convert, "resurvey": resurvey, "record": record, "judge": judge}[sys.argv[1]](
            *sys.argv[2:]
        )
    )
