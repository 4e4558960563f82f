"""Closures' letters keep what they carry."""

import numpy as np
import pytest

from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.letters import Answer, Ask, PinForce, Reply, Restated, Says
from driftmap.geometry import GROUPS

LARGEST = 2**63 - 1


def items_of(group, rng):
    dim, dof, seq = group.dim, group.dof, int(rng.choice([0, 77, LARGEST]))
    root = letters.rounded_root(group, 0.02 * (np.eye(dof) + np.tril(rng.uniform(-0.3, 0.3, (dof, dof)))))
    tags, points = np.array([0, 5, LARGEST]), rng.normal(size=(3, dim))
    small, unit = 0.01 * rng.normal(size=dof), rng.normal(size=dof)
    pins, half = (PinForce(-40, small, unit),), rng.normal(size=(4, dim))
    gain = rng.integers(-40, 40, (dof, 4, dim)) / letters.GAIN_STEPS
    return [
        Ask(seq, 0, LARGEST, 9, tags, points, np.zeros(dof), small, root),
        Ask(3, 2, 0, letters.MARKS - 1, tags, points, unit, small, root, own_pose=LARGEST),
        Answer(
            seq, 511, 12, 1, 2, True, unit, small, root, half, gain, np.array([-4]), np.ones((1, dim)), pins
        ),
        Restated(Says.PEER_RESTATES, seq, 4, small, root, small),
        Restated(Says.OWNER_RESTATES, seq, 4, small, root, small, 800, 5),
        Reply(Says.CHECK, 2**32 - 1, 2**30 - 1),
    ]


def assert_close(got, sent):
    if isinstance(sent, np.ndarray) and sent.dtype.kind == "f":
        assert np.allclose(got, sent, atol=0.008, rtol=0)
    elif isinstance(sent, tuple | list):
        for pair in zip(got, sent, strict=True):
            assert_close(*pair)
    elif hasattr(sent, "__dataclass_fields__"):
        assert type(got) is type(sent)
        assert_close(*([getattr(item, name) for name in sent.__slots__] for item in (got, sent)))
    else:
        assert np.array_equal(got, sent)


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("count", [1, 5, 6, 200])
def test_items_come_back_in_order_from_letters_within_the_limit(dim, count):
    group, rng = GROUPS[dim], np.random.default_rng(count)
    items = [item for _ in range(40) for item in items_of(group, rng)][:count]
    bodies = list(letters.encode(group, items, 1000))
    read = [letters.decode(group, body) for _, body in bodies]
    assert [len(some) for some in read] == [held for held, _ in bodies]
    assert max(len(body) for _, body in bodies) <= 1000
    assert_close([item for some in read for item in some], items)
    assert (read[0][0].root == items[0].root).all() and read[0][0].echo == items[0].echo
