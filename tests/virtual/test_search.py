"""The fault search: a quick set of schedules, and planted bugs that it has to catch."""

from dataclasses import replace

import pytest
from typer.testing import CliRunner

from driftmap.cli import app
from driftmap.engines.clustered import ClusteredEngine
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.model.messages import Change
from driftmap.robot import boot
from driftmap.virtual.schedule import KINDS, Episode, schedule_for
from driftmap.virtual.search import describe, search, shrunk
from driftmap.virtual.traps import TrapDisk
from driftmap.virtual.trial import Trial

QUICK = range(20)  # Every kind of mine, twice.


def test_no_quick_schedule_breaks_a_promise():
    outcomes = list(search(QUICK, workers=2, shrink=False))
    assert [describe(outcome) for outcome in outcomes if outcome.violation] == []
    assert min(outcome.examined for outcome in outcomes) > 0


def test_every_kind_of_fault_is_drawn_and_is_over_in_time():
    episodes = [episode for seed in range(50) for episode in schedule_for(seed, [0, 1, 2], 30.0)]
    assert {episode.kind for episode in episodes} == set(KINDS)
    assert all(0 <= episode.start_s <= episode.end_s <= 30.0 for episode in episodes)


def sum_a_resent_message(patch):
    """A peer's new version of a message goes in beside the old one."""
    absorb = ClusteredEngine.absorb

    def summing(engine, change):
        own = [record for record in change.removed if record.owner == engine._setup.robot]
        pieces = [record for record in change.removed if record.topic < 2 and record not in own]
        spans = {(record.owner, record.first, record.last) for record in change.added}
        kept = [record for record in pieces if (record.owner, record.first, record.last) not in spans]
        absorb(engine, Change([record for record in change.removed if record not in kept], change.added))

    patch.setattr(ClusteredEngine, "absorb", summing)


def acknowledge_before_the_sync(patch):
    """Each batch is synced only when the next one comes."""
    sync, append = TrapDisk.sync, TrapDisk.append
    patch.setattr(TrapDisk, "sync", lambda disk: None)
    patch.setattr(TrapDisk, "append", lambda disk, entry: (sync(disk), append(disk, entry)))


def count_a_shared_survey_twice(patch):
    """A survey is named after the robot that was given it, not by its content alone."""
    decode = Ledger.decode

    def by_holder(ledger, record):
        content = decode(ledger, record)
        if content.claim and content.claim.name[0] < 0:
            return replace(content, claim=replace(content.claim, name=(*content.claim.name, record.owner)))
        return content

    patch.setattr(Ledger, "decode", by_holder)


def reuse_versions_after_a_wipe(patch):
    """Every life numbers its messages as the same stream, so an empty disk starts that stream again."""
    exchange = boot.Exchange
    patch.setattr(boot, "Exchange", lambda robot, life, *rest: exchange(robot, 1, *rest))


@pytest.mark.parametrize(
    ("plant", "fault", "checks"),
    [
        (sum_a_resent_message, "", {"error_bars", "repeats"}),
        (acknowledge_before_the_sync, "", {"saved"}),
        (count_a_shared_survey_twice, "", {"error_bars"}),
        (reuse_versions_after_a_wipe, "wipe", {"converges", "repeats", "settles"}),
    ],
)
def test_a_planted_bug_is_caught(plant, fault, checks):
    seeds = [s for s in range(60) if any(fault in e.kind for e in schedule_for(s, [0, 1, 2], 30.0))]
    with pytest.MonkeyPatch.context() as patch:
        plant(patch)
        caught = next(outcome for outcome in search(seeds, workers=1, shrink=False) if outcome.violation)
    assert caught.violation.check in checks, describe(caught)
    assert Trial(caught.seed, "clustered").run().violation is None


def test_a_failure_shrinks_to_the_one_fault_that_causes_it(monkeypatch):
    acknowledge_before_the_sync(monkeypatch)
    kinds = ["flap", "power_loss", "pause"]
    episodes = [Episode(kind, (0, 1), 1.0 + 2 * n, 2.0 + 2 * n, 0) for n, kind in enumerate(kinds)]
    outcome = shrunk(Trial(0, "clustered", episodes).run(), "clustered")
    assert (outcome.violation.check, outcome.episodes) == ("saved", [episodes[1]])


def test_the_command_fails_on_textbook_propagation_and_names_the_seed():
    result = CliRunner().invoke(app, ["search", "--engine", "loopy", "--seed", "2", "--no-shrink"])
    assert result.exit_code == 1
    assert "of the batch's sigma" in result.output
    assert "driftmap search --engine loopy --seed 2" in result.stdout
