from dataclasses import replace

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Body, Claim, Factor, Kind
from driftmap.gaussian.table import Row, Table
from driftmap.geometry import GROUPS
from tests.gaussian.dense import optimum_near
from tests.gaussian.synthetic import Mine, assert_same_map, measured, sighted
from tests.outliers.stories import Graph, belief_of, survey


def tunnel(group, length_m=120):
    mine = Mine.straight(group, length_m)
    route = mine.end_to_end()
    return mine, route, mine.sums(route, 2) + mine.sums(route[::-1], 3, serial=1)


def forces(rows, vector):
    rows = np.array(rows)
    return Table(rows, np.zeros(len(rows)), np.array(vector), np.empty((0, 2), np.int64), np.empty(0))


def given_pin(mine, key, waypoint, pin, pin_waypoint, tags=()):
    """A conditional on the pin before it, and on too few landmarks to hold it."""
    group, here = mine.group, mine.poses[waypoint]
    back, seen = (
        group.between(here, mine.poses[[pin_waypoint]]),
        group.to_local(here, mine.landmarks[list(tags)]),
    )
    root = np.hstack([np.eye(group.dof), np.eye(group.dof, seen.size) / 10]) * 100
    return Claim(
        (5, *key), Kind.CONDITIONAL, Factor(key, (pin,), back, tags, seen, root, np.zeros(group.dof))
    )


@pytest.mark.parametrize("tied", [True, False], ids=["in the mine", "in a local frame"])
def test_every_kind_of_claim_together_gives_the_dense_optimum(group, tied):
    mine, route, sums = tunnel(group)
    on_pin = forces([(Row.LENGTH, 0, 14, 0, 0), (Row.SEEN, 3, 0, 0, 1)], [2.0, -3.0])
    claims = [
        *(*sums, mine.amendment((6, 0), sums[0]), Claim((6, 1), Kind.AMENDMENT, table=on_pin)),
        *(mine.conditional((0, 0), route[0]), given_pin(mine, (0, 7), route[4], (0, 0), route[0], (2,))),
        *(mine.conditional((1, 800), route[10]), mine.path(1, route, 2)),
        *([mine.prior(0, route[0]), *mine.surveys(56)] if tied else []),
    ]
    belief, frame = belief_of(group, claims), MINE if tied else (0, 0)
    poses, tags = [(0, 0), (0, 7), (1, 800), (1, 1200)], list(range(15))
    values = dict(zip(poses + tags, [*belief.poses(poses), *belief.landmarks(tags)], strict=True))
    step, covariance = optimum_near(group, claims, values, fixed=[frame])
    assert step < 1e-5 and not belief.rejected | belief.waiting and not belief.anonymous
    assert {belief.frame_of(key) for key in values} == {frame}
    np.testing.assert_allclose(
        belief.covariance([key for key in values if key != frame]), covariance, rtol=2e-3, atol=1e-8
    )


def test_sums_wait_for_a_pose_or_for_surveys(group):
    mine, route, sums = tunnel(group)
    graph = Graph(group, sums)
    assert graph.belief().waiting == set(sums) and not len(graph.belief().map().ids)
    pin = mine.conditional((3, 40), route[9])
    graph.add(pin)
    assert graph.belief().map().frames == ["robot:3:40"] * 15 and not graph.belief().waiting
    graph.remove(pin)
    for claim in mine.surveys(24):
        graph.add(claim)
    assert graph.belief().map().frames == ["mine"] * 15 and not graph.belief().rejected


def test_a_conditional_says_nothing_about_the_map_and_waits_for_all_that_it_is_given(group):
    mine, route, sums = tunnel(group)
    base = [*sums[:2], mine.conditional((0, 0), route[0])]
    beyond = mine.conditional((1, 0), route[-1])
    after = given_pin(mine, (1, 5), route[-2], (1, 0), route[-1])
    belief = belief_of(group, [*base, mine.conditional((2, 0), route[8]), beyond, after])
    assert belief.waiting == {beyond, after} and belief.frame_of((1, 5)) is None
    assert_same_map(belief.map(), belief_of(group, base).map())
    assert belief_of(group, [*base, sums[2], beyond, after]).frame_of((1, 5)) == (0, 0)


def test_a_conditional_joins_no_frames(group):
    mine = Mine.straight(group, 200)
    route, pins = (
        mine.end_to_end(),
        [mine.conditional((0, 0), mine.end_to_end()[0]), mine.conditional((1, 0), mine.end_to_end()[-1])],
    )
    sums, bridge = mine.sums(route, 2), mine.conditional((2, 0), route[2])
    bridge = replace(bridge, factor=replace(bridge.factor, landmarks=(*bridge.factor.landmarks[:-1], 24)))
    belief = belief_of(group, [sums[0], sums[-1], *pins, bridge])
    assert (belief.frame_of(0), belief.frame_of(24), belief.waiting) == ((0, 0), (1, 0), {bridge})


def test_an_amendment_loses_only_the_rows_that_name_something_absent(group):
    mine, route, sums = tunnel(group)
    base = [*sums, mine.conditional((0, 0), route[0])]
    rows = [(Row.LENGTH, 0, 14, 0, 0), (Row.LENGTH, 0, 99, 0, 0), (Row.SEEN, 3, 9, 9, 0)]
    whole, part, lost = (
        Claim((6,), Kind.AMENDMENT, table=forces(x, [500.0] * len(x))) for x in (rows, rows[:1], rows[1:])
    )
    expected, plain = belief_of(group, [*base, part]), belief_of(group, [*base, lost])
    assert_same_map(belief_of(group, [*base, whole]).map(), expected.map())
    assert np.linalg.norm(expected.landmarks([14]) - plain.landmarks([14])) > 0.01 and plain.waiting == {lost}


def renamed(claim, ids):
    """The sum, with other landmark ids."""
    rows, table, body = claim.table.rows.copy(), claim.table, claim.body
    for row in rows:
        row[1 : 3 + row[0]] = ids[row[1 : 3 + row[0]]]
    order = np.argsort(ids[body.landmarks])
    return replace(
        claim, table=replace(table, rows=rows), body=Body(ids[body.landmarks][order], body.points[order])
    )


def test_ids_may_be_in_any_order_and_of_63_bits(group):
    mine, _, sums = tunnel(group)
    ids, tags = 2**63 - 1 - mine.rng.permutation(15) * 2**59, [0, 5, 9, 14]
    plain = belief_of(group, [*sums, *(survey(group, tag, mine.landmarks[tag]) for tag in tags)])
    surveys = [survey(group, int(ids[tag]), mine.landmarks[tag]) for tag in tags]
    belief = belief_of(group, [*(renamed(claim, ids) for claim in sums), *surveys])
    assert belief.map().ids.tolist() == sorted(ids.tolist())
    assert np.abs(belief.landmarks(ids) - plain.map().means).max() < 1e-4


def busy_mine(group, side=4, tunnel_m=400, robots=30, offset=5e6):
    """Each tunnel in a few sums that overlap, with amendments, surveys, and robots with priors."""
    mine = Mine.grid(group, side, tunnel_m, offset=offset)
    sums = [claim for i, tunnel in enumerate(mine.tunnels) for claim in mine.sums(tunnel, 10, i)]
    sums += [mine.sums(mine.wander(15), 15, 1000 + i)[0] for i in range(len(sums) // 2)]
    claims = [*sums, *(mine.amendment((6, i), claim) for i, claim in enumerate(sums)), *mine.surveys(480)]
    for robot, waypoint in enumerate(mine.rng.choice(len(mine.poses), robots).tolist()):
        claims += [mine.conditional((robot, 0), waypoint), mine.prior(robot, waypoint)]
    return mine, claims


def test_a_mine_of_sums_has_one_belief_whatever_came_before(group):
    mine, claims = busy_mine(group)
    expected = belief_of(group, claims)
    errors = expected.map().means - mine.landmarks
    assert np.einsum("ni,nij,nj->n", errors, np.linalg.inv(expected.map().covariances), errors).max() < 30
    assert not expected.rejected | expected.waiting and not expected.anonymous and not expected.cold
    graph = Graph(group, [])
    for batch in np.array_split(mine.rng.permutation(claims), 5):
        for claim in batch:
            graph.add(claim)
        graph.belief()
    assert_same_map(graph.belief().map(), expected.map())
    assert_same_map(
        graph.graph.belief({claim.name: replace(claim) for claim in claims}).map(), expected.map()
    )


@pytest.mark.parametrize("strain", [-4e-4, 4e-4])
def test_a_long_tunnel_of_sums_converges_between_two_surveys(strain):
    mine = Mine.straight(GROUPS[2], 2400)
    ends = [
        replace(survey(mine.group, tag, mine.landmarks[tag] * (1 + strain)), kind=Kind.TRUSTED)
        for tag in (0, 299)
    ]
    belief = belief_of(mine.group, [*mine.sums(mine.end_to_end(), 20), *ends])
    assert belief.converged and set(belief.map().frames) == {"mine"}


@pytest.mark.parametrize("moved_m", [0.3, 0.5, 6.0])
def test_a_tag_that_has_moved_is_disputed_and_bends_nothing(group, moved_m):
    mine = Mine.straight(group, 200)
    route = mine.end_to_end()
    before = [
        *mine.sums(route, 4),
        *mine.sums(route, 5, 1),
        mine.conditional((0, 0), route[0]),
        mine.prior(0, route[0]),
    ]
    graph = Graph(group, before)
    assert not graph.belief().disputed
    mine.move(12, np.eye(group.dim)[0] * moved_m)
    [after] = mine.sums(route, 10, 2)
    amendment = mine.amendment((6,), after)
    graph.add(after)
    graph.add(amendment)
    belief, tags = graph.belief(), np.arange(25)
    assert belief.disputed == {12} and not belief.rejected
    assert belief.anonymous == {after: {12: -1}, amendment: {12: -1}}
    assert belief.map().disputed.tolist() == [12] and belief.noise_scale < 1.1
    own = replace(
        amendment, table=renamed(replace(amendment, body=after.body), np.where(tags == 12, 99, tags)).table
    )
    unbent = belief_of(group, [*before, renamed(after, np.where(tags == 12, 99, tags)), own])
    assert np.abs(belief.landmarks(tags) - unbent.landmarks(tags)).max() < 1e-4
    gap = unbent.landmarks([99])[0] - belief.landmarks([12])[0]
    assert gap @ np.linalg.solve(belief.map().covariances[12], gap) < 4
    assert_same_map(belief.map(), belief_of(group, graph.claims.values()).map())
    graph.add(replace(after))
    assert_same_map(graph.belief().map(), belief.map())
    assert not graph.belief().cold


def test_a_conditional_means_a_moved_tag_where_its_sums_have_it():
    mine = Mine.straight(GROUPS[2], 80)
    route = mine.end_to_end()
    first, second = mine.sums(route, 2)
    tags = (*first.body.landmarks[-5:].tolist(), int(first.body.landmarks[-1]) + 1)
    seen = mine.group.to_local(mine.poses[route[10]], mine.landmarks[list(tags)])
    root = np.linalg.qr(mine.group.generators(seen).reshape(-1, 3))[0].T * 100
    pin = Claim((5,), Kind.CONDITIONAL, sighted(mine.group, (0, 800), tags, seen, root))
    mine.move(tags[-1], np.array([0.8, 0.0]))
    pieces = [mine.path(robot, route, 2) for robot in range(12)]
    belief = belief_of(mine.group, [first, second, pin, *pieces])
    assert belief.anonymous == {second: {tags[-1]: -1}}
    assert np.abs(belief.landmarks(tags[:-1]) - seen[:-1]).max() < 0.1


def test_a_conditional_means_the_twin_that_it_saw_though_another_sum_shares_more_with_it():
    mine = Mine.straight(GROUPS[2], 80)
    route = mine.end_to_end()
    first, second = mine.sums(route, 2)
    twin = int(second.body.landmarks[len(np.intersect1d(first.body.landmarks, second.body.landmarks))])
    tags = (*first.body.landmarks[-5:].tolist(), twin)
    seen = mine.group.to_local(mine.poses[route[10]], mine.landmarks[list(tags)])
    root = np.linalg.qr(mine.group.generators(seen).reshape(-1, 3))[0].T * 100
    pin = Claim((5,), Kind.CONDITIONAL, sighted(mine.group, (0, 800), tags, seen, root))
    ids = first.body.landmarks
    belief = belief_of(mine.group, [renamed(first, np.where(ids == ids[0], twin, ids)), second, pin])
    assert belief.disputed == {twin}
    assert np.abs(belief.landmarks(tags[:-1]) - seen[:-1]).max() < 0.1


def test_a_lone_sum_waits_for_a_pose(group):
    mine = Mine.straight(group, 40)
    [alone] = mine.sums(mine.end_to_end(), 10)
    belief = belief_of(group, [alone])
    assert belief.waiting == {alone} and not len(belief.map().ids)


def test_a_tag_on_two_walls_of_a_mine_is_disputed(group):
    mine, claims = busy_mine(group, side=2, robots=6)
    ids = np.arange(len(mine.landmarks))
    ids[130] = 20
    claims = [
        renamed(claim, ids) if claim.kind is Kind.SUM else claim
        for claim in claims
        if claim.kind is not Kind.AMENDMENT
    ]
    belief = belief_of(group, claims)
    assert belief.disputed == {20} and not belief.rejected
    for place in mine.landmarks[[20, 130]]:
        gap = place - belief.landmarks([20])[0]
        assert gap @ np.linalg.solve(belief.map().covariances[20], gap) < 12


@pytest.mark.parametrize("spoilt", [1, -1], ids=["a sum", "an amendment"])
def test_a_table_with_no_least_cost_is_left_out_and_named(group, spoilt):
    mine, route, claims = tunnel(group)
    claims = [mine.conditional((0, 0), route[0]), *claims, mine.prior(0, route[0])]
    claims.append(mine.amendment((6, 0), claims[1]))
    sound, table = [claim for claim in claims if claim is not claims[spoilt]], claims[spoilt].table
    claims[spoilt] = replace(claims[spoilt], table=replace(table, information=table.information * -100))
    belief = belief_of(group, claims)
    assert belief.unsound == {claims[spoilt]}
    assert_same_map(belief.map(), belief_of(group, sound).map())


def test_an_amendment_may_take_back_some_of_what_a_sum_says(group):
    mine, route, sums = tunnel(group)
    less = replace(sums[0].table, information=sums[0].table.information * -0.5)
    claims = [mine.conditional((0, 0), route[0]), *sums, Claim((6, 0), Kind.AMENDMENT, table=less)]
    assert not belief_of(group, claims).unsound


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("size", [0.0, 1e3, 1e12])
@pytest.mark.parametrize("part", ["information", "vector", "nominal"])
def test_no_numbers_in_a_sum_give_an_error_or_a_nan(group, part, size):
    mine, route, sums = tunnel(group)
    noise = mine.rng.normal(size=len(getattr(sums[1].table, part))) * size
    sums[1] = replace(sums[1], table=replace(sums[1].table, **{part: noise}))
    tags = belief_of(group, [*sums, mine.conditional((0, 0), route[0]), *mine.surveys(56)]).map()
    assert np.isfinite(tags.means).all() and np.isfinite(tags.covariances).all()


def test_a_solve_that_only_damping_has_stopped_has_not_converged(group):
    """A full step would still move the map by kilometres."""
    mine, route, sums = tunnel(group)
    nonsense = mine.rng.normal(size=len(sums[1].table.nominal)) * 1e3
    sums[1] = replace(sums[1], table=replace(sums[1].table, nominal=nonsense))
    assert not belief_of(group, [*sums, mine.conditional((0, 0), route[0]), *mine.surveys(56)]).converged


def test_a_closure_that_passes_only_a_wide_gate_needs_no_cold_selection(group):
    mine = Mine.straight(group, 1200)
    route = mine.end_to_end()
    ends = [mine.conditional((0, 0), route[0]), mine.conditional((1, 0), route[-1]), mine.prior(0, route[0])]
    across = group.between(mine.poses[route[0]], mine.poses[route[-1]])
    true, false = (
        Claim((7, i), Kind.DOUBTFUL, measured(group, (0, 0), (1, 0), value, 0.01, mine.rng))
        for i, value in enumerate([across, group.retract(across, np.eye(group.dof)[-1])])
    )
    belief = belief_of(group, [*mine.sums(route, 10), *ends, true, false])
    assert belief.rejected == {false} and not belief.cold


def test_a_belief_from_sums_has_the_same_digits_after_a_restart(group):
    _, claims = busy_mine(group, side=3, robots=8)
    graph = Graph(group, claims[::2])
    graph.belief()
    for claim in claims:
        graph.add(claim)
    kept, restarted = graph.belief().map(), belief_of(group, claims[::-1]).map()
    assert np.array_equal(kept.means, restarted.means)
    assert np.array_equal(kept.covariances, restarted.covariances)


@pytest.mark.parametrize(("off_m", "off_rad"), [(3.0, 0.0), (200.0, 1.5)])
def test_a_wrong_prior_among_many_needs_no_cold_selection(group, off_m, off_rad):
    _, claims = busy_mine(group, side=3, robots=12)
    prior, error = claims[-1].factor, np.eye(group.dof)[[0, -1]].T @ [off_m, off_rad]
    wrong = replace(claims[-1], factor=replace(prior, pose_values=group.retract(prior.pose_values, error)))
    belief = belief_of(group, [*claims[:-1], wrong])
    assert belief.rejected == {wrong} and not belief.cold
    assert_same_map(belief.map(), belief_of(group, claims[:-1]).map())
