"""The clustered engine's answers to planners, beside the audit's batch solution over the same evidence."""

import numpy as np
import pytest

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import LEAST_RATIO, NEAR_M
from driftmap.audit.checks.queries import examine_queries
from driftmap.audit.observed import Query
from driftmap.audit.promises import INFLATED_RATIO
from driftmap.formats import open_source
from driftmap.robot.api.parameters import JointParameters, NearbyParameters, RelativeParameters, parse
from driftmap.virtual import VirtualFleet
from driftmap.virtual.questions import ask

ROBOT = 1
SHIFT = {"duration_s": 50, "mine.length_m": 120, "mine.tunnel_m": 40, "radio.range_m": 1000}
WORLDS = {
    "2d": {},
    "3d": {"dimension": 3},
    "local_frame": {"control.priors": 0.0, "control.survey": "none"},
    "loose_start": {"noise.prior_m": 1.0, "noise.prior_rad": 0.01, "control.survey": "none"},
    "far_origin": {"mine.origin": [512_000.0, 7_200_000.0]},
    "no_closures": {"rates.closures_per_min": 0},
}
PARAMETERS = {"nearby": NearbyParameters, "joint": JointParameters, "relative": RelativeParameters}


def questions(near, far):
    """A piece has at most 400 poses, so 130 and 131 share one (or abut), and 7, 530 and 999 do not."""
    a, b = near[:2]
    yield from (("nearby", {"origin": origin, "within": 40}) for origin in (0, 131, 400, 999))
    places = [f"landmark:{a}", f"landmark:{b}", f"landmark:{far}"]
    places += [f"pose:{pose}" for pose in (0, 130, 131, 175, 400, 530, 999)]
    for n, start in enumerate(places):
        for end in places[n + 1 :]:
            yield "relative", {"from": start, "to": end}
            yield "relative", {"from": end, "to": start, "origin": 530}
    for origin in ("", 131, 999):
        yield "joint", {"landmarks": f"{far},{a},{b}", "origin": origin}
        yield "joint", {"poses": "175,130,131", "origin": origin}
        yield "joint", {"landmarks": f"{a},{far}", "poses": "999,7,400,530", "origin": origin}


def findings_of(fleet):
    answer, newest = ask(fleet, ROBOT), fleet.status(ROBOT).newest_pose
    near = fleet.engine(ROBOT).landmarks_from(newest, 15.0).ids.tolist()
    far = next(i for i in fleet.engine(ROBOT).landmarks_from(newest, 1000.0).ids.tolist() if i not in near)
    asked, queries = list(questions(near, far)), []
    for call, given in asked:
        query = parse(PARAMETERS[call], [(name, str(value)) for name, value in given.items()]).query(newest)
        queries.append(
            Query(answer, call, fleet.query(ROBOT, query), given.get("from", ""), given.get("to", ""))
        )
    return list(zip(asked, examine_queries(Auditor(fleet.source.measurements), queries), strict=True))


def fleet_in(world, seed=0):
    fleet = VirtualFleet(open_source("demo", robots=3, seed=seed, overrides=SHIFT | WORLDS[world]), seed=seed)
    fleet.run_shift()
    return fleet


def test_two_walls_metres_uncertain_in_the_mine_are_centimetres_from_each_other():
    tunnel = {
        "mine.layout": "straight",
        "mine.length_m": 900,
        "control.survey": "portal",
        "control.priors": 0.0,
    }
    drive = {"duration_s": 50, "rates.speed_m_s": 6, "rates.poses_per_s": 10, "radio.range_m": 3000}
    fleet = VirtualFleet(open_source("demo", robots=8, overrides=tunnel | drive))
    fleet.run_shift()
    assert fleet.settle() is not None
    answer = ask(fleet, ROBOT)
    landmarks = answer.snapshot().landmarks
    last = np.argsort(np.where(np.array(landmarks.frames) == "mine", landmarks.means[:, 0], 0))[-4:-2]
    assert landmarks.covariances[last, 1, 1].min() > 1
    start, end = (f"landmark:{each}" for each in landmarks.ids[last])
    body = fleet.query(ROBOT, parse(RelativeParameters, [("from", start), ("to", end)]).query(None))
    (finding,) = examine_queries(
        Auditor(fleet.source.measurements), [Query(answer, "relative", body, start, end)]
    )
    assert LEAST_RATIO <= finding.smallest_ratio <= finding.median_ratio < 1.1


@pytest.mark.parametrize("world", WORLDS)
def test_planners_get_the_batch_solution_with_error_bars_no_smaller_than_its_own(world):
    fleet = fleet_in(world)
    for question, finding in findings_of(fleet):  # As the measurements stop, before it has settled.
        assert finding.compared and not finding.faults, question
        assert finding.smallest_ratio >= LEAST_RATIO, question
    assert fleet.settle() is not None
    for question, finding in findings_of(fleet):
        assert finding.compared and not finding.faults, question
        assert finding.worst_m < NEAR_M, question
        assert finding.smallest_ratio >= LEAST_RATIO, question
        assert not finding.ratios or finding.median_ratio < INFLATED_RATIO, question
