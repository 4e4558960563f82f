"""The positions that answers give, and the batch solutions beside which they are set."""

import json
import multiprocessing
import os
from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from benchmarks.outsider import rotations
from benchmarks.outsider.batch import TAG, Batch
from benchmarks.outsider.mine import MISREAD_BY
from benchmarks.outsider.record import name_of, query_of

ANSWERS = "snapshot", "pose", "nearby", "relative", "joint", "robots", "poses"
_NAMELESS = 10**9


class Estimate(NamedTuple):
    key: tuple[int, int]
    origin: tuple[int, int] | None  # The pose in whose frame it is. Otherwise that is the mine's.
    mean: list[float]
    covariance: np.ndarray


def local_estimates_in(call):
    """Of a snapshot or a pose. A local frame is named after its origin."""
    body = call["body"]
    for owner, items in (TAG, body.get("landmarks", ())), (call["robot"], body.get("poses", [body])):
        for item in (item for item in items if item["frame"] != "mine"):
            origin = tuple(map(int, item["frame"].split(":")[1:]))
            if (key := (owner, item["id"])) != origin:
                yield Estimate(key, origin, item["mean"], np.array(item["covariance"]))


def estimates_in(record, call):
    """Those in local frames are left out."""
    body, name, robot = call["body"], name_of(call), call["robot"]

    def listed(items, owner, origin=None):
        for item in (item for item in items if origin or item["frame"] == "mine"):
            key = item.get("robot") if owner is None else owner, item["id"]
            yield Estimate(key, origin, item["mean"], np.array(item["covariance"]))

    if name == "snapshot":
        yield from listed(body["landmarks"], TAG)
        yield from listed(body["poses"], robot)
    elif name == "pose":
        yield from listed([body], robot)
    elif name == "poses":
        yield from listed(body["poses"], int(query_of(call)["robot"]))
    elif name == "robots":
        yield from listed(body["robots"], None)
    elif name == "nearby":
        yield from listed(body["landmarks"], TAG, (robot, body["origin"]))
    elif name == "relative":
        tag, pose = int(query_of(call)["to"].partition(":")[2]), int(body["frame"].rpartition(":")[2])
        yield from listed([body | {"id": tag}], TAG, (robot, pose))


def keys_of_joint(call):
    body = call["body"]
    return [*((TAG, x) for x in body["landmark_ids"]), *((call["robot"], x) for x in body["pose_ids"])]


def truth_of(record, estimate):
    place = record.truth(estimate.key)
    return rotations.between(record.truth(estimate.origin), place)[0] if estimate.origin else place[0]


def snapshot_in(probe):
    return next((x for x in probe if name_of(x) == "snapshot" and x["status"] == 200), None)


def evidence_key(snapshot):
    return json.dumps(snapshot["body"]["evidence"], sort_keys=True)


def _covariance_of(m):
    return np.diag(np.square(m["sigma"])) if "sigma" in m else np.linalg.inv(m["information"])


def _without_rotation(m, size):
    if m.get("model") != "pose":
        return m
    place, turn = rotations.pose_of(m["value"])
    information = np.linalg.inv(turn @ _covariance_of(m)[:size, :size] @ turn.T)
    rest = {key: value for key, value in m.items() if key != "sigma"}
    return rest | {"model": "position", "value": place, "information": information}


def _rotations_in(record, evidence):
    """Each measures the rotation of its pose, and a tag's looks share the weight of its survey."""
    looks = [(robot, record.logs[robot][seq]) for robot, seq in evidence.get("rotations", ())]
    surveys = {m["landmark"]: m for m in record.logs[0] if m["kind"] == "survey"} if looks else {}
    counts = Counter(m["landmark"] for _, m in looks)
    for robot, m in looks:
        survey = surveys[m["landmark"]]
        turn = rotations.pose_of(survey["value"])[1] @ rotations.pose_of(m["value"])[1].T
        sigma = np.diag(_covariance_of(m) + counts[m["landmark"]] * _covariance_of(survey)) ** 0.5
        yield (
            robot,
            {"kind": "rotation", "pose": m["pose"], "value": turn, "sigma": sigma[record.dimension :]},
        )


def _solve(job):
    record, evidence, wanted = _record, json.loads(job[0]), job[1]
    rejected, nameless, guesses = record.rejected(evidence), record.nameless(evidence), {}
    used = list(_rotations_in(record, evidence))
    for robot, is_in in record.included(evidence).items():
        for seq in np.flatnonzero(is_in).tolist():
            m = _without_rotation(record.logs[robot][seq], record.dimension)
            if (track := nameless.get((robot, seq))) is not None:
                meant = (m["landmark"] - MISREAD_BY) % len(record.tags)
                guesses[TAG, _NAMELESS + track] = record.truth((TAG, meant))
                used.append((robot, m | {"landmark": _NAMELESS + track}))
            elif (robot, seq) not in rejected:
                used.append((robot, m))
    if all(m["kind"] == "start" for _, m in used):
        return None
    return Batch(used, lambda key: guesses.get(key) or record.truth(key), wanted)


def batches_for(record):
    """One for each probe's evidence, with the covariances of its quick answers and a part of its snapshot."""
    global _record
    _record, wanted = record, defaultdict(set)
    for probe in record.probes:
        if snapshot := snapshot_in(probe):
            keys = wanted[evidence_key(snapshot)]
            for call in (call for call in probe if call["status"] == 200 and name_of(call) in ANSWERS):
                found = list(estimates_in(record, call))
                if call is snapshot:
                    found = found[-1:] + found[call["robot"] % 15 :: 15 if "rest" in call else 30]
                    found = [x for x in found if x.key[0] == TAG] + [x for x in found if x.key[0] != TAG][:2]
                keys.update(key for x in found for key in (x.key, x.origin) if key)
    with multiprocessing.get_context("fork").Pool(min(len(os.sched_getaffinity(0)), 8)) as pool:
        return dict(zip(wanted, pool.map(_solve, wanted.items(), chunksize=1), strict=True))
