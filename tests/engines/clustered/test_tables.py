import numpy as np
import pytest
from scipy.spatial.distance import pdist

from driftmap.engines.clustered.sums.coarsening import grown
from driftmap.engines.clustered.sums.layout import laid_out
from driftmap.engines.clustered.sums.restating import share_of
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire import sums
from driftmap.engines.clustered.wire.tables import WholeTable
from driftmap.engines.clustered.wire.trees import tree_rows
from driftmap.gaussian import coordinates
from driftmap.gaussian.factor import Kind
from driftmap.gaussian.message import Gaussian
from driftmap.gaussian.table import Row
from driftmap.geometry import GROUPS
from tests.engines.clustered import tunnel


def passes(dim, count=40, shuffled=False, ring=False, robots=3):
    rng = np.random.default_rng(dim)
    points = tunnel.tags(count, dim, rng, ring)
    ids = rng.permutation(count) * (2**62 // count) if shuffled else np.arange(count)
    bodies, version = [], sums.Version()
    for robot in range(robots):
        for n, first in enumerate(range(0, count - 5 * (not ring), 2)):
            at = np.arange(first, first + 6) % count
            term = tunnel.term(100 * n, 100 * n + 99, tunnel.message(ids[at], points[at], rng), taken_s=n)
            bodies.append(
                grown(version, sums.Head(dim, None), share_of(robot, term), sums.Share.empty(), True)
            )
            version = version.after(bodies[-1:])
    return ids, points, bodies


@pytest.mark.parametrize("dim", [2, 3])
def test_a_tree_has_a_row_for_each_freedom_of_its_shape(dim):
    rng = np.random.default_rng(0)
    for count in range(dim, 12):
        points = rng.uniform(0, 20, (count, dim))
        jacobian = coordinates.linearised(tree_rows(points), np.arange(count), points)[1]
        assert len(jacobian) == np.linalg.matrix_rank(jacobian) == count * dim - dim * (dim + 1) // 2


@pytest.mark.parametrize("dim", [2, 3])
def test_a_table_says_what_its_message_said(dim):
    rng = np.random.default_rng(1)
    flat = tunnel.message(np.arange(6), tunnel.tags(6, dim, rng), rng)
    wanted = rng.normal(0, 0.003, flat.vector.shape)
    message = Gaussian(flat.landmarks, flat.points, flat.information, flat.information @ wanted)
    body = sums.encode(sums.Head(dim, None), share_of(0, tunnel.term(0, 9, message)))
    table = sums.decode([body]).table(0).as_table()
    value, jacobian = coordinates.linearised(table.rows, message.landmarks, message.points)
    information = np.zeros((len(value), len(value)))
    information[tuple(table.pairs.T)] = information[tuple(table.pairs.T[::-1])] = table.information
    vector = table.vector - information @ coordinates.difference(table.rows, value, table.nominal)
    assert jacobian.T @ vector == pytest.approx(message.vector, abs=0.2)
    assert jacobian.T @ information @ jacobian == pytest.approx(message.information, abs=50)


@pytest.mark.parametrize(("dim", "shuffled"), [(2, False), (2, True), (3, True)])
def test_any_grouping_of_increments_gives_the_same_bytes(dim, shuffled):
    bodies = passes(dim, shuffled=shuffled)[2]
    whole = sums.compose([], [bodies])
    for cut in (1, 7, 30):
        first, second = sums.compose([], [bodies[:cut], bodies[cut:]])
        assert sums.compose([], [[first, second]]) == whole
        assert sums.compose([first], [bodies[cut:]]) == sums.compose(bodies[:cut], [bodies[cut:]]) == [second]
    bundles = sums.compose([], [bodies[at : at + 2] for at in range(0, len(bodies), 2)])
    assert sums.compose([], [bundles]) == whole
    assert all(map(np.array_equal, sums.decode(whole).table(0), sums.decode(bundles).table(0)))
    account = sums.decode(whole).gains.account(0)
    assert account.ranges.tolist() == [[robot, 0, 1799] for robot in range(3)]
    assert account.ticks[:, 1].tolist() == [17 * sums.TICKS_PER_S] * 3


def test_a_sum_does_not_grow_with_its_passes():
    once, often = (len(sums.compose([], [passes(2, robots=robots)[2]])[0]) for robots in (2, 32))
    assert often < 1.7 * once


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("ring", [False, True])
def test_a_sum_is_laid_out_as_its_tunnel(dim, ring):
    ids, points, bodies = passes(dim, shuffled=True, ring=ring)
    total = sums.decode(bodies)
    shape = Shape(total.share(0), dim, (7,))
    (claim,) = shape.claims
    true, laid = pdist(points[np.argsort(ids)]), pdist(claim.body.points)
    assert claim.kind is Kind.SUM
    assert np.abs(laid - true)[true < 20].max() < 0.05
    near = shape.near(np.sort(ids[10:14]))
    mean = near.points + (np.linalg.pinv(near.information, 1e-9) @ near.vector).reshape(-1, dim)
    assert pdist(mean) == pytest.approx(pdist(points[10:14][np.argsort(ids[10:14])]), abs=0.01)
    assert pdist(near.points) == pytest.approx(pdist(mean), abs=0.025)


def test_tunnels_that_share_one_tag_are_two_bodies():
    rng = np.random.default_rng(2)
    points = tunnel.tags(9, 2, rng)
    messages = [tunnel.message(ids, points[ids], rng) for ids in (np.arange(5), np.arange(4, 9))]
    share = share_of(0, tunnel.term(0, 9, *messages))
    claims = Shape(share, 2, (1,)).claims
    assert sorted(claim.body.landmarks.tolist() for claim in claims) == [[0, 1, 2, 3, 4], [4, 5, 6, 7, 8]]


@pytest.mark.parametrize("dim", [2, 3])
def test_rows_with_and_without_information_come_back_as_they_were(dim):
    rng = np.random.default_rng(3)
    points, ids = tunnel.tags(12, dim, rng), 2**63 - 1 - 7 * rng.permutation(12)
    firm, pulled = (tunnel.message(ids[some], points[some], rng) for some in (slice(0, 8), slice(5, 12)))
    group, size = GROUPS[dim], pulled.points.size
    root, pin = rng.normal(0, 9, (3, size + group.dof)), group.exp(rng.normal(size=group.dof))
    pulls = [
        Gaussian(pulled.landmarks, pulled.points, None, rng.normal(0, 9, size)),
        Gaussian(pulled.landmarks, pulled.points, None, root[0], {(2**62 + 9, 2**63 - 1): pin}),
    ]
    share = share_of(0, tunnel.term(0, 9, firm, *pulls))
    table, back = share.table, sums.decode([sums.encode(sums.Head(dim, None), share)])
    for name in ("landmarks", "rows", "coarseness", "pairs", "information"):
        assert getattr(back.table(0), name).tolist() == getattr(table, name).tolist()
    assert back.table(0).vector == pytest.approx(table.vector, abs=1 / 8)
    i, j = table.pairs.T
    held = i[(i == j) & (table.information > 0)]
    assert len(held) and back.table(0).nominal[held].tolist() == table.nominal[held].tolist()
    assert back.table(0).nominal == pytest.approx(table.nominal, abs=1)  # With no Λ it only picks the turn.


def test_passes_that_share_two_tags_but_no_row_are_one_body():
    rng = np.random.default_rng(4)
    points = np.array([[0, 0], [8, 5], [16, 0], [24, 5], [32, 0], [16, 9], [20, 16], [14, 23.0]])
    passes = np.arange(5), np.array([1, 3, 5, 6, 7])
    share = share_of(0, tunnel.term(0, 9, *(tunnel.message(ids, points[ids], rng) for ids in passes)))
    (claim,) = Shape(share, 2, (1,)).claims
    assert pdist(claim.body.points) == pytest.approx(pdist(points), abs=0.1)


def test_bodies_that_swing_about_two_tags_in_space_each_keep_their_rows():
    rng = np.random.default_rng(5)
    points = tunnel.tags(10, 3, rng)
    messages = [tunnel.message(ids, points[ids], rng) for ids in (np.arange(6), np.arange(4, 10))]
    shape = Shape(share_of(0, tunnel.term(0, 9, *messages)), 3, (1,))
    assert sorted(claim.body.landmarks.tolist() for claim in shape.claims) == [[*range(6)], [*range(4, 10)]]
    assert [len(claim.table.rows) for claim in shape.claims] == [12, 12]
    moved = points + rng.normal(0, 0.01, points.shape)
    assert sum(gradient(claim.table, moved) for claim in shape.claims) == pytest.approx(
        gradient(shape.table, moved)
    )


def gradient(table, points):
    value, jacobian = coordinates.linearised(table.rows, np.arange(len(points)), points)
    information = np.zeros((len(value), len(value)))
    information[tuple(table.pairs.T)] = information[tuple(table.pairs.T[::-1])] = table.information
    assert np.linalg.eigvalsh(information)[0] > 0
    return jacobian.T @ (
        information @ coordinates.difference(table.rows, value, table.nominal) - table.vector
    )


@pytest.mark.parametrize(("dim", "shuffled"), [(2, False), (3, True)])
def test_ground_that_the_reader_knows_costs_less(dim, shuffled):
    bodies = passes(dim, shuffled=shuffled, robots=4)[2]
    first, _, last = sums.compose([], [bodies[:18], bodies[18:54], bodies[54:]])
    assert len(last) < 0.6 * len(first)


def test_a_pull_in_a_weak_direction_does_not_move_the_layout():
    """Two lengths whose sum is held well, whose difference is hardly held, and a small pull on that."""
    rows = np.array([[0, Row.LENGTH, 1, 0, 0], [1, Row.LENGTH, 2, 0, 0]])
    pairs, information = np.array([[0, 0], [0, 1], [1, 1]]), np.full(3, 2.0**17)
    nominal, vector = np.full(2, 10.0), np.array([64.0, -64.0])
    table = WholeTable(
        np.arange(3), rows, nominal, vector, np.full(2, 4), pairs, information, np.zeros((2, 3))
    )
    assert laid_out(table, 2)[0] == pytest.approx([10, 10], abs=0.05)


@pytest.mark.parametrize("weight", [0.3, 0.1, 0.03, 0.01])
def test_a_barely_seen_tag_on_known_ground_leaves_the_table_definite(weight):
    rng = np.random.default_rng(3)
    points = tunnel.tags(6, 2, rng)
    strong, weak = (tunnel.message(np.arange(count), points[:count], rng) for count in (5, 6))
    faint = Gaussian(weak.landmarks, weak.points, weak.information * weight**2, weak.vector * 0)
    term = tunnel.term(0, 9, Gaussian.product([strong, faint]))
    table = share_of(0, term).table
    information = np.zeros((len(table.rows),) * 2)
    information[tuple(table.pairs.T)] = information[tuple(table.pairs.T[::-1])] = table.information
    assert np.linalg.eigvalsh(information)[0] > 0


@pytest.mark.parametrize("spacing_m", [1.5, 4, 8])
def test_rows_in_space_stay_linear_over_a_tags_noise(spacing_m):
    """Tags on both walls. What the rows' curvature adds would kink the tunnel for good."""
    rng = np.random.default_rng(6)
    for _ in range(20):
        along = spacing_m * (np.arange(24) + rng.uniform(0.3, 0.7, 24))
        points = np.column_stack([along, 2.5 * (-1.0) ** np.arange(24), rng.uniform(0, 2.5, 24)])
        rows, ids, noise = tree_rows(points), np.arange(24), rng.normal(0, 0.01, points.shape)
        value, jacobian = coordinates.linearised(rows, ids, points)
        moved = coordinates.difference(rows, coordinates.values(rows, ids, points + noise), value)
        assert np.abs(moved - jacobian @ noise.ravel()).max() < 4e-4
        lengths = value[rows[:, 0] == Row.LENGTH]
        assert lengths.max() < 1.4 * spacing_m + 6
