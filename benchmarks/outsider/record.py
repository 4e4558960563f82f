"""What a record says of each robot at each moment. Doubts about timing go in its favour."""

import json
from bisect import bisect
from collections import defaultdict
from functools import cached_property
from math import inf
from urllib.parse import parse_qsl

import numpy as np

from benchmarks.outsider import rotations
from benchmarks.outsider.batch import TAG

LOSSES = "wipe", "old disk"
ENDED_BY = {"kill": "restart", "restart": "restart", "pause": "resume", "isolate": "heal"}


def read_events(folder):
    with (folder / "record.jsonl").open() as lines:
        return [json.loads(line) for line in lines]


def name_of(call):
    return call["path"].partition("?")[0]


def query_of(call):
    return dict(parse_qsl(call["path"].partition("?")[2]))


class Record:
    def __init__(self, events):
        self.events, self._own = defaultdict(list), defaultdict(list)
        for event in events:
            self.events[event["event"]].append(event)
            self._own[event["event"], event.get("robot")].append(event)
        (truth,) = self.events["truth"]
        self.began, self.robots, self.bridged = truth["at"], range(truth["robots"]), truth["bridged"]
        self.tags, self.false = np.array(truth["tags"]), {*map(tuple, truth["false"])}
        self.dimension = self.tags.shape[1]
        self._poses = {int(x): rotations.pose_of(values) for x, values in truth["poses"].items()}
        self.logs = {x: [m for each in self.of("made", x) for m in each["measurements"]] for x in self.robots}
        self.keyframed, self._steady = truth.get("keyframed", []), truth.get("steady", [])
        self.indirect = {*self.keyframed, self.bridged}  # Their clients number and change what they post.
        for robot in self.keyframed:
            false = {seq for x, seq in self.false if x == robot}
            self.false -= {(robot, seq) for seq in false}
            self.logs[robot] = self.read_back(robot)
            self.false |= {
                (robot, m["seq"]) for m in self.logs[robot] if m.get("given_seq", m["seq"]) in false
            }
        if self.bridged is not None:
            self.logs[self.bridged] = log = self.read_back(self.bridged)
            times = {m.get("to", m.get("pose")): m["t"] for m in log if m["kind"] in ("start", "odometry")}
            stamps, firsts = np.array([x["stamp"] for x in self.events["vehicle"]]), [*times.values()][:20]
            # The bridge's `t` counts from one of the vehicle's first messages.
            misses = [np.abs(np.add(firsts, x)[:, None] - stamps).min(1).sum() for x in stamps[:1000]]
            self._epoch = stamps[np.argmin(misses)]
            self.bridged_times = {pose: self._epoch + t for pose, t in times.items()}
        self._receipts = {x: [c for c in self.of("post", x) if c["status"] == 200] for x in self.robots}

    def of(self, event, robot):
        return self._own[event, robot]

    def answers(self, *names):
        return [call for call in self.events["get"] if call["status"] == 200 and name_of(call) in names]

    def read_back(self, robot):
        return [m for call in self.of("get", robot) if call.get("is_whole") for m in call["body"] or ()]

    def truth(self, key):
        robot, number = key
        if robot == TAG:
            return self.tags[number], np.eye(self.dimension)
        if robot == self.bridged:
            return rotations.pose_of(self.vehicle_at(self.bridged_times[number])["true"])
        return tuple(part[number] for part in self._poses[robot])

    def vehicle_at(self, stamp):
        """The vehicle's last message by then."""
        return self.events["vehicle"][
            bisect(self.events["vehicle"], stamp + 1e-3, key=lambda x: x["stamp"]) - 1
        ]

    def busy(self, since, until):
        """The share of the time for which the check's cores were in use."""
        return np.mean([x["busy"] for x in self.events["cores"] if since <= x["at"] <= until + 2] or [np.nan])

    def faults(self, robot, kinds, since=-inf, until=inf):
        return [
            x
            for x in self.of("fault", robot)
            if x["do"] in kinds and since <= x["at"] and x["asked"] <= until
        ]

    def spans(self, robot, *kinds):
        """Pairs of such a fault and its undoing. A restart kills too."""
        for fault in self.faults(robot, kinds):
            later = self.faults(robot, [ENDED_BY[fault["do"]]], since=fault["at"])
            yield fault, later[0] if later else {"asked": inf, "at": inf}

    def is_excused(self, call):
        spans = self.spans(call["robot"], "kill", "restart", "pause")
        return any(fault["asked"] <= call["at"] and call["asked"] <= end["at"] for fault, end in spans)

    def cut_off_since(self, call):
        """Or None, unless the robot was isolated for the whole call."""
        spans = self.spans(call["robot"], "isolate")
        return next(
            (x["at"] for x, end in spans if x["at"] <= call["asked"] and call["at"] <= end["asked"]), None
        )

    def had_company(self, robot, since, until):
        """Whether a neighbour on a steady link was sound throughout, and for ten seconds before."""
        return any(
            not any(x["asked"] <= until and since - 10 <= end["at"] for x, end in self.spans(peer, *ENDED_BY))
            for pair in self._steady
            if robot in pair
            for peer in {*pair} - {robot}
        )

    def acknowledged(self, robot, call):
        """The last seq that the robot had acknowledged before the call, and whose disk it has still."""
        receipts = self._receipts[robot]
        if not (count := bisect(receipts, call["asked"], key=lambda x: x["at"])):
            return -1
        last = receipts[count - 1]
        return -1 if self.faults(robot, LOSSES, last["asked"], call["at"]) else last["body"]["acknowledged"]

    def sent(self, robot, by):
        if robot in self.indirect:
            return bisect(self._made[robot], by) - 1
        posts = self._sent[robot]
        return posts[bisect(posts, (by,)) - 1][1]

    @cached_property
    def _made(self):
        epochs = {x: self._epoch if x == self.bridged else 0 for x in self.indirect - {None}}
        return {x: np.maximum.accumulate([epochs[x] + m["t"] for m in self.logs[x]]).tolist() for x in epochs}

    @cached_property
    def _sent(self):
        found = {x: [(-inf, -1)] for x in self.robots}
        for call in (call for call in self.events["post"] if "seqs" in call):
            own = found[call["robot"]]
            own.append((call["asked"], max(own[-1][1], call["seqs"][1])))
        return found

    def is_short(self, call):
        """Whether the robot may not yet have been given again all that a lost disk had."""
        losses = self.faults(robot := call["robot"], LOSSES, until=call["at"])
        if losses and robot in self.keyframed:
            offers = (x for x in self.of("offer", robot) if x["status"] == 200)
            return not any(losses[-1]["at"] < x["asked"] and x["at"] < call["asked"] for x in offers)
        return bool(losses) and self.acknowledged(robot, call) < self.sent(robot, losses[-1]["at"])

    def stored_between(self, robot, seq, by):
        """After a lost disk, either post may count."""
        posts = self._sent[robot]
        earliest = posts[bisect(posts, seq - 1, key=lambda x: x[1])][0]
        since = max((x["at"] for x in self.faults(robot, LOSSES, until=by)), default=earliest)
        receipts = self._receipts[robot][bisect(self._receipts[robot], since, key=lambda x: x["at"]) :]
        return earliest, next((x["at"] for x in receipts if x["body"]["acknowledged"] >= seq), inf)

    def newest_pose(self, robot, seq):
        return next((m.get("to", 0) for m in self.logs[robot][seq::-1] if "to" in m), 0) if seq >= 0 else -1

    def included(self, evidence):
        """For each robot, which of its seqs the evidence names."""
        found = {x: np.zeros(len(log), dtype=bool) for x, log in self.logs.items()}
        for robot, ranges in evidence["included"].items():
            for first, last in ranges:
                found[int(robot)][first : last + 1] = True
        return found

    def nameless(self, evidence):
        """False sightings that were summed, each with the number of the landmark that it places."""
        rows = evidence.get("anonymous", [])
        tracks = evidence.get("anonymous_tracks", range(len(rows)))
        return {
            (robot, m["seq"]): track
            for (robot, first, last, tag), track in zip(rows, tracks, strict=True)
            for m in self.logs[robot][first : last + 1]
            if m["kind"] == "sighting" and m["landmark"] == tag
        }

    def rejected(self, evidence):
        return {*map(tuple, evidence["rejected"]), *self.nameless(evidence)}

    @cached_property
    def probes(self):
        found = defaultdict(list)
        for call in (call for call in self.events["get"] if "probe" in call):
            found[call["probe"]].append(call)
        return list(found.values())
