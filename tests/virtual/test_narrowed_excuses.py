"""Bugs that the search once let pass while a drive was mixed up, in a newest pose, or if they healed."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.model.measurements import Sighting
from driftmap.virtual import trial
from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.search import describe
from driftmap.virtual.trial import Case, Trial
from driftmap.virtual.twists import NewDrive, Twists
from tests.virtual.test_closed_excuses import REPLAY, SHORT, changing
from tests.virtual.test_planted import fault
from tests.virtual.test_search import require_no_violation

PLAIN = Case(SHORT, [REPLAY])
# Robot 0 is alone with a new drive from 6 to 19 s. Robots 0 and 1 are both asked meanwhile.
MIXED = Case(
    replace(SHORT, robots=4, twists=Twists(new_drive=NewDrive("empty", 0.0, 6.0, 6.0, 19.0))),
    [fault("isolate", 0, 5.9, 19), *(replace(fault("replay", 0, 10, 11), robots=(x,)) for x in (0, 1))],
)


def in_mid_shift(patch, name, change, robot):
    """Changes what a method of the fleet gives about one robot, from 7 to 19 s."""

    def changed(result, fleet, asked):
        return change(result) if asked == robot and 7 < fleet.now_s < 19 else result

    changing(patch, VirtualFleet, name, changed)


def count_twice(patch):
    def doubled(snapshot):
        included = {owner: np.vstack([x, x[:1]]) for owner, x in snapshot.evidence.included.items()}
        return replace(snapshot, evidence=replace(snapshot.evidence, included=included))

    in_mid_shift(patch, "snapshot", doubled, 1)


def give_a_false_age(patch):
    in_mid_shift(patch, "snapshot", lambda snapshot: replace(snapshot, peer_age_s=100.0), 1)


def move_the_swapped_robots_map(patch):
    def moved(snapshot):
        return replace(snapshot, landmarks=replace(snapshot.landmarks, means=snapshot.landmarks.means + 0.02))

    in_mid_shift(patch, "snapshot", moved, 0)


def lose_some_of_the_new_drive(patch):
    def short(outcome, fleet, robot, *_):
        return replace(outcome, missing=1) if robot == 0 and fleet.now_s < 19 else outcome

    changing(patch, trial, "read_back_of", short)


def say_settled_while_behind(patch):
    in_mid_shift(patch, "status", lambda status: structs.replace(status, settled=True), 1)


def spoil_an_unsettled_pose(patch, **changes):
    def spoilt(pose, fleet, _):
        fields = {name: change(getattr(pose, name)) for name, change in changes.items()}
        return structs.replace(pose, **fields) if fleet.now_s < 12 else pose

    changing(patch, VirtualFleet, "pose", spoilt)


def misname_a_poses_frame(patch):
    spoil_an_unsettled_pose(patch, frame=lambda _: "robot:7:0")


def turn_a_pose(patch):
    spoil_an_unsettled_pose(patch, mean=lambda mean: [*mean[:2], mean[2] + 1.0])


def forget_a_peer_for_a_while(patch):
    def forgetful(evidence, engine):
        has_peers = len(evidence.included) > 1
        asked[engine] = asked.get(engine, 0) + has_peers
        return replace(evidence, included={}) if asked[engine] == 2 else evidence

    def look(self, honest=Trial._look):
        with pytest.MonkeyPatch.context() as during:
            changing(during, ClusteredEngine, "evidence", forgetful)
            changing(during, VirtualFleet, "status", lambda x, *_: structs.replace(x, settled=False))
            honest(self)

    asked = {}
    patch.setattr(Trial, "_look", look)


@pytest.mark.parametrize(
    ("plant", "case", "check", "words"),
    [
        (count_twice, MIXED, "mixed", "twice"),
        (give_a_false_age, MIXED, "mixed", "peer_age_s"),
        (move_the_swapped_robots_map, MIXED, "mixed", "robot 0 is right by neither log"),
        (lose_some_of_the_new_drive, MIXED, "saved", "robot 0 lost 1"),
        (say_settled_while_behind, MIXED, "mixed", "false_settled"),
        (misname_a_poses_frame, PLAIN, "newest", "robot:7:0"),
        (turn_a_pose, PLAIN, "newest", "far outside"),
        (forget_a_peer_for_a_while, PLAIN, "shrinks", "no longer has"),
    ],
)
def test_a_planted_bug_is_caught(plant, case, check, words, monkeypatch):
    plant(monkeypatch)
    found = (outcome := Trial(case, "clustered").run()).violation
    assert found and found.check == check and words in found.detail, describe(outcome)


def test_the_mixed_up_drive_passes_without_them():
    require_no_violation(MIXED)


def test_a_wrong_newest_pose_hides_no_later_violation(monkeypatch):
    turn_a_pose(monkeypatch)
    (spoilt := Trial(PLAIN, "clustered")).fleet.at(15.0, lambda: 1 / 0)
    outcome = spoilt.run()
    assert [each.check for each in (outcome.violation, *outcome.others)] == ["exception", "newest"]


def test_late_sightings_are_the_same_measurements_and_the_same_are_false():
    world = replace(SHORT, settings=SHORT.settings | {"outliers.misread_tags": 0.05})
    prompt, late = world.source(), replace(world, twists=Twists(late_s=(3.0, 0.0, 0.0))).source()

    def timeless(source, names):
        return {repr(structs.replace(next(source.measurements(*name)), seq=0, t=0)) for name in names}

    assert timeless(prompt, prompt.truth().false) == timeless(late, late.truth().false) != set()
    assert [m.seq for m in late.measurements(0)] == [m.seq for m in prompt.measurements(0)]
    assert min(m.t for m in late.measurements(0) if isinstance(m, Sighting)) >= 3.0
