"""Rounding, and the coding of what it leaves, on terms far stranger than a tunnel's."""

from itertools import pairwise

import numpy as np
import pytest
from scipy.linalg import eigh

from driftmap.engines.clustered.contract import Cover, Term
from driftmap.engines.clustered.sums.coarsening import grown
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.held import HeldSum
from driftmap.engines.clustered.sums.restating import share_of
from driftmap.engines.clustered.wire import sums
from driftmap.engines.clustered.wire.sums import Account, Head, Share, Version
from driftmap.gaussian import coordinates
from driftmap.gaussian.message import Gaussian
from driftmap.gaussian.widening import MARGIN
from driftmap.geometry import GROUPS
from tests.engines.clustered import tunnel

NOTHING = Share.empty()


def strange_message(ids, points, rng, decades):
    """Some tags are barely seen, and its directions' strengths spread over that many decades."""
    rigid = GROUPS[points.shape[1]].generators(points).reshape(points.size, -1)
    free = rigid.shape[0] - rigid.shape[1]
    axes = np.linalg.qr(rng.normal(size=(points.size,) * 2))[0]
    root = (axes * 10 ** rng.uniform(0, decades / 2, points.size))[:, : free + 2].T
    root *= (10 ** -rng.choice([0, 0, 0, 1.5], len(ids))).repeat(points.shape[1])
    root = root @ (np.eye(points.size) - rigid @ np.linalg.pinv(rigid)) * 10 ** rng.uniform(-1, 3)
    return Gaussian(ids, points, root.T @ root, root.T @ rng.normal(size=len(root)))


def dense(table):
    information = np.zeros((len(table.rows),) * 2)
    information[tuple(table.pairs.T)] = information[tuple(table.pairs.T[::-1])] = table.information
    return information


def on_points(table, points):
    jacobian = coordinates.linearised(table.rows, np.arange(len(points)), points)[1]
    return jacobian.T @ dense(table) @ jacobian


@pytest.mark.parametrize("seed", range(24))
def test_a_sum_stays_definite_and_never_tighter_than_the_margin_covers(seed):
    rng = np.random.default_rng(seed)
    dim, side, decades = 2 + seed % 2, seed // 2 % 2, seed // 4
    points, head = tunnel.tags(12, dim, rng), Head(dim, None)
    versions, truth = [Version(), Version()], np.zeros((points.size,) * 2)
    for n in range(60):
        ids = np.sort(rng.choice(12, 12 if n < 2 else rng.integers(dim + 1, 7), replace=False))
        message = strange_message(ids, points[ids], rng, decades)
        at = np.arange(points.size).reshape(points.shape)[ids].ravel()
        truth[np.ix_(at, at)] += message.information
        term = sums.decode([sums.encode(head, share_of(0, tunnel.term(n, n, message)))]).share(0)
        body = grown(versions[n % 2], head, *[term, NOTHING][:: 1 - 2 * side], are_terms=True)
        versions[n % 2] = versions[n % 2].after([body])
        if n % 20 == 19:
            body = grown(versions[0], head, versions[1].share(0), versions[1].share(1), are_terms=False)
            versions = [versions[0].after([body]), Version()]
        for table in (term.table, *(version.table(side) for version in versions)):
            np.linalg.cholesky(dense(table))
    rigid = GROUPS[dim].generators(points).reshape(points.size, -1)
    shapes = np.linalg.svd(rigid)[0][:, rigid.shape[1] :]
    held = on_points(versions[0].table(side).as_table(), points)
    ratios = eigh(shapes.T @ held @ shapes, shapes.T @ truth @ shapes, eigvals_only=True)
    assert ratios.min() > 0.9
    assert ratios.max() < MARGIN


@pytest.mark.parametrize("rank", [0, 1, 3])
def test_a_message_that_holds_only_a_few_directions_is_made_definite(rank):
    rng = np.random.default_rng(rank)
    points = tunnel.tags(6, 2, rng)
    root = rng.normal(size=(rank, 12)) @ strange_message(np.arange(6), points, rng, 0).information
    table = share_of(0, tunnel.term(0, 9, Gaussian(np.arange(6), points, root.T @ root, np.zeros(12)))).table
    np.linalg.cholesky(dense(table))
    assert on_points(table.as_table(), points) == pytest.approx(
        root.T @ root, abs=1e-3 * (root**2).sum() + 1e-6
    )


def rows_of(rng, robots, seqs):
    rows = np.column_stack([rng.choice(robots, len(seqs)), seqs, seqs])
    return sums.merged_rows(rows, False)


@pytest.mark.parametrize("seed", range(12))
def test_any_accounts_come_back_however_their_increments_are_grouped(seed):
    rng = np.random.default_rng(seed)
    robots, stride = rng.choice([0, 1, 7, 399, 2**62, 2**63 - 1], 1 + seed % 3), [1, 1, 300, 2**50][seed % 4]
    unused, version, bodies, accounts = rng.permutation(2000) * stride, Version(), [], ([], [])
    for n in range(40):
        for side, seqs in enumerate(np.split(unused[50 * n : 50 * n + 50], [rng.choice([0, 45, 50])])):
            ranges, needs = (
                rows_of(rng, robots, seqs),
                rows_of(rng, robots, rng.choice(unused, len(seqs) // 4)),
            )
            ticks = sums.merged_rows(
                rows_of(rng, ranges[:, 0], rng.integers(-9, 2**35, len(seqs) // 20)), True
            )
            copies = rows_of(rng, robots, rng.integers(2**62, size=len(seqs) // 30))
            fit = rng.integers(1 + len(seqs) ** 5, size=2).tolist()
            accounts[side].append(Account(ranges, ranges[::7], needs, copies, ticks, *fit))
        head = Head(2, (int(robots[0]), n // 9 * 2**29), tuple(range(2**47, 2**47 + n // 15)))
        bodies.append(grown(version, head, *(Share(some[-1], NOTHING.table) for some in accounts), True))
        version = version.after(bodies[-1:])
    grouped = sums.compose(
        [], [bodies[a:b] for a, b in pairwise([0, *np.sort(rng.choice(39, 4, False)) + 1, 40])]
    )
    assert sums.compose([], [grouped]) == sums.compose([], [bodies])
    total = sums.decode(grouped)
    assert total.head() == head
    held, covered = HeldSum(0), Coverage()
    for n in [*range(1, 20), 30, *range(31, 41)]:
        outline = held.add(n, bodies[:n] if n == 30 else bodies[n - 1 : n], are_all=n == 30)
        assert all(map(covered.take, outline.ranges))
    assert sum(covered.sizes.values()) == sum(held.sizes) == len(unused)
    for side, some in enumerate(accounts):
        for got, wanted in zip(total.gains.account(side), sums.accounted(some), strict=True):
            assert np.array_equal(got, wanted)
        account = held.account(side) if side else held.account(side)._replace(needs=held.tallies)
        assert all(map(np.array_equal, (*account.lists, *account[4:]), total.gains.account(side)))


def test_a_closure_that_fills_a_gap_costs_under_half_a_byte():
    closures = np.cumsum(np.random.default_rng(0).integers(2, 300, 200)) + 10**6
    path = np.column_stack([closures[:-1] + 1, closures[1:] - 1])
    version, sizes = Version(), []
    for ranges in path, np.column_stack([closures[1:], closures[1:]]):
        body = grown(version, Head(2, None), share_of(7, Term(Cover(ranges), ())), NOTHING, True)
        version = version.after([body])
        sizes.append(len(body))
    assert sizes[1] < len(closures) / 2 < len(closures) < sizes[0]


def test_bytes_that_are_no_sum_are_refused_or_read_as_some_other():
    rng, refused = np.random.default_rng(1), 0
    message = tunnel.message(np.arange(6), tunnel.tags(6, 2, rng), rng)
    body = sums.encode(Head(2, None), share_of(0, tunnel.term(0, 9, message)))
    for cut in range(len(body)):
        try:
            sums.decode([body, body[:cut] + rng.bytes(cut % 5)])
        except (ValueError, IndexError):
            refused += 1
    assert refused
