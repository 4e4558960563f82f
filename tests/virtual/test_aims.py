"""What the aimed searches draw."""

from driftmap.virtual.aims import AIMS
from tests.virtual.test_search import cases_in


def test_a_robot_forgets_beside_one_peer_and_then_long_goes_on_without_it():
    losses, deaths = set(), 0
    for seed in range(200):
        episodes = AIMS["minorities"](seed).episodes
        (split,) = (e for e in episodes if e.kind == "partition")
        (away,) = (e for e in episodes if e.kind == "isolate")
        (loss,) = (e for e in episodes if e.robots == split.robots and 0 < split.end_s - e.end_s < 0.02)
        assert split.side == (loss.robot, away.robot)
        assert split.end_s - split.start_s >= 25
        assert 0 < away.start_s - split.end_s < 0.001
        assert away.end_s - away.start_s >= 70
        losses.add(loss.kind)
        deaths += any(e.kind == "death" and e.robot == loss.robot and e.end_s < away.end_s for e in episodes)
    assert losses == {"old_disk", "old_disk_unfed", "lost_archive", "lost_notes", "power_loss", "wipe"}
    assert 50 < deaths < 150


def test_a_seed_of_minorities_draws_the_case_that_was_frozen_from_it():
    for frozen in cases_in("minorities.json"):
        drawn = AIMS["minorities"](frozen.world.seed)
        assert drawn.world == frozen.world
        assert {*frozen.episodes} <= {*drawn.episodes}
