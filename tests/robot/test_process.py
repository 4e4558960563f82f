import http.client
import json
import re
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.parse import urlsplit

import numpy as np
import psutil
import pytest

from driftmap.client import RobotClient, RobotError
from driftmap.exchange import SqliteArchive
from driftmap.model.errors import ENGINE_FAILED
from driftmap.model.messages import Record
from driftmap.model.spans import Held
from driftmap.radio import envelope
from driftmap.robot.admission import MAX_BODY_BYTES
from tests.robot.toy import OWN_VARIANCE, POISON, body, drive, odometry, prior, survey


def call(robot, target, data=None, **headers):
    """One plain request, with no retries: the status, the body and the headers."""
    with closing(http.client.HTTPConnection(urlsplit(robot.url).netloc, timeout=60)) as connection:
        connection.request("GET" if data is None else "POST", target, data, headers)
        response = connection.getresponse()
        return response.status, response.read(), response.headers


def test_a_killed_robot_answers_503_and_then_has_all_that_it_acknowledged(robot):
    measurements = [prior(rig={"name": "Ærø", "serial": 2**70}), *drive(30_000)[1:]]
    assert call(robot, "/v1/measurements", json.dumps(measurements))[1] == b'{"acknowledged":29999}'
    robot.kill()
    robot.hold.touch()
    robot.start()
    while True:
        try:
            status, _, headers = call(robot, "/v1/map")
            break
        except ConnectionRefusedError:
            time.sleep(0.05)
    assert (status, headers["Retry-After"]) == (503, "1")
    robot.hold.unlink()
    assert robot.client.snapshot().evidence.included[0].tolist() == [[0, 29_999]]
    assert json.loads(call(robot, "/v1/measurements?limit=1000000")[1]) == measurements
    assert json.loads(call(robot, "/v1/measurements?from=499")[1]) == measurements[499:1499]
    assert json.loads(call(robot, "/v1/measurements?from=30000")[1]) == []


def test_the_client_carries_a_stream_through_a_kill(robot):
    def stream():
        for measurement in drive(5000):
            if measurement["seq"] == 3000:
                robot.kill()
                robot.start()
            yield measurement | {"value": np.array(measurement["value"])}

    assert robot.client.post(stream()) == 4999
    assert [measurement.seq for measurement in robot.client.measurements()] == list(range(5000))
    robot.process.terminate()
    assert (robot.process.wait(), robot.errors.read_text()) == (0, "")
    with pytest.raises(RobotError, match="no answer"):
        RobotClient(robot.url, patience_s=0).status()


def test_every_answer_holds_what_was_acknowledged_before_it_even_in_a_flood(robot):
    def flood(kind):
        with RobotClient(robot.url) as client:
            for i in range(100):
                acknowledged = client.status().acknowledged
                poses = client.poses(0, 10**6 + kind * i)
                assert len(poses.ids) > acknowledged

    with ThreadPoolExecutor(6) as pool:
        floods = [pool.submit(flood, kind % 2) for kind in range(6)]
        for measurement in drive(200):
            robot.client.post([measurement])
            assert robot.client.poses(0, 10**6).ids[-1] == measurement["seq"]
    assert not [flood.exception() for flood in floods if flood.exception()]


def test_a_long_solve_holds_up_no_acknowledgement_and_equal_queries_share_one_answer(robot):
    robot.hold.touch()
    robot.client.post([survey(0, 7)])
    time.sleep(0.5)
    with ThreadPoolExecutor(10) as pool:
        maps = [pool.submit(call, robot, "/v1/map") for _ in range(10)]
        assert robot.client.post([survey(1, 8)]) == 1
        assert robot.client.status().state == "catching_up"
        time.sleep(0.5)
        robot.hold.unlink()
    assert all(answer.result()[0] == 200 for answer in maps)
    version = robot.status_when(lambda status: status.settled).belief_version
    assert robot.client.map().ids.tolist() == [7, 8]
    assert robot.client.status().belief_version == version
    robot.client.post([survey(2, 9)])
    assert robot.status_when(lambda status: status.settled).engine["solves"] <= 3


def test_a_robot_whose_engine_fails_says_so_loudly_and_goes_on_saving(robot):
    robot.client.post([survey(0, POISON)])
    status = robot.status_when(lambda status: status.state == "stalled")
    assert status.failures >= 1 and ENGINE_FAILED in status.reason
    assert "the toy engine was poisoned" in robot.errors.read_text()
    assert robot.client.post([survey(1, 7)]) == 1
    robot.kill()
    robot.start()
    assert robot.client.post([survey(2, 8)]) == 2
    with pytest.raises(RobotError, match=ENGINE_FAILED) as refused:
        robot.client.map()
    assert refused.value.status == 500


def test_an_engine_that_has_failed_is_started_again_and_its_traceback_is_logged_once(robot):
    robot.client.post([survey(0, POISON)])
    robot.status_when(lambda status: status.failures >= 2)
    assert robot.client.post([survey(1, 7)]) == 1
    assert robot.errors.read_text().count("Traceback") == 1


@pytest.mark.skipif(sys.platform != "linux", reason="limits the file size of a running process")
def test_a_full_disk_gives_507_and_recovers(robot):
    process, path = psutil.Process(robot.process.pid), drive(400)
    unlimited = process.rlimit(psutil.RLIMIT_FSIZE)
    process.rlimit(psutil.RLIMIT_FSIZE, (100_000, unlimited[1]))
    with pytest.raises(RobotError) as caught:
        for measurement in path:
            robot.client.post([measurement])
    assert caught.value.status == 507
    assert (
        len(list(robot.client.measurements()))
        == len(robot.client.poses().ids)
        == caught.value.acknowledged + 1
    )
    process.rlimit(psutil.RLIMIT_FSIZE, unlimited)
    assert robot.client.post(path) == 399
    robot.kill()
    robot.start()
    assert robot.client.status().acknowledged == 399


def test_bad_calls_get_a_4xx_that_names_the_cause(robot):
    robot.client.post([prior()])
    for target, data, expected, cause in [
        ("/v1/measurements", b"[{", 422, "truncated"),
        ("/v1/measurements", body(odometry(2, 0, 1)), 409, '"acknowledged":0'),
        ("/v1/measurements", b" " * (MAX_BODY_BYTES + 1), 413, "64 MiB"),
        ("/v1/measurements?from=-1", None, 422, "from"),
        ("/v1/map?bbox=1,2,3", None, 422, "bbox"),
        ("/v1/map?bbox=0,0,nan,1", None, 422, "bbox"),
        ("/v1/map?box=0,0,1,1", None, 422, "box"),
        ("/v1/map", b"", 405, "GET"),
        ("/v1/poses?step=0", None, 422, "step"),
        ("/v1/poses?step=1&step=2", None, 422, "twice"),
        ("/v1/poses?robot=5", None, 504, "robot 5 is out of reach"),
        ("/v1/joint", None, 422, "from 1 to 200"),
        ("/v1/joint?landmarks=1,x", None, 422, "landmarks"),
        ("/v1/joint?landmarks=41", None, 404, "41"),
        ("/v1/nearby?within=nan", None, 422, "within"),
        ("/v1/relative?from=pose:0", None, 422, "to"),
        ("/v1/relative?from=pose:0&to=pose:now", None, 422, "same"),
        ("/v2/map", None, 404, "openapi"),
    ]:
        status, text, _ = call(robot, target, data)
        assert (status, cause in text.decode()) == (expected, True), (target, text)
    assert call(robot, "/v1/measurements", b"not gzip", **{"Content-Encoding": "gzip"})[0] == 400
    assert robot.client.status().acknowledged == 0


def test_a_web_page_cannot_post_but_a_plain_client_can(robot):
    for headers in {"Origin": "http://page.example"}, {"Origin": "null"}, {"Host": "page.example:80"}:
        assert call(robot, "/v1/measurements", body(prior()), **headers)[0] == 403
    assert robot.client.status().acknowledged == -1
    form = {"Content-Type": "application/x-www-form-urlencoded", "Host": "localhost:9000"}
    assert call(robot, "/v1/measurements", body(prior()), **form)[0] == 200


def test_a_planner_learns_that_two_uncertain_walls_are_certain_of_each_other(robot):
    robot.client.post([*drive(11), survey(11, 1, 12.0, 2.0), survey(12, 2, 12.0, -2.0), survey(13, 3, 900.0)])
    assert robot.client.map(bbox=(0, 0, 50, 50)).ids.tolist() == [1]
    assert robot.client.map().covariances[0, 0, 0] > 1
    gap = robot.client.relative("landmark:2", "landmark:1")
    assert (gap.frame, gap.mean.tolist()) == ("mine", [0, 4])
    assert np.allclose(gap.covariance, 2 * OWN_VARIANCE * np.eye(2))
    ahead = robot.client.relative("pose:now", "landmark:1")
    assert (ahead.frame, ahead.mean.tolist()) == ("robot:0:10", [2, 2])
    behind = robot.client.relative("landmark:1", "pose:3")
    assert behind.mean.tolist() == [-9, -2]
    assert np.allclose(behind.covariance, gap.covariance)
    assert robot.client.relative("pose:2", "pose:now").mean.tolist() == [8, 0]
    assert robot.client.nearby(20).means.tolist() == [[2, 2], [2, -2]]
    joint = robot.client.joint([2, 1], ["now"])
    assert (joint.landmark_means[:, 1].tolist(), joint.covariance.shape) == ([-2, 2], (7, 7))


def test_every_described_call_exists_and_answers_in_the_described_shape(robot):
    robot.client.post([prior(), survey(1, 7)])
    description = json.loads(robot.client.get("/v1/openapi.json"))
    schemas = description["components"]["schemas"]
    assert set(re.findall(r"#/components/schemas/(\w+)", json.dumps(description))) <= set(schemas)
    needed = {"/v1/joint": {"landmarks": 7}, "/v1/relative": {"from": "pose:0", "to": "landmark:7"}}
    assert {"/v1/measurements", "/v1/map", "/v1/poses", "/v1/snapshot", "/v1/status"} < set(
        description["paths"]
    )
    assert list(description["paths"].pop("/v1/clearance")) == ["post"]  # `test_a_drawn_mine.py` calls it.
    for path, operations in description["paths"].items():
        defaults = {item["name"]: item["schema"].get("default") for item in operations["get"]["parameters"]}
        answer = robot.client.get(path, defaults | needed.get(path, {}))
        schema = (
            operations["get"]["responses"]["200"]["content"].get("application/json", {}).get("schema", {})
        )
        if "$ref" in schema:
            described = schemas[schema["$ref"].rpartition("/")[2]]
            assert set(described["required"]) <= set(json.loads(answer)) <= set(described["properties"])


def test_metrics_are_in_the_prometheus_format(robot):
    robot.client.post(drive(5))
    samples = [
        line for line in robot.client.get("/metrics").decode().splitlines() if not line.startswith("#")
    ]
    assert all(re.fullmatch(r'[a-z_]+(\{(\w+="[^"]*",?)+\})? [-+.e\d]+', line) for line in samples)
    assert "driftmap_measurements_total 5.0" in samples
    assert 'driftmap_http_responses_total{path="/v1/measurements",code="200"} 1.0' in samples


def test_robots_run_alone_share_their_evidence_and_fetch_each_others_poses(pair):
    asker, owner = pair
    rng = np.random.default_rng(0)
    owner.client.post(
        [prior(), *(odometry(i, i - 1, i, value=[rng.random(), 0, 0]) for i in range(1, 12_000))]
    )
    asker.status_when(lambda status: 1 in status.peer_ages_s)
    assert b'driftmap_link_up{neighbour="1"}' in asker.client.get("/metrics")
    assert asker.client.map().peer_ages_s[1] > 0
    own, fetched = owner.client.poses(10, step=5), asker.client.poses(10, step=5, robot=1)
    assert (fetched.robot, fetched.ids.tolist()) == (1, own.ids.tolist())
    assert np.abs(fetched.means - own.means).max() < 1e-7
    assert not len(asker.client.poses(50_000, robot=1).ids)
    with pytest.raises(RobotError, match="raise step"):
        asker.client.poses(robot=1)


def test_a_robot_speaks_to_its_relay_in_envelopes(launch):
    with socket.socket(type=socket.SOCK_DGRAM) as relay:
        relay.bind(("127.0.0.1", 0))
        relay.settimeout(60)
        robots = [launch(i, relay=relay.getsockname()) for i in (4, 9)]
        robots[0].client.post(drive(3))
        addresses = {}
        while 4 not in robots[1].client.snapshot().evidence.included:
            packet, address = relay.recvfrom(65_535)
            sender = envelope.unpack(packet)[0][0]
            addresses[sender] = address
            for other in addresses.keys() - {sender}:
                relay.sendto(b"noise", addresses[other])
                relay.sendto(packet, addresses[other])
    assert set(addresses) == {4, 9}


def test_a_robot_whose_archive_is_damaged_while_it_runs_starts_again_without_it(
    free_address, launch, tmp_path
):
    records = [Record(5, 0, i, i, 0, bytes(1000)) for i in range(6000)]
    (tmp_path / "robot0").mkdir()
    with closing(SqliteArchive(path := tmp_path / "robot0" / "archive.sqlite")) as archive:
        for i, record in enumerate(records):
            archive.put(Held(record, 1, 63 * (i + 1)))
        archive.advance((5, 1), 63 * len(records))
    addresses = [free_address(), free_address()]
    robot = launch(0, udp_port=addresses[0][1], peers={1: [addresses[1]]})
    robot.client.post(drive(10))
    life = robot.client.status().belief_version.split(":")[0]
    with path.open("r+b") as file:
        file.seek(4096)
        file.write(b"\xa5" * (path.stat().st_size - 4096))
    launch(1, udp_port=addresses[1][1], peers={0: [addresses[0]]})  # It asks for the records.
    status = robot.status_when(lambda status: status.peers and not status.belief_version.startswith(life))
    assert (status.acknowledged, robot.process.poll()) == (9, None)
    (said,), (damage,) = robot.errors.read_text().splitlines(), status.links["archive_damage"]
    assert "archive.sqlite was damaged" in said and damage in said
