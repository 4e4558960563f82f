"""Protection levels reach a client, and the API's description."""

import json
import math

import driftmap
from driftmap.robot.api.openapi import openapi_json


def test_a_client_is_told_that_a_lone_prior_could_move_a_wall_in_the_mine_but_not_nearer_to_the_robot():
    prior = {"kind": "pose_prior", "pose": 0, "value": [0, 0, 0], "sigma": [0.02, 0.02, 0.002]}
    sighting = {"kind": "sighting", "pose": 0, "landmark": 7, "value": [5, 0], "sigma": [0.05, 0.01]}
    with driftmap.Fleet(robots=1) as fleet:
        (robot := fleet.robot(0)).post([{"seq": 0, "t": 0, **prior}, {"seq": 1, "t": 0, **sighting}])
        assert robot.joint([7], ["now"]).protection_m.tolist() == [math.inf] * 2
        assert json.loads(robot.get("/v1/joint?landmarks=7"))["protection_m"] == [None]
        assert robot.relative("pose:now", "landmark:7").protection_m == 0
        assert robot.nearby().protection_m.tolist() == [0]


def test_the_description_has_the_field_in_all_three_answers():
    schemas = json.loads(openapi_json())["components"]["schemas"]
    for name in "RelativeJson", "JointJson", "NearbyEstimateJson":
        assert '{"type": "null"}' in json.dumps(schemas[name]["properties"]["protection_m"])
