"""Faults to plant in a sound record, each with the check that must then fail."""

import numpy as np


def _last(events, event, path="", **fields):
    def fits(x):
        is_good = x["event"] == event and x.get("status", 200) == 200 and x.get("path", "").startswith(path)
        return is_good and all(
            want(x.get(key)) if callable(want) else x.get(key) == want for key, want in fields.items()
        )

    return next(filter(fits, reversed(events)))


def _at_rest(events, path, rest="whole", robot=1):
    return _last(events, "get", path, rest=rest, robot=robot)["body"]


def _scale(item, by):
    item["covariance"] = (by * np.array(item["covariance"])).tolist()


def _move(item, by_m, field="mean"):
    item[field][0] += by_m


def _add(item, field, more):
    item[field] += more


def _tighten_all(events, path):
    for event in events:
        if event.get("path", "").partition("?")[0] == path and event["status"] == 200:
            for item in event["body"].get("landmarks", [event["body"]]):
                _scale(item, 0.1)


def _evidence(events, rest="whole"):
    return _at_rest(events, "snapshot", rest)["evidence"]


def _pose(events):
    return _last(events, "get", "pose", rest="whole", robot=1, body=lambda x: "reckoned_s" in x)["body"]


def _when_cut_off(events, path):
    heal = _last(events, "fault", do="heal")
    return _last(events, "get", path, robot=heal["robot"], at=lambda at: at < heal["asked"])


def _hear_when_cut_off(events):
    robot = str(((call := _when_cut_off(events, "snapshot"))["robot"] + 1) % events[0]["robots"])
    call["body"]["evidence"]["included"][robot] = _evidence(events)["included"][robot]


def _answer_from_an_old_disk(events):
    for call in (x for x in events if "held" in x and x["status"] == 200):
        included = call["body"]["evidence"]["included"]
        included.update({robot: [[0, ranges[-1][1] // 4]] for robot, ranges in included.items() if ranges})


def _move_in_a_local_frame(events):
    def is_local(body):
        return body["frame"] != "mine" and not body["frame"].endswith(f":{body['id']}")

    _move(_last(events, "get", "pose", body=lambda x: "frame" in x and is_local(x))["body"], 5.0)


def _bridged_log(events):
    robot = events[0]["bridged"]
    return _last(events, "get", "measurements", robot=robot, body=lambda x: len(x) > 50)["body"]


def _repeat_a_detection(events):
    first, second, *_ = (m for m in _bridged_log(events) if m["kind"] == "sighting")
    second.update(first | {"seq": second["seq"]})


def _unsettled_snapshot(events):
    return _last(events, "get", "snapshot", rest=None, probe=bool)["body"]


PLANTS = {
    "1 an acknowledgement stands": lambda x: _add(_last(x, "post", seqs=None)["body"], "acknowledged", -1),
    "1 a used seq is refused": lambda x: _last(x, "post", seqs=bool).update(altered=True),
    "1 the log's end reads back after a start": lambda x: _last(x, "get", "measurements", is_whole=None)[
        "body"
    ].pop(),
    "1 the whole log reads back": lambda x: _add(
        _last(x, "get", "measurements", robot=1, body=bool)["body"][0], "t", 1e-3
    ),
    "1 nothing is used before it is posted": lambda x: _add(_evidence(x, "split")["included"]["2"][-1], 1, 1),
    "1 so does one to a keyframe poster": lambda x: _last(x, "offer", body=lambda y: "resumed" in y)[
        "body"
    ].update(resumed=0),
    "1 a keyframe poster stores each reading once": lambda x: _add(
        _last(x, "get", "measurements", robot=3, body=bool)["body"][-1], "given_seq", -1
    ),
    "2 no measurement is named twice": lambda x: _evidence(x)["included"]["2"].insert(0, [0, 0]),
    "2 a replay or a restart changes no evidence": lambda x: _evidence(x, "replayed")["rejected"].append(
        [2, 5]
    ),
    "2 nor a belief": lambda x: _scale(_at_rest(x, "snapshot", "replayed")["landmarks"][0], 0.998),
    "3 snapshot is no tighter than the batch": lambda x: _scale(_at_rest(x, "snapshot")["landmarks"][1], 0.5),
    "3 pose is no tighter than the batch": lambda x: _scale(_pose(x), 0.5),
    "3 nearby is no tighter than the batch": lambda x: _scale(_at_rest(x, "nearby")["landmarks"][0], 0.5),
    "3 relative is no tighter than the batch": lambda x: _scale(_at_rest(x, "relative"), 0.5),
    "3 joint is no tighter than the batch": lambda x: _scale(_at_rest(x, "joint"), 0.5),
    "3 ellipses hold the truth": lambda x: _tighten_all(x, "nearby"),
    "3 the truth is in reach of pose": lambda x: _move(_pose(x), 2.0),
    "4 a settled snapshot is the batch's": lambda x: _move(_at_rest(x, "snapshot")["poses"][0], 0.015),
    "4 a settled nearby is the batch's": lambda x: _move(_at_rest(x, "nearby")["landmarks"][0], 0.015),
    "4 an unsettled snapshot is within a sigma": lambda x: _move(_unsettled_snapshot(x)["landmarks"][0], 0.3),
    "4 a group settles in 30 s": lambda x: _add(_last(x, "settled"), "at", 30),
    "4 a settled group has all its evidence": lambda x: _add(_evidence(x)["included"]["2"][-1], 1, -1),
    "4 false measurements are rejected": lambda x: _evidence(x)["rejected"].clear(),
    "4 every tag is placed in the mine": lambda x: _at_rest(x, "snapshot")["landmarks"].pop(),
    "3 the truth is in reach of a local frame": _move_in_a_local_frame,
    "5 a cut-off robot answers": lambda x: _when_cut_off(x, "status").update(status=503),
    "5 a cut-off robot says how old its news is": lambda x: _when_cut_off(x, "pose")["body"].update(
        peer_age_s=0
    ),
    "5 a lost disk catches up before it answers": _answer_from_an_old_disk,
    "radio: a cut-off robot hears nothing": _hear_when_cut_off,
    "radio: no link passes 100 kbps": lambda x: _add(
        _at_rest(x, "status")["links"]["neighbours"][0], "bytes_received", 10**6
    ),
    "api: a settled map is the snapshot's": lambda x: _move(_at_rest(x, "map")["landmarks"][0], 0.001),
    "5 a running robot answers": lambda x: _last(x, "get", "pulse").update(status=500),
    "5 its own measurements are in use": lambda x: _add(_evidence(x)["included"]["1"][0], 0, 1),
    "5 it answers from all it has held": lambda x: _evidence(x)["included"].pop("3"),
    "5 `now` is the newest pose": lambda x: _add(_pose(x), "id", -1),
    "5 a peer's age is true": lambda x: _add(_at_rest(x, "snapshot")["peer_ages_s"], "2", 10),
    "api: the engine never fails": lambda x: _add(_at_rest(x, "status"), "failures", 1),
    "api: a settled robot lists its peers' newest poses": lambda x: _add(
        _at_rest(x, "robots")["robots"][0], "id", -1
    ),
    "ros: no detection counts twice": _repeat_a_detection,
    "ros: a step is the odometry's": lambda x: _move(
        next(m for m in _bridged_log(x) if "to" in m), 0.01, "value"
    ),
    "ros: the transform fits a recent pose": lambda x: _move(_last(x, "ros correction"), 0.05, "value"),
    "3 the truth is in reach of the bridge's pose": lambda x: _move(_last(x, "ros pose"), 2.0, "value"),
}
