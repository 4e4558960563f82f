"""Conditionals for pins that only another life named, whose summed path ended elsewhere.

That life's conditionals need terms that are not in use. But given the pins on both sides, a pose depends on
the path between them alone. So where both lives have those two pins, the one says where the later pin is, and
the other where the poses between them are.

Two lives may also have made conditionals from the same path, each for pins of its own. Given the tags a path
is a Markov chain, so of two pins that are given the same one, the later can be restated as given the earlier.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import replace
from functools import lru_cache

import numpy as np

from driftmap.engines.clustered.evidence.raw import Item
from driftmap.gaussian.factor import Factor, Key, PoseKey
from driftmap.geometry import GROUPS, Group
from driftmap.model.arrays import Floats

_UP = 2**63  # Among the points, the direction up. It is beyond every id, and so comes last.


def bridges(
    hung: Mapping[PoseKey, Item], unused: Iterable[Item], absent: Set[PoseKey]
) -> Iterator[tuple[tuple[Item, ...], list[Item]]]:
    """Where `unused` ones lead over absent poses between hung pins: the conditionals drawn on, and made."""
    versions = defaultdict[PoseKey, list[Item]](list)
    for item in sorted(unused, key=lambda item: (item.window, item.needs)):
        versions[_factor(item).anchor].append(item)
    for pin in sorted(hung.keys() & versions.keys()):
        chains = (_back_from(last, versions, hung.keys()) for last in versions[pin])
        for chain in (x for x in chains if _factor(x[0]).poses == _factor(hung[pin]).poses):
            if not absent.isdisjoint(_factor(item).anchor for item in chain):
                yield (*chain, hung[pin]), _bridged(chain, hung[pin])
                break


def interleaved(
    current: Sequence[Item], absent: Set[PoseKey]
) -> Iterator[tuple[tuple[Item, ...], list[Item]]]:
    """The same, where conditionals that all fit the summed path don't form one chain."""
    stated = _newest_that_hang(current)
    for owner in sorted({robot for robot, _ in absent & stated.keys()}):
        chain = {pin: item for pin, item in sorted(stated.items()) if pin[0] == owner}
        by_given = defaultdict[tuple[PoseKey, ...], list[PoseKey]](list)
        for pin, item in chain.items():
            by_given[_factor(item).poses].append(pin)
        for pin in chain:
            given = _factor(chain[pin]).poses
            for later in (x for x in by_given.pop(given, ()) if x > pin and given):
                chain[later] = _given(chain[later], chain[pin]) or chain[later]
                by_given[_factor(chain[later]).poses].append(later)
        if made := [item for pin, item in chain.items() if item is not stated[pin]]:
            yield tuple(stated[pin] for pin in chain), made


def _newest_that_hang(current: Sequence[Item]) -> dict[PoseKey, Item]:
    """By pin. A version that is given a pin which has yet to come displaces no older one that can be used."""
    stated, hung = dict[PoseKey, Item](), set[PoseKey]()
    for item in sorted(current, key=lambda item: _factor(item).anchor):
        pin = _factor(item).anchor
        if hung.issuperset(_factor(item).poses):
            stated[pin] = item
            hung.add(pin)
        elif pin not in hung:
            stated[pin] = item
    return stated


@lru_cache(maxsize=1024)
def _given(later: Item, earlier: Item) -> Item | None:
    """The later pin's noise is the earlier one's, carried on, and some of its own. None if it has none."""
    far, near = _factor(later), _factor(earlier)
    group = GROUPS[near.landmark_values.shape[1]]
    poses = {near.poses[0]: group.identity()} | {
        x.anchor: group.inverse(x.pose_values[0]) for x in (near, far)
    }
    points = _points(group, [near, far], poses)
    first, second = (_rows(group, factor, poses, points) for factor in (near, far))
    try:
        carried = second[:, : group.dof] @ np.linalg.inv(first[:, : group.dof])
        own = np.linalg.cholesky(np.eye(group.dof) - carried @ carried.T)
    except np.linalg.LinAlgError:
        return None
    rows = np.linalg.solve(own, second - carried @ first)
    claim = replace(later.claims[0], factor=_stating(group, rows, far.anchor, (near.anchor,), poses, points))
    assert later.window
    return replace(later, claims=(claim,), window=(near.anchor[1], later.window[1]))


def _factor(conditional: Item) -> Factor:
    factor = conditional.claims[0].factor
    assert factor
    return factor


def _back_from(last: Item, versions: Mapping[PoseKey, list[Item]], hung: Set[PoseKey]) -> tuple[Item, ...]:
    """It and those that it is given in turn, while they were made from the same path, back to a hung pin."""
    chain = [last]
    while (given := _factor(chain[0]).poses) and given[0] not in hung:
        if not (alike := [x for x in versions.get(given[0], ()) if x.needs[-1:] == last.needs[-1:]]):
            break
        chain.insert(0, alike[0])
    return (*chain,)


@lru_cache(maxsize=1024)
def _bridged(chain: tuple[Item, ...], end: Item) -> list[Item]:
    """One for each pin of the chain. Together they say of its last pin just what `end` does."""
    factors = [*map(_factor, chain)]
    group = GROUPS[factors[0].landmark_values.shape[1]]
    poses, points = _laid_out(group, [*factors, _factor(end)])
    dof, size = group.dof, group.dof * len(chain)
    rows = np.linalg.qr(np.vstack([_rows(group, factor, poses, points) for factor in factors]))[1]
    rows[size - dof :] = _rows(group, _factor(end), poses, points)
    # From the last pin back, so that each is left given the one before.
    order = np.arange(size).reshape(-1, dof)[::-1].ravel()
    turn = np.linalg.qr(rows[:, order])[0]
    made = []
    for item, old, own in zip(chain, factors, np.split(turn.T @ rows, len(chain))[::-1], strict=True):
        new = _stating(group, own, old.anchor, old.poses, poses, points)
        assert item.window and end.window
        made.append(
            replace(
                end, claims=(replace(item.claims[0], factor=new),), window=(item.window[0], end.window[1])
            )
        )
    return made


def _stating(
    group: Group,
    rows: Floats,
    pin: PoseKey,
    given: tuple[PoseKey, ...],
    poses: dict[PoseKey, Floats],
    points: dict[int, Floats],
) -> Factor:
    """The conditional that has those `_rows`."""
    dof, pose, at = group.dof, poses[pin], np.array([*points.values()]).reshape(-1, group.dim)
    pulls = rows[:, dof * len(poses) : -1].reshape(dof, -1, group.dim) @ group.rotation(pose)
    root = np.hstack(
        [*(rows[:, dof * [*poses].index(key) :][:, :dof] for key in given), pulls.reshape(dof, -1)]
    )
    values = group.between(pose, np.array([poses[key] for key in given]).reshape(-1, group.size))
    tags, up = tuple(x for x in points if x != _UP), at[-1] @ group.rotation(pose) if _UP in points else None
    return Factor(pin, given, values, tags, group.to_local(pose, at[: len(tags)]), root, -rows[:, -1], up=up)


def _laid_out(group: Group, factors: list[Factor]) -> tuple[dict[PoseKey, Floats], dict[int, Floats]]:
    """A chain's pins, in order, and then the one that it is given; and the tags, by id. `end` comes last."""
    poses = {factors[0].anchor: group.identity()}
    for factor in factors[1:-1]:
        poses[factor.anchor] = group.compose(poses[factor.poses[0]], group.inverse(factor.pose_values[0]))
    poses |= dict(zip(factors[0].poses, factors[0].pose_values, strict=True))
    return poses, _points(group, factors, poses)


def _points(group: Group, factors: list[Factor], poses: dict[PoseKey, Floats]) -> dict[int, Floats]:
    points = {
        tag: point
        for x in factors
        for tag, point in zip(x.landmarks, group.from_local(poses[x.anchor], x.landmark_values), strict=True)
    }
    points.update((_UP, group.rotation(poses[x.anchor]) @ x.up) for x in factors if x.up is not None)
    return dict(sorted(points.items()))


def _rows(group: Group, factor: Factor, poses: dict[PoseKey, Floats], points: dict[int, Floats]) -> Floats:
    """Its whitened slopes on all those poses and points, and its residual at them."""
    width, anchor = group.dof * len(poses) + group.dim * len(points), poses[factor.anchor]
    columns: dict[Key, int] = {key: group.dof * n for n, key in enumerate(poses)}
    columns |= {tag: group.dof * len(poses) + group.dim * n for n, tag in enumerate(points)}
    parts = [
        *(
            group.pose_residual(anchor, poses[x], v)
            for x, v in zip(factor.poses, factor.pose_values, strict=True)
        ),
        *(
            group.point_residual(anchor, points[x], v)
            for x, v in zip(factor.landmarks, factor.landmark_values, strict=True)
        ),
    ]
    blocks = list[Floats]()
    named: list[Key] = [*factor.poses, *factor.landmarks]
    if factor.up is not None:
        residual, for_anchor, for_up = group.point_residual(anchor, anchor[:3] + points[_UP], factor.up)
        parts.append((residual, for_anchor * (np.arange(group.dof) >= group.dim), for_up))
        named.append(_UP)
    for key, (residual, for_anchor, for_other) in zip(named, parts, strict=True):
        blocks.append(block := np.zeros((len(residual), width + 1)))
        block[:, columns[factor.anchor] :][:, : group.dof] = for_anchor
        block[:, columns[key] :][:, : len(residual)] = for_other
        block[:, -1] = residual
    rows = factor.root @ np.vstack(blocks)
    rows[:, -1] -= factor.target
    return rows
