"""A pull of release 0.2 is replaced, and must leave nothing in the terms, which are never taken back."""

from driftmap.engines.clustered.release_0_2 import inheritance
from tests.engines.clustered.release_0_2.test_upgrade import ROBOTS, upgrade  # noqa: F401


def test_however_strong_they_were_the_new_sums_are_right(upgrade, monkeypatch):  # noqa: F811
    noted = inheritance.forces_of
    monkeypatch.setattr(inheritance, "forces_of", lambda notes: 100 * noted(notes))  # As with many closures.
    upgrade.assert_whole(upgrade.start(ROBOTS))
