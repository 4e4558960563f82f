"""A robot that is running must answer, from all that it holds."""

from dataclasses import replace

from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.loopy import LoopyEngine
from driftmap.model.beliefs import UnanswerableError
from tests.fleet.support import driftmap, read_json, verdicts, write_recording

STEPS = 40


class Late(LoopyEngine):
    """Knows whether its robot has had all its measurements."""

    is_fed = False

    def measure(self, batch, taken_s):
        self.is_fed = self.is_fed or batch[-1].seq >= 2 * STEPS
        super().measure(batch, taken_s)


class Sulky(Late):
    def landmarks(self):
        if not self.is_fed:
            raise UnanswerableError("not while driving")
        return super().landmarks()


class Forgetful(Late):
    """In a life that has begun well after the shift's start, it leaves out its own newest measurements."""

    def __init__(self, setup):
        super().__init__(setup)
        self.robot, self.is_wiped = setup.robot, None

    def measure(self, batch, taken_s):
        self.is_wiped = batch[-1].t > 1.0 if self.is_wiped is None else self.is_wiped
        super().measure(batch, taken_s)

    def evidence(self):
        evidence = super().evidence()
        if self.is_fed or not self.is_wiped:
            return evidence
        return replace(
            evidence, included=evidence.included | {self.robot: evidence.included[self.robot][:1] * 0}
        )


def report_of(tmp_path, engine, faults=()):
    recording = write_recording(tmp_path / "recording", [1, 2], seconds=8.0, faults=faults, steps=STEPS)
    options = "--engine", f"tests.fleet.test_refusals:{engine}", "--settle", 2
    assert driftmap("run", recording, "--out", tmp_path / "out", *options)[0] == 1
    return read_json(tmp_path / "out" / "report.json")


def test_a_refusal_in_mid_shift_fails_the_run(tmp_path):
    assert any("gave status 404" in failure for failure in report_of(tmp_path, "Sulky")["failures"])


def test_a_wiped_robot_still_owes_its_own_newest_measurements(tmp_path):
    report = report_of(tmp_path, "Forgetful", [(1.5, 1, "kill"), (1.5, 1, "wipe"), (1.6, 1, "restart")])
    assert verdicts(tmp_path / "out")[5] is False
    assert "leaves out its own measurement" in report["promises"][4]["detail"]


class Blinkered(ClusteredEngine):
    def landmarks_from(self, origin, within_m):
        tags = super().landmarks_from(origin, within_m)
        return tags.where(tags.ids != 3)


def test_a_tag_that_planners_are_not_told_of_fails_the_run(tmp_path):
    recording = write_recording(tmp_path / "recording", [1], seconds=1.0)
    options = "--engine", "tests.fleet.test_refusals:Blinkered", "--settle", 4
    code, output = driftmap("run", recording, "--out", tmp_path / "out", *options)
    assert (
        code == 1
        and "leaves out landmark 3" in read_json(tmp_path / "out" / "report.json")["promises"][2]["detail"]
    ), output
