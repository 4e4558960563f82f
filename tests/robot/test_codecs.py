import json
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from driftmap.model.answers import Snapshot, estimates_to_json
from driftmap.model.beliefs import Estimates, Evidence
from driftmap.radio import envelope
from driftmap.robot.encoding import encoded
from driftmap.robot.pose_codec import pack_poses, unpack_poses

ids = st.integers(0, 2**63 - 1)


def scattered(size, dof, count=50):
    """Poses far from the origin, with covariances whose axes differ by a factor of a million."""
    rng = np.random.default_rng(0)
    axes = np.linalg.qr(rng.normal(size=(count, dof, dof)))[0] * np.logspace(-5, 1, dof)
    covariances = axes @ axes.swapaxes(1, 2)
    covariances[0] = 0
    frames = ["robot:3:0"] * 10 + ["mine"] * (count - 10)
    return Estimates(np.arange(count) * 7 + 2**62, frames, 5e7 + rng.normal(size=(count, size)), covariances)


@given(st.lists(st.tuples(ids, st.none() | ids, st.integers(0, 1200).map(bytes), st.just(0.5)), max_size=30))
def test_datagrams_come_out_of_their_envelopes_in_order(datagrams):
    packets = envelope.pack(datagrams)
    assert all(len(packet) <= envelope.MAX_PACKET_BYTES for packet in packets)
    assert [item for packet in packets for item in envelope.unpack(packet)] == datagrams


def test_a_packet_cut_short_gives_only_whole_datagrams():
    (packet,) = envelope.pack([(1, None, b"first", 0.5), (1, 2, b"second", 0.5)])
    assert envelope.unpack(packet[:-1]) == [(1, None, b"first", 0.5)]


@pytest.mark.parametrize(("size", "dof"), [(3, 3), (7, 6)])
def test_poses_sent_by_radio_keep_their_place_and_never_get_tighter(size, dof):
    poses = scattered(size, dof)
    got = unpack_poses(pack_poses(poses))
    assert (got.ids.tolist(), got.frames) == (poses.ids.tolist(), poses.frames)
    assert np.abs(got.means - poses.means).max() < 1e-7
    assert np.linalg.eigvalsh(got.covariances - poses.covariances).min() >= 0
    assert np.allclose(got.covariances, poses.covariances, rtol=1e-6, atol=0)
    assert not len(unpack_poses(pack_poses(Estimates.empty())).ids)


@pytest.mark.parametrize(("size", "dof", "count"), [(2, 2, 5000), (3, 3, 50), (7, 6, 11)])
def test_a_robots_quick_encoding_says_what_the_schemas_does(size, dof, count):
    some = scattered(size, dof, count)
    some = replace(some, frames=['"odd",\u00e9', *some.frames[1:]], disputed=some.ids[[0, 3, -1]])
    for estimates in some, replace(some, means=np.asfortranarray(-some.means)), Estimates.empty():
        wanted = {"origin": 3, "poses": msgspec.to_builtins(estimates_to_json(estimates))}
        assert json.loads(encoded({"origin": 3, "poses": estimates})) == wanted
    some.covariances[4, 0, 0] = np.inf
    with pytest.raises(FloatingPointError):
        encoded({"poses": some})


def test_a_snapshot_reads_back_exactly_and_refuses_to_hide_a_nan():
    poses = scattered(3, 3)
    evidence = Evidence({3: np.array([[0, 9], [12, 20]])}, np.array([[3, 7]]))
    snapshot = Snapshot(3, 2.5, Estimates.empty(), poses, evidence)
    back = Snapshot.from_json(snapshot.to_json())
    assert back.to_json() == snapshot.to_json()
    assert np.array_equal(back.poses.covariances, poses.covariances)
    poses.means[4, 0] = np.nan
    with pytest.raises(FloatingPointError):
        snapshot.to_json()
