"""A moved measurement is of its keyframe, and states the noise that it then has."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.geometry.vertical import tilt_of
from driftmap.keyframes.folding import Folder
from driftmap.keyframes.moving import Leaf, Move, moved
from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting, Start, Tilt

DRAWS = 3000


@pytest.mark.parametrize(
    ("dim", "kind"),
    [(3, "tilt"), *((dim, x) for dim in (2, 3) for x in ("range_bearing", "position", "closure"))],
)
def test_its_errors_are_as_large_as_it_states(dim, kind):
    group, rng = GROUPS[dim], np.random.default_rng(dim)
    own, far, between = group.exp(rng.uniform(-0.6, 0.6, (3, group.dof)) * [[1], [1], [2]])
    point = np.array([4.0, -3.0, 1.0][:dim])

    def drawn(size):
        sigma = rng.uniform(0.002, 0.02, size)
        return {"sigma": sigma.tolist(), "seq": 0, "t": 0.0}, sigma * rng.standard_normal((DRAWS, size))

    def leaves(true, keyframe):
        fields, errors = drawn(group.dof)
        values = group.retract(true, errors).tolist()
        return [Leaf(Odometry(from_=keyframe, to=keyframe + 1, value=x, **fields), 1.0) for x in values]

    def seen(at):
        return group.polar(at)[0] if kind == "range_bearing" else at

    fields, errors = drawn({"tilt": 2, "closure": group.dof}.get(kind, dim))
    if kind == "closure":
        true, values = (
            group.compose(group.compose(own, between), group.inverse(far)),
            group.retract(between, errors),
        )
        made = [Closure(pose=1, peer=1, peer_pose=8, value=x, **fields) for x in values.tolist()]
    elif kind == "tilt":
        true, values = (tilt_of(group.rotation(x)[2]) for x in (between, group.compose(between, own)))
        made = [Tilt(pose=1, value=x, **fields) for x in (values + errors).tolist()]
    else:
        true, values = seen(group.from_local(own, point)), seen(point) + errors
        made = [Sighting(pose=1, landmark=0, model=kind, value=x, **fields) for x in values.tolist()]
    peers = leaves(far, 7) if kind == "closure" else [None] * DRAWS
    out = moved([*map(Move, made, leaves(own, 0), peers)])
    assert {(m.pose, getattr(m, "peer_pose", 7)) for m in out} == {(0, 7)}
    values, roots = np.array([m.value for m in out]), np.linalg.cholesky([m.information for m in out])
    errors = group.difference(values, true) if kind == "closure" else values - true
    whitened = np.einsum("nij,ni->nj", roots, errors)
    assert np.linalg.eigvalsh(whitened.T @ whitened / DRAWS) == pytest.approx(1, abs=0.13)


def log_with(*more, at=3):
    """Ten poses from one keyframe, with those after the step to pose `at`."""
    log = [Odometry(seq=0, t=0, from_=0, to=n, value=[0.1 * n, 0, 0], sigma=[0.05] * 3) for n in range(1, 11)]
    log = [Start(seq=0, t=0, pose=0), *log[:at], *more, *log[at:]]
    return [replace(m, seq=seq) for seq, m in enumerate(log)]


def look(**fields):
    usual = {"pose": 3, "landmark": 5, "model": "position", "value": [0.0, 0.0], "sigma": [1e-3, 1e-3]}
    return Sighting(seq=0, t=0, **usual | fields)


@pytest.mark.parametrize(("on_time", "late"), [(1, 0), (4, 0), (3, 2), (0, 10)])
def test_those_that_share_a_step_know_no_more_than_it_does(on_time, late):
    log = [*log_with(*[look()] * on_time), *(replace(look(), seq=100 + n) for n in range(late))]
    out = [m for m in Folder(0).take(log, is_paused=True) if isinstance(m, Sighting)]
    assert len(out) == on_time + late and 0.75 < sum(m.information[0][0] for m in out) * 0.05**2 <= 1


def test_a_tag_at_the_keyframe_itself_has_no_bearing():
    behind = look(model="range_bearing", value=[0.3, np.pi], sigma=[0.05, 0.01])
    [m] = [m for m in Folder(0).take(log_with(behind), is_paused=True) if isinstance(m, Sighting)]
    assert (m.pose, m.model, m.value) == (0, "position", pytest.approx([0, 0]))


@pytest.mark.parametrize(
    "needy",
    [
        look(model="range_bearing", value=[5, 0], sigma=[0.1, 100]),
        PosePrior(seq=0, t=0, pose=3, value=[0, 0, 0], sigma=[1, 1, 100]),
        Closure(seq=0, t=0, pose=3, peer=0, peer_pose=0, value=[0, 0, 0], sigma=[1, 1, 1]),
    ],
)
def test_what_cannot_be_moved_keeps_its_pose(needy):
    log = log_with(needy)
    assert Folder(0).take(log, is_paused=True) == [log[0], log[3], log[4], log[-1]]


def test_a_keyframe_that_is_chosen_long_after_is_bridged():
    late = Odometry(seq=11, t=0, from_=2, to=11, value=[0.9, 0, 0], sigma=[0.05] * 3)
    last = Folder(0).take([*log_with(), late], is_paused=True)[-1]
    assert (last.from_, last.to, last.value) == (0, 11, pytest.approx([1.1, 0, 0]))
