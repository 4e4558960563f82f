"""A small fleet is checked once for real. Then its record is spoiled, one lie at a time."""

import json
import re
import shutil

import pytest

from driftmap import Fleet
from driftmap.cli.display import Display
from driftmap.history.launch import judge_folder
from driftmap.history.record import read_record
from driftmap.history.schedule import KINDS, schedule_for
from tests.fleet.support import driftmap, read_json

INPUT = ("demo", "--robots", 4, "--set", "duration_s=14", "--set", "radio.range_m=1000")
# An open bug fails this check now and then: after a lost disk, a peer's evidence may shrink for a while.
# Real timing can't hold a strict mark, so `tests/open_schedules.toml` has those.
GROWTH = "evidence never shrinks"


@pytest.fixture(scope="module")
def checked(tmp_path_factory):
    folder = tmp_path_factory.mktemp("history") / "checked"
    code, output = driftmap(
        "check", *INPUT, "--fault-every", 1, "--settle", 15, "--solves", 2, "--out", folder
    )
    broken = {check["name"] for check in read_json(folder / "check.json")["checks"] if check["violated"]}
    assert (code, broken) in [(0, set()), (1, {GROWTH})], output
    assert all(each_follows_a_lost_disk(folder)), output
    return folder


def each_follows_a_lost_disk(folder):
    """For each shrinking: whether the owner of what went had been wiped or restored before."""
    faults = read_record(folder).faults
    [check] = (each for each in read_json(folder / "check.json")["checks"] if each["name"] == GROWTH)
    for violation in check["violations"]:
        at_s, owner = re.search(r"at ([\d.]+) s, no longer has .* of robot (\d+)", violation).groups()
        yield any(x.do in ("wipe", "restore") and x.asked_s < float(at_s) for x in faults[int(owner)])


class Copy:
    """A record as a list of dictionaries, to be changed and judged again."""

    def __init__(self, original, folder):
        self.folder = shutil.copytree(original, folder, ignore=shutil.ignore_patterns("fleet"))
        self.events = [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]
        self.checks = read_json(original / "check.json")["checks"]

    def find(self, event, **fields):
        return [e for e in self.events if e["event"] == event and fields.items() <= e.items()]

    def edit_body(self, look, change):
        body = read_json(self.folder / look["file"])
        change(body)
        (self.folder / look["file"]).write_text(json.dumps(body))

    def add_call(self, status, **fields):
        """At the final answers, when no fault excuses anything."""
        final = self.find("look", occasion="final")[0]
        times = {key: final[key] for key in ("robot", "asked_s", "answered_s")}
        self.events.append({"event": "call", "path": "/v1/map", "status": status, **times, **fields})

    def broken(self, solves=0):
        (self.folder / "history.jsonl").write_text("".join(json.dumps(e) + "\n" for e in self.events))
        verdict = judge_folder(self.folder, solves, Display())
        names = {check.name for check in verdict.checks if check.violated}
        assert verdict.held == (not names)
        [before] = (x["violations"] for x in self.checks if x["name"] == GROWTH)
        return names - {x.name for x in verdict.checks if x.name == GROWTH and {*x.violations} <= {*before}}


@pytest.fixture
def record(checked, tmp_path):
    return Copy(checked, tmp_path / "copy")


def test_a_healthy_fleet_passes_every_check_under_every_fault(checked):
    verdict = read_json(checked / "check.json")
    assert not any(check["violated"] for check in verdict["checks"] if check["name"] != GROWTH)
    assert all(check["cases"] for check in verdict["checks"])
    assert verdict["faults"].keys() == {deed for deeds in KINDS.values() for _, deed in deeds}


def test_a_record_can_be_judged_again_but_is_not_overwritten_unasked(checked):
    assert driftmap("check", "--judge-only", "--solves", 0, "--out", checked.parent / "none")[0] == 2
    code, output = driftmap("check", *INPUT, "--out", checked)
    assert (code, "--overwrite" in output) == (2, True)
    first_code = 0 if read_json(checked / "check.json")["held"] else 1
    assert driftmap("check", "--judge-only", "--solves", 1, "--out", checked)[0] == first_code


def test_an_acknowledgement_that_goes_back_is_excused_only_by_a_lost_disk(record):
    record.events = [event for event in record.events if event.get("do") != "wipe"]
    assert "acknowledgements" in record.broken()


def test_an_acknowledgement_of_what_was_never_sent(record):
    record.find("post", status=200)[0]["acknowledged"] = 10**6
    assert "acknowledgements" in record.broken()


@pytest.mark.parametrize("harm", ["missing", "changed"])
def test_a_measurement_that_does_not_read_back(record, harm):
    record.find("read")[-1]["outcome"][harm] = 1
    assert record.broken() == {"read-backs"}


@pytest.mark.parametrize(("intent", "status"), [("repeat", 409), ("altered", 200), ("gap", 200)])
def test_a_post_that_gets_the_wrong_status(record, intent, status):
    last = record.find("post", robot=0, status=200)[-1]
    later = {"asked_s": last["answered_s"], "first": 0, "last": 0}
    record.events.append({**last, **later, "intent": intent, "status": status})
    assert record.broken() == {"repeated and refused posts"}


def test_evidence_that_counts_a_measurement_twice(record):
    look = record.find("look", occasion="shift", robot=0)[-1]
    look["outline"]["evidence"]["included"]["0"].append([3, 3])
    assert record.broken() == {"evidence counted once"}


def test_evidence_from_the_future(record):
    look = record.find("look", occasion="shift", robot=0)[0]
    look["outline"]["evidence"]["included"]["0"] = [[0, record.find("post", robot=0)[-1]["acknowledged"]]]
    assert record.broken() - {GROWTH} == {"evidence counted once"}


def test_an_answer_without_its_own_newest_measurements(record):
    look = record.find("look", occasion="final", robot=0)[0]
    look["outline"]["evidence"]["included"]["0"][-1][1] -= 5
    assert record.broken() == {"own measurements and ages", GROWTH}


@pytest.mark.parametrize("age_s", [0.0, 1000.0, None])
def test_a_false_age(record, age_s):
    record.find("look", occasion="final")[0]["outline"]["peer_age_s"] = age_s
    assert record.broken() == {"own measurements and ages"}


def test_an_age_that_stays_young_while_the_robot_is_cut_off(record):
    record.events = [event for event in record.events if event.get("do") != "heal"]
    assert "ages when cut off" in record.broken()


@pytest.mark.parametrize(("status", "retry_after"), [(0, ""), (500, ""), (503, "1")])
def test_a_running_robot_that_does_not_answer(record, status, retry_after):
    record.add_call(status, retry_after=retry_after)
    assert record.broken() == {"answers and 503s"}


@pytest.mark.parametrize(("retry_after", "found"), [("1", set()), ("", {"answers and 503s"})])
def test_a_restarting_robot_may_refuse_if_it_says_when_to_retry(record, retry_after, found):
    restart = record.find("fault", do="restart")[0]
    record.add_call(
        503, retry_after=retry_after, **{k: restart[k] for k in ("robot", "asked_s", "answered_s")}
    )
    assert record.broken() == found


def test_silence_is_excused_in_the_shift_only_if_faults_come_from_outside(record):
    record.events = [event for event in record.events if event.get("do") not in ("kill", "restart")]
    assert "answers and 503s" in record.broken()
    record.events[0]["outside_faults"] = True
    assert "answers and 503s" not in record.broken()
    record.add_call(0)
    assert "answers and 503s" in record.broken()


def test_faults_from_outside_excuse_a_503_only_where_the_robot_has_started_again(record):
    record.events[0]["outside_faults"] = True
    quiet_s = record.find("quiet")[0]["at_s"]
    look = [e for e in record.find("look", occasion="shift") if e["answered_s"] < quiet_s][-1]
    robot, at_s = look["robot"], look["answered_s"]
    life = [e for e in record.find("call", robot=robot) if e.get("life") and e["asked_s"] < at_s][-1]["life"]
    record.add_call(200, robot=robot, asked_s=at_s + 1e-5, answered_s=at_s + 1e-5, life=life)
    record.add_call(503, robot=robot, asked_s=at_s + 2e-5, answered_s=at_s + 2e-5, retry_after="1")
    record.add_call(200, robot=robot, asked_s=at_s + 3e-5, answered_s=at_s + 3e-5, life=life)
    record.events = [
        e for e in record.events if e.get("do") != "restart" or e["answered_s"] < look["asked_s"]
    ]
    assert "answers and 503s" in record.broken()
    record.events[-1]["life"] = "another"
    assert "answers and 503s" not in record.broken()


def move(by_m):
    def change(body):
        body["landmarks"][0]["mean"][0] += by_m

    return change


def tighten(body):
    for landmark in body["landmarks"]:
        landmark["covariance"] = [[0.5 * value for value in row] for row in landmark["covariance"]]


@pytest.mark.parametrize("occasion", ["replay", "restart"])
def test_a_settled_belief_that_moves_by_a_millimetre(record, occasion):
    record.edit_body(record.find("look", occasion=occasion)[0], move(0.001))
    assert record.broken() == {"replay and restart"}


def test_neighbours_that_settle_on_different_maps(record):
    for occasion in ("settled", "replay", "restart"):
        record.edit_body(record.find("look", occasion=occasion, robot=2)[0], move(0.001))
    assert record.broken() == {"agreement in a group"}


def test_evidence_counted_twice_in_the_shift_shows_in_the_error_bars(record):
    for look in record.find("look", occasion="repaired"):
        record.edit_body(look, tighten)
    assert record.broken(solves=4) == {"error bars in the shift"}


@pytest.mark.parametrize(
    ("change", "names"),
    [(tighten, {"error bars at the end"}), (move(0.02), {"1 cm in 30 s", "saying settled"})],
)
def test_a_wrong_final_answer(record, change, names):
    record.edit_body(record.find("look", occasion="final")[0], change)
    assert record.broken() == names


def test_evidence_that_shrinks_for_a_while(record):
    look = record.find("look", occasion="restart", robot=0)[0]
    look["outline"]["evidence"]["included"]["1"][0][0] += 1
    assert record.broken() == {GROWTH}


@pytest.mark.parametrize(("call", "name"), [("pose", "newest poses"), ("joint", "planners' calls")])
def test_a_planners_answer_that_is_too_tight(record, call, name):
    [answer] = (x for x in record.find("planning", settled=True)[-1]["answers"] if x["call"] == call)
    tighten({"landmarks": [body := json.loads(answer["body"])]})
    answer["body"] = json.dumps(body)
    assert record.broken() == {name}


def test_a_planner_that_is_refused(record):
    record.find("planning", settled=True)[-1]["answers"] = []
    assert record.broken() == {"newest poses", "planners' calls"}


def test_an_engine_that_has_failed_though_its_robot_lives(record):
    record.add_call(200, failures=1)
    assert record.broken() == {"answers and 503s"}


def test_a_record_that_stops_early_does_not_pass(record):
    record.events = record.events[: len(record.events) // 2]
    assert record.broken() == {"a whole run"}


def test_a_running_fleet_is_checked_by_its_url_and_only_while_it_is_empty(tmp_path):
    short = ("demo", "--robots", 2, "--set", "duration_s=2")
    assert driftmap("check", *short, "--write-links", "--out", tmp_path / "links")[0] == 0
    with Fleet(tmp_path / "links") as fleet:
        url = read_json(fleet.folder / "fleet.json")["control_url"]
        options = ("--fault-every", 0, "--settle", 8, "--solves", 0)
        code, output = driftmap("check", *short, *options, "--fleet", url, "--out", tmp_path / "first")
        assert code == 3 and "ages when cut off           not checked" in output, output
        code, output = driftmap("check", *short, "--fleet", fleet.folder, "--out", tmp_path / "second")
        assert (code, "has measurements already" in output) == (2, True)


def test_a_schedule_follows_its_seed_and_gives_a_robot_one_episode_at_a_time():
    episodes = schedule_for(1, range(5), 300, 2, list(KINDS))
    assert episodes == schedule_for(1, range(5), 300, 2, list(KINDS))
    assert episodes != schedule_for(2, range(5), 300, 2, list(KINDS))
    assert len(episodes) > 100
    for robot in range(5):
        times_s = [t for e in episodes if e.robot == robot for t in (e.start_s, e.end_s)]
        assert times_s == sorted(times_s)
        assert times_s[-1] <= 300
