"""A pull of release 0.2 is replaced, and must leave nothing in the terms, which are never taken back."""

from driftmap.upgrade.release_0_2 import notes
from tests.engines.clustered.release_0_2.test_upgrade import ROBOTS, upgrade  # noqa: F401


def test_however_strong_they_were_the_new_sums_are_right(upgrade, monkeypatch):  # noqa: F811
    noted = notes._force_of
    monkeypatch.setattr(notes, "_force_of", lambda note: [100 * x for x in noted(note)])  # As with many.
    upgrade.assert_whole(upgrade.start(ROBOTS))
