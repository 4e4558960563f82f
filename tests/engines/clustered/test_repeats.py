"""An exact repeat under a new seq counts once, whatever it is and whenever it comes."""

import msgspec
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Closure, Odometry, Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.owner import Owner, numbered, with_prior


@pytest.mark.parametrize("may_sum", [True, False])
@pytest.mark.parametrize(("trusted", "spacing_m"), [(True, 4.0), (False, 0.15)], ids=["trusted", "crowded"])
def test_copies_of_sightings_are_left_out(trusted, spacing_m, may_sum):
    log, copies = [], []
    for m in drive(2, 12, spacing_m=spacing_m):
        log.append(replace(m, trusted=trusted) if isinstance(m, Sighting) else m)
        copies += (new := [replace(log[-1])] * isinstance(m, Sighting))
        log += new
    owner = Owner(2, with_prior(2, log), may_sum).feed()
    assert owner.left_out() == [m.seq for m in copies]


def test_a_late_copy_of_a_glimpse_is_left_out():
    log = drive(2, 400)
    log.append(Sighting(seq=0, t=20.0, pose=399, landmark=900, value=[3.0, 2.5], sigma=[0.05, 0.01]))
    owner = Owner(2, with_prior(2, log)).feed()
    owner.log.append(replace(log[-1], seq=len(owner.log)))
    assert owner.feed().left_out() == [len(owner.log) - 1]


def test_a_step_that_is_told_again_with_other_noise_is_no_repeat():
    log = drive(2, 100)
    step = next(m for m in log if isinstance(m, Odometry))
    assert not Owner(2, with_prior(2, [*log, replace(step, sigma=[1e-3] * 3)])).feed().left_out()


def as_release_0_3_wrote(notes):
    head = msgspec.msgpack.decode(notes[b"path/head"])
    kept = {key: note for key, note in notes.items() if not key.startswith(b"path/digests")}
    return kept | {b"path/head": msgspec.msgpack.encode(head[:6])}


@pytest.mark.parametrize("notes_after_restart", [None, dict, as_release_0_3_wrote])
def test_a_closure_is_known_again_after_thousands_of_others(notes_after_restart):
    closures = [
        Closure(seq=0, t=9.0, pose=5, peer=1, peer_pose=n, value=[1.0, 0.0, 0.0], sigma=[0.1] * 3)
        for n in range(5500)
    ]
    owner = Owner(2, with_prior(2, [*drive(2, 20), *closures])).feed(batch_size=10_000)
    if notes_after_restart:
        owner.notes = notes_after_restart(owner.notes)
        owner.restart()
    new = replace(closures[0], peer=2)
    numbered(log := [*owner.log, replace(closures[0]), replace(closures[-1]), new])
    assert owner.path.add(log[-3:], 10.0) == [new]
