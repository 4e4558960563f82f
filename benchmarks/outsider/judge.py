"""The promises, as checks on a record. Each name begins with the number of its promise, or with its page.

A miss is *wrong* or, if only a time was missed, *late*.
"""

from bisect import bisect
from collections import Counter, defaultdict
from itertools import pairwise
from math import inf

import numpy as np
from scipy.linalg import eigvalsh
from scipy.stats import chi2

from benchmarks.outsider import rotations
from benchmarks.outsider.estimates import (
    ANSWERS,
    estimates_in,
    evidence_key,
    keys_of_joint,
    local_estimates_in,
    snapshot_in,
    truth_of,
)
from benchmarks.outsider.record import LOSSES, name_of, query_of

SETTLE_S, AGE_S, LEAST_RATIO, CLOSE_M, CLOSE_RAD = 30.0, 1.5, 0.9995, 0.01, 0.001  # All from the manual.
CATCH_UP_S, LINK_BYTES_PER_S = 8.0, 12_500  # So are these.
RARE = 1e-8  # A run has about 100,000 estimates.
LEAST_COVERAGE = 0.85  # One run's errors are correlated, so only many runs can show 95%.
QUICK = "pose", "nearby", "relative"


class Judge:
    def __init__(self, record, batches):
        self._record, self._batches = record, batches
        self.checked, self.wrong, self.late = Counter(), defaultdict(list), defaultdict(list)
        self.figures = defaultdict(list)
        self._gates = {odds: chi2.isf(odds, record.dimension) for odds in (RARE, 0.05)}
        self._saved()
        self._answered()
        self._evidence()
        self._cut_off()
        self._lost_disks()
        self._links()
        self._truth()
        self._beside_the_batch()
        self._rests()
        self._replayed()
        if record.bridged is not None:
            self._bridge()
        self._coverage()

    def _expect(self, check, is_so, event, what="", is_time=False):
        self.checked[check] += 1
        if not is_so:
            where = f"{event['at'] - self._record.began:.1f} s"
            where += f", robot {event['robot']}, {event['path']}" if "path" in event else ""
            (self.late if is_time else self.wrong)[check].append(f"{where}: {what}")

    def _saved(self):
        record = self._record
        for call in record.events["post"]:
            robot, status = call["robot"], call["status"]
            if status == 200:
                said, owed = call["body"]["acknowledged"], record.acknowledged(robot, call)
                is_right = max(owed, call.get("seqs", [-1])[-1]) <= said <= record.sent(robot, call["at"])
                self._expect("1 an acknowledgement stands", is_right, call, f"{said}, after {owed}")
            if call.get("altered") and status in (200, 409) and record.acknowledged(robot, call) > 0:
                self._expect("1 a used seq is refused", status == 409, call)
        for call in record.answers("measurements"):
            if (robot := call["robot"]) not in record.indirect and not call.get("is_whole"):
                first = int(query_of(call)["from"])
                count = max(len(call["body"]), record.acknowledged(robot, call) + 1 - first)
                is_same = call["body"] == record.logs[robot][first : first + count]
                self._expect("1 the log's end reads back after a start", is_same, call)
        for robot in (x for x in record.robots if x not in record.indirect):
            is_same = record.read_back(robot) == record.logs[robot]
            self._expect("1 the whole log reads back", is_same, record.of("get", robot)[-1])
        for robot in record.keyframed:
            for before, call in pairwise(x for x in record.of("offer", robot) if x["status"] == 200):
                said, owed = call["body"].get("resumed", inf), before["body"]["acknowledged"]
                if said < inf and not record.faults(robot, LOSSES, before["asked"], call["at"]):
                    self._expect(
                        "1 so does one to a keyframe poster", said >= owed, call, f"{said}, after {owed}"
                    )
            given = [m for each in record.of("made", robot) for m in each["measurements"]]
            seqs = [m.get("given_seq", m["seq"]) for m in record.logs[robot] if m["kind"] != "odometry"]
            is_whole = sorted(seqs) == [m["seq"] for m in given if m["kind"] != "odometry"]
            self._expect("1 a keyframe poster stores each reading once", is_whole, call)

    def _answered(self):
        record = self._record
        for call in (
            call
            for kind in ("get", "post", "offer")
            for call in record.events[kind]
            if not call.get("altered")
        ):
            if record.is_excused(call) and call["status"] <= 200:
                continue
            check = "5 a cut-off robot answers" if record.cut_off_since(call) else "5 a running robot answers"
            name = name_of(call) if call["event"] == "get" else call["event"]
            if call["status"] == 200:
                self.figures[f"seconds for {name}"].append(call["at"] - call["asked"])
            if call["status"] == 200 and name in QUICK and "rest" not in call:
                self.figures[f"share of {name} that is reckoned"].append(
                    call["body"].get("reckoned_s", 0) > 0
                )
            what = f"{call['status']} {call['body']}"
            if is_slow := call["status"] == -1 or (call["status"] == 504 and "20 s" in what):
                what = f"silent, with the cores {record.busy(call['asked'], call['at']):.0%} busy"
            self._expect(check, self._may_say(call), call, what, is_slow)
        for call in record.answers("status"):
            self._expect("api: the engine never fails", not call["body"]["failures"], call)

    def _may_say(self, call):
        record, robot, status = self._record, call["robot"], call["status"]
        if status == 404 and name_of(call) in ANSWERS:
            return record.is_short(call) or self._is_empty(call)
        if status not in (0, 503):
            return status == 200
        start = record.faults(robot, ["restart"], until=call["at"])[-1]
        names = ["snapshot"] if record.faults(robot, ["wipe"], until=call["at"]) else ANSWERS
        answered = (x for x in record.of("get", robot) if x["status"] == 200 and name_of(x) in names)
        has_started = any(start["at"] < x["asked"] and x["at"] < call["asked"] for x in answered)
        return record.is_excused(call) or not has_started

    def _is_empty(self, call):
        if (robot := call["robot"]) not in self._record.indirect:
            return self._record.acknowledged(robot, call) < 0
        return not any(x["robot"] == robot and x["at"] < call["asked"] for x in self._record.answers(*QUICK))

    def _evidence(self):
        record, held = self._record, {}
        for call in record.answers("snapshot"):
            robot, evidence = call["robot"], call["body"]["evidence"]
            for owner, ranges in evidence["included"].items():
                is_apart = all(a[1] < b[0] for a, b in pairwise(ranges))
                self._expect("2 no measurement is named twice", is_apart, call, f"of {owner}")
                is_sent = not ranges or ranges[-1][1] <= record.sent(int(owner), call["at"])
                self._expect("1 nothing is used before it is posted", is_sent, call, f"of {owner}")
            included, owed = record.included(evidence), record.acknowledged(robot, call)
            lacking = np.flatnonzero(~included[robot][: owed + 1]).tolist()
            lacking = [seq for seq in lacking if record.logs[robot][seq]["kind"] != "closure"]
            self._expect("5 its own measurements are in use", not lacking, call, f"lacks {lacking[:5]}")
            before, earlier = held.get(robot, (None, None))
            follows = before and before["at"] < call["asked"]
            if follows and not record.faults(robot, LOSSES, before["asked"], call["at"]):
                lost = {x: np.flatnonzero(earlier[x] & ~included[x]).tolist() for x in record.robots}
                lost = {x: (len(seqs), seqs[0]) for x, seqs in lost.items() if seqs}
                self._expect("5 it answers from all it has held", not lost, call, f"count, first: {lost}")
            held[robot] = call, included
            self.figures["share of snapshots that use rotations of tags"].append("rotations" in evidence)
            self._ages(call, included, record.rejected(evidence))
        for call in record.answers(*QUICK):
            if (robot := call["robot"]) not in record.indirect and not record.is_short(call):
                body, owed = call["body"], record.newest_pose(robot, record.acknowledged(robot, call))
                pose = body.get("id", body.get("origin")) if "id" in body or "origin" in body else None
                pose = int(body["frame"].rpartition(":")[2]) if pose is None else pose
                self._expect("5 `now` is the newest pose", pose >= owed, call, f"{pose}, not {owed}")

    def _ages(self, call, included, rejected):
        record, ages = self._record, call["body"]["peer_ages_s"]
        for peer in (x for x in record.robots if x != call["robot"] and x not in record.indirect):
            seqs = np.flatnonzero(included[peer])[::-1]
            if (seq := next((x for x in seqs if (peer, x) not in rejected), None)) is None:
                continue
            earliest, latest = record.stored_between(peer, min(seq, record.sent(peer, inf)), call["at"])
            least, most, age = call["asked"] - latest, call["at"] - earliest, ages.get(str(peer), inf)
            what = f"{age:.1f} s for robot {peer}'s seq {seq}, not {least:.1f} to {most:.1f} s"
            self._expect("5 a peer's age is true", least - AGE_S <= age <= most + AGE_S, call, what)
        is_least = call["body"]["peer_age_s"] == min(ages.values(), default=None)
        self._expect("5 `peer_age_s` is the least of the ages", is_least, call)

    def _cut_off(self):
        record = self._record
        for call in record.answers(*ANSWERS):
            if not (since := record.cut_off_since(call)):
                continue
            age, least = call["body"]["peer_age_s"], call["asked"] - since
            is_old = age is None or age >= least - AGE_S
            self._expect(
                "5 a cut-off robot says how old its news is", is_old, call, f"{age}, not {least:.1f} s"
            )
            for owner, ranges in call["body"].get("evidence", {}).get("included", {}).items():
                if ranges and int(owner) != call["robot"]:
                    is_older = ranges[-1][1] <= record.sent(int(owner), since)
                    self._expect("radio: a cut-off robot hears nothing", is_older, call, f"of {owner}")

    def _lost_disks(self):
        """It may lack its own last measurements, and closures to them. After 8 s it may answer anyway."""
        record = self._record
        for call in (x for x in record.answers("snapshot") if "held" in x):
            start = record.faults(robot := call["robot"], ["restart"], until=call["asked"])[-1]
            span = start["asked"], call["at"]
            if record.faults(robot, ["isolate", "pause"], *span) or not record.had_company(robot, *span):
                continue
            included = record.included(call["body"]["evidence"])
            count = sum(int(each.sum()) for each in included.values())
            own = record.logs[robot][: record.sent(robot, start["asked"]) + 1]
            spared = sum(not included[robot][m["seq"]] for m in own)
            spared += sum(m.get("peer") == robot for log in record.logs.values() for m in log)
            what = f"{count:,} of its {call['held']:,} measurements after {call['at'] - start['at']:.1f} s"
            is_late = call["at"] - start["asked"] > CATCH_UP_S
            is_whole = count + spared >= call["held"]
            self._expect("5 a lost disk catches up before it answers", is_whole, call, what, is_late)

    def _links(self):
        """A tenth more allows for duplicates, and a second for the queue."""
        record = self._record
        for robot in record.robots:
            for before, call in pairwise(x for x in record.answers("status") if x["robot"] == robot):
                if record.faults(robot, ["restart"], before["asked"], call["at"]):
                    continue
                old, new = (
                    {x["robot"]: x["bytes_received"] for x in each["body"]["links"]["neighbours"]}
                    for each in (before, call)
                )
                for peer in old.keys() & new.keys():
                    share = (new[peer] - old[peer]) / (call["at"] - before["asked"] + 1) / LINK_BYTES_PER_S
                    self.figures["part of its rate that a link carried"].append(share)
                    self._expect(
                        "radio: no link passes 100 kbps", share < 1.1, call, f"{share:.0%} from {peer}"
                    )

    def _squared_sigmas(self, miss, covariance):
        return miss @ np.linalg.solve(covariance[: len(miss), : len(miss)], miss)

    def _covers(self, name, miss, covariance, event, key=""):
        squared = self._squared_sigmas(miss, covariance)
        self.figures[f"inside 95% for {name}"].append(squared < self._gates[0.05])
        what = f"{key} is {squared**0.5:.1f} sigma and {np.linalg.norm(miss):.2f} m off"
        self._expect(f"3 the truth is in reach of {name}", squared < self._gates[RARE], event, what)

    def _truth(self):
        record = self._record
        for call in record.answers(*ANSWERS):
            for each in estimates_in(record, call):
                miss = each.mean[: record.dimension] - truth_of(record, each)
                self._covers(name_of(call), miss, each.covariance, call, each.key)
        for call in record.answers("snapshot", "pose"):
            for each in local_estimates_in(call):
                miss = each.mean[: record.dimension] - truth_of(record, each)
                self._covers("a local frame", miss, each.covariance, call, each.key)

    def _coverage(self):
        end = self._record.events["get"][-1]
        for name, inside in self.figures.items():
            # Only a dozen robots have local frames, each for some seconds, which are too few draws.
            if name.startswith("inside") and len(inside) >= 100 and "local" not in name:
                what = f"{np.mean(inside):.1%} {name}"
                self._expect("3 ellipses hold the truth", np.mean(inside) >= LEAST_COVERAGE, end, what)

    def _beside_the_batch(self):
        for probe in self._record.probes:
            snapshot = snapshot_in(probe)
            if not (batch := snapshot and self._batches.get(evidence_key(snapshot))):
                continue
            if self._record.faults(snapshot["robot"], LOSSES, probe[0]["asked"], snapshot["at"]):
                continue
            kept = self._kept_false(snapshot["body"]["evidence"])
            self._expect("3 the batch has a solution", batch.has_converged, snapshot, f"it uses false {kept}")
            if not batch.has_converged:
                continue
            is_settled = all(x["status"] == 200 and x["body"].get("settled") for x in (probe[0], probe[-1]))
            for call in (x for x in probe if x["status"] == 200 and name_of(x) in ANSWERS):
                if name_of(call) in ("robots", "poses") and not is_settled:
                    continue  # They rest on their owners' evidence too.
                for each in estimates_in(self._record, call):
                    self._compare(call, each, batch, is_settled)
                if name_of(call) == "joint" and call["body"]["frame"] == "mine":
                    self._compare_joint(call, batch)

    def _kept_false(self, evidence):
        included = self._record.included(evidence)
        return sorted(x for x in self._record.false - self._record.rejected(evidence) if included[x[0]][x[1]])

    def _no_tighter(self, call, stated, least, key):
        ratio, name = eigvalsh(stated, least)[0] ** 0.5, name_of(call)
        if any(x["frame"] != "mine" for x in call["body"].get("landmarks", ()) if name == "snapshot"):
            key = f"{key}, beside local frames whose hinges may have two solutions"
        self.figures[f"sigma over the batch's for {name}"].append(ratio)
        self._expect(
            f"3 {name} is no tighter than the batch", ratio >= LEAST_RATIO, call, f"{key}: {ratio:.3f}"
        )

    def _compare_joint(self, call, batch):
        if batch.has_covariance(*(keys := keys_of_joint(call))):
            size = batch.dimension  # Of a tag and a pose, the two positions.
            stated, places = (
                np.array(call["body"]["covariance"]),
                np.r_[:size, batch.size : batch.size + size],
            )
            least = batch.covariance(*keys)[np.ix_(places, places)]
            self._no_tighter(call, stated[: 2 * size, : 2 * size], least, keys)

    def _compare(self, call, each, batch, is_settled):
        size, name = batch.dimension, name_of(call)
        is_known = all(key in batch.index for key in (each.key, each.origin) if key)
        if name != "robots":  # A report hangs from its tags, and may come before its path.
            self._expect("3 an answer names only what its evidence has", is_known, call, each.key)
        if not is_known:
            return
        mean, turn = batch.pose(each.key)
        least = batch.covariance(each.key) if batch.has_covariance(each.key) else None
        if each.origin:
            mean, least = batch.seen_from(each.origin, each.key)
        if least is not None:
            self._no_tighter(call, each.covariance[:size, :size], least[:size, :size], each.key)
        miss, turned = each.mean[:size] - mean, 0.0
        if len(each.mean) > size:
            turned = np.linalg.norm(rotations.log(turn.T @ rotations.pose_of(each.mean)[1]))
            if least is not None:  # Whatever the axes, each of the sorted variances is at least the batch's.
                sorted_ones = (np.diag(eigvalsh(x[size:, size:])) for x in (each.covariance, least))
                self._no_tighter(call, *sorted_ones, f"{each.key}'s rotation")
        off_m, squared = np.linalg.norm(miss), self._squared_sigmas(miss, each.covariance)
        what = f"{each.key} is {1e3 * off_m:.1f} mm, {1e3 * turned:.2f} mrad and {squared**0.5:.1f} sigma off"
        if is_settled:
            self.figures["mm from the batch when settled"].append(1e3 * off_m)
            self.figures["mrad from the batch when settled"].append(1e3 * turned)
            self._expect(
                f"4 a settled {name} is the batch's", off_m < CLOSE_M and turned < CLOSE_RAD, call, what
            )
        elif name == "snapshot":
            self.figures["mm from the batch before that"].append(1e3 * off_m)
            self._expect(
                "4 an unsettled snapshot is within a sigma", off_m < CLOSE_M or squared < 1, call, what
            )
        else:
            self._expect("3 a quick answer covers the batch's", squared < self._gates[RARE], call, what)

    def _rests(self):
        record = self._record
        for rest in record.events["rest"]:
            last = [
                x
                for x in record.events["post"] + record.events["offer"] + record.events["fault"]
                if x["at"] <= rest["at"]
            ]
            for group in rest["groups"]:
                began = max(x["at"] for x in last if x["robot"] in group)
                said = (
                    x for x in record.events["settled"] if (x["name"], x["group"]) == (rest["name"], group)
                )
                took_s = next((x["at"] for x in said), inf) - began
                self.figures[f"seconds to settle when {rest['name']}"].append(took_s)
                what = f"{took_s:.1f} s, with the cores {record.busy(began, began + took_s):.0%} busy"
                self._expect("4 a group settles in 30 s", took_s <= SETTLE_S, rest, what, is_time=True)
                for call in record.answers("snapshot", "robots"):
                    if took_s < inf and call.get("rest") == rest["name"] and call["robot"] in group:
                        (self._is_whole if name_of(call) == "snapshot" else self._lists_all)(call, group)
        snapshots = {x["probe"]: x for x in record.answers("snapshot") if "probe" in x}
        for call in record.answers("map"):
            if call["rest"] in {x["name"] for x in record.events["settled"]} and call["probe"] in snapshots:
                is_same = call["body"]["landmarks"] == snapshots[call["probe"]]["body"]["landmarks"]
                self._expect("api: a settled map is the snapshot's", is_same, call)

    def _owed(self, robot, call):
        if robot not in self._record.indirect:
            return self._record.acknowledged(robot, call)
        said = (x for x in self._record.answers("status") if x["robot"] == robot)
        return next((x["body"]["acknowledged"] for x in said if x.get("rest") == call["rest"]), -1)

    def _is_whole(self, call, group):
        record, evidence = self._record, call["body"]["evidence"]
        included, rejected = record.included(evidence), record.rejected(evidence)
        for robot in group:
            lacking = np.flatnonzero(~included[robot][: self._owed(robot, call) + 1]).tolist()
            lacking = [seq for seq in lacking if record.logs[robot][seq].get("peer", robot) in group]
            what = f"lacks {len(lacking)} of robot {robot}'s, from {lacking[:3]}"
            self._expect("4 a settled group has all its evidence", not lacking, call, what)
        if len(group) == len(record.robots):
            kept, good = record.false - rejected, rejected - record.false
            self._expect("4 false measurements are rejected", not kept, call, f"keeps {sorted(kept)[:5]}")
            self.figures["true measurements rejected"].append(len(good))
            is_few = len(good) < 1e-3 * sum(map(len, record.logs.values()))
            self._expect("4 true measurements are kept", is_few, call, f"rejects {len(good)}")
            seen = {m["landmark"] for log in record.logs.values() for m in log if "landmark" in m}
            placed = {
                x["id"] for x in call["body"]["landmarks"] if x["frame"] == "mine" and not x.get("disputed")
            }
            self._expect("4 every tag is placed in the mine", placed == seen, call, placed ^ seen)

    def _lists_all(self, call, group):
        listed = {x["robot"]: x["id"] for x in call["body"]["robots"]}
        for robot in (x for x in group if x != call["robot"]):
            owed = self._record.newest_pose(robot, self._owed(robot, call))
            what = f"robot {robot} is at {listed.get(robot)}, not {owed}"
            self._expect(
                "api: a settled robot lists its peers' newest poses",
                listed.get(robot, -1) >= owed,
                call,
                what,
            )

    def _replayed(self):
        record = self._record
        last = {(x["robot"], x.get("rest")): x for x in record.answers("snapshot")}
        if not {"whole", "replayed"} <= {x["name"] for x in record.events["settled"]}:
            return
        for robot in record.robots:
            before, after = last[robot, "whole"], last[robot, "replayed"]
            old, new = ({x.key: x for x in estimates_in(record, call)} for call in (before, after))
            is_same = evidence_key(before) == evidence_key(after) and old.keys() == new.keys()
            self._expect("2 a replay or a restart changes no evidence", is_same, after)
            for key in old.keys() & new.keys():
                off_m = np.linalg.norm(np.subtract(old[key].mean, new[key].mean)[: record.dimension])
                ratio = np.abs(np.diag(new[key].covariance) / np.diag(old[key].covariance) - 1).max()
                what = f"{key} has moved by {1e3 * off_m:.2f} mm, and its variance by {ratio:.2%}"
                self._expect("2 nor a belief", off_m < 1e-4 and ratio < 1e-3, after, what)

    def _bridge(self):
        record, size = self._record, self._record.dimension
        log, end = record.logs[record.bridged], record.of("get", record.bridged)[-1]
        seen = Counter((m["pose"], m["landmark"], *m["value"]) for m in log if m["kind"] == "sighting")
        published = sum(len(x["tags"]) for x in record.events["vehicle"])
        self.figures["share of the detections that the bridge posted"].append(seen.total() / published)
        self._expect("ros: no detection counts twice", len(seen) == seen.total() <= published, end)
        for m in (m for m in log if m["kind"] == "odometry"):
            ends = (record.vehicle_at(record.bridged_times[m[x]])["odom"] for x in ("from", "to"))
            step = rotations.between(*map(rotations.pose_of, ends))
            off_m = np.linalg.norm(step[0] - m["value"][:size])
            self._expect("ros: a step is the odometry's", off_m < 1e-3, end, f"seq {m['seq']}: {off_m:.3f} m")
        for each in {x["stamp"]: x for x in record.events["ros pose"]}.values():
            miss = np.subtract(each["value"][:size], record.vehicle_at(each["stamp"])["true"][:size])
            self._covers("the bridge's pose", miss, np.reshape(each["covariance"], (6, 6)), each)
        for each in record.events["ros correction"]:
            vehicle, (place, turn) = record.vehicle_at(each["sent"]), rotations.pose_of(each["value"])
            corrected = place[:size] + turn[:size, :size] @ vehicle["odom"][:size]
            self.figures["m off by the bridge's transform"].append(
                np.linalg.norm(corrected - vehicle["true"][:size])
            )
            poses = record.events["ros pose"]
            first, last = (bisect(poses, each["sent"] + by_s, key=lambda x: x["at"]) for by_s in (-1, 3))
            off_m = min(
                np.linalg.norm(
                    place[:size]
                    + turn[:size, :size] @ record.vehicle_at(x["stamp"])["odom"][:size]
                    - x["value"][:size]
                )
                for x in poses[max(first - 1, 0) : last + 1]
            )
            self._expect("ros: the transform fits a recent pose", off_m < 1e-3, each, f"{off_m:.3f} m")
        for each in (x for x in record.events["bridge"] if x["do"] == "kill"):
            self._expect("ros: the bridge keeps running", each["exited"] is None, each, each["exited"])
        self._expect(
            "ros: the bridge publishes", record.events["ros pose"] and record.events["ros correction"], end
        )
