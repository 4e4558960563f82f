import msgspec
import numpy as np
import pytest

from driftmap.engines.clustered.chain.fit import alignment
from driftmap.engines.clustered.contract import Cover, Subject, Term
from driftmap.engines.clustered.path.view import PathView
from driftmap.gaussian.factor import Kind
from driftmap.gaussian.message import Gaussian
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting, Start, Survey
from driftmap.model.ranges import without
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.owner import Judge, Loads, Nowhere, Owner, numbered, with_prior
from tests.open_bugs import open_bug

DIMS = pytest.mark.parametrize("dim", [2, 3])


class Elsewhere(Nowhere):
    def near(self, landmarks, keeps_up=False):
        raise AssertionError("the sums have changed since, so nothing may depend on them")


def is_right(owner, limit_m=0.001):
    assert owner.covered() == list(range(owner.fed))
    worst, least, most = Judge([owner]).errors()
    assert worst < limit_m and least > 0.995 and most < 1.01
    return True


def step_into(log, pose):
    return next(m for m in log if isinstance(m, Odometry) and m.to == pose)


def prior_on(dim, pose, sideways_m=0.0):
    group = GROUPS[dim]
    value = group.exp(np.eye(group.dof)[0] * 0.05 * pose + np.eye(group.dof)[1] * sideways_m).tolist()
    return PosePrior(seq=0, t=1e3, pose=pose, value=value, sigma=[0.02] * dim + [0.002] * (group.dof - dim))


@DIMS
def test_a_tagged_tunnel_is_summed_and_matches_the_batch(dim):
    owner = Owner(dim, with_prior(dim, drive(dim, 1000, start_m=8.0))).feed()
    assert is_right(owner) and not owner.bodies() and len(owner.bodies(Subject.CONDITIONAL)) == 1


@DIMS
def test_raw_pieces_stay_right_when_a_survey_bends_them(dim):
    far = Survey(seq=0, t=1e3, landmark=12, value=tag_at(dim, 12, 25.0).tolist(), sigma=[0.005] * dim)
    log = with_prior(dim, [*drive(dim, 1500, step_m=0.2, spacing_m=25.0, turn_rad=0.001), far])
    owner = Owner(dim, log, may_sum=False).feed()
    assert is_right(owner) and not owner.terms


def test_path_that_odometry_alone_leads_from_tag_to_tag_stays_raw():
    log = drive(2, 400, step_m=0.2, spacing_m=25.0, turn_rad=0.0002, scale=2.5)
    owner = Owner(2, with_prior(2, log)).feed()
    assert is_right(owner) and not owner.terms


def test_an_untagged_stretch_is_raw_between_two_summed_ones():
    log = [m for m in drive(2, 2000) if not (isinstance(m, Sighting) and 700 < m.pose < 1300)]
    owner = Owner(2, with_prior(2, log)).feed()
    assert is_right(owner)
    assert [owner.path.is_summed(pose) for pose in (100, 1000, 1900, 2000)] == [True, False, True, None]


@pytest.mark.parametrize("tags", [30, 60])
def test_a_chamber_with_many_tags_in_view_is_summed_like_a_tunnel(tags):
    rng, sigma = np.random.default_rng(0), [0.05, 0.01]
    places = np.array([[3 + 24 * (n / tags - 0.5), (-8, -3, 3, 8)[n % 4]] for n in range(tags)])
    log = [m for m in drive(2, 120) if isinstance(m, Odometry)] + [
        Sighting(
            seq=0, t=pose / 20, pose=pose, landmark=tag, value=rng.normal(value, sigma).tolist(), sigma=sigma
        )
        for pose in range(120)
        for tag, value in enumerate(GROUPS[2].polar(places - [0.05 * pose, 0])[0])
    ]
    owner = Owner(2, with_prior(2, sorted(log, key=lambda m: m.t))).feed(batch_size=10 * tags)
    assert is_right(owner) and len(owner.terms) == 1 and not owner.bodies()


def flushed_often():
    owner = Owner(2, with_prior(2, drive(2, 700)))
    for until in np.sort(np.random.default_rng(0).integers(300, len(owner.log), 40)).tolist():
        owner.feed(until)
    return owner.feed()


def test_flushing_at_any_moment_changes_no_answer():
    assert is_right(flushed_often())


@open_bug("records stay raw", "after raw path, each short piece leaves a raw step")
def test_nor_does_it_leave_records():
    assert sum(map(len, flushed_often().bodies())) < 300, "records stay raw"


def test_a_query_changes_nothing():
    asked, quiet = (Owner(2, with_prior(2, drive(2, 700))) for _ in range(2))
    for until in range(350, len(asked.log), 350):
        drafted = asked.feed(until, flush=False).path.drafts(asked.view)
        assert drafted.terms and not drafted.has_unissued
    asked.feed(), quiet.feed()
    assert asked.records == quiet.records
    assert [t.cover.ranges.tolist() for t in asked.terms] == [t.cover.ranges.tolist() for t in quiet.terms]


@DIMS
@pytest.mark.parametrize("may_sum", [True, False])
def test_late_pins_need_no_new_term(dim, may_sum):
    log = with_prior(dim, drive(dim, 800))
    owner = Owner(dim, log, may_sum).feed()
    terms = len(owner.terms)
    for pose in (420, 400, 410, 15, 799):
        log.append(prior_on(dim, pose))
        numbered(log)
        owner.feed()
    assert is_right(owner) and len(owner.terms) == terms


@pytest.mark.parametrize("keeps_notes", [True, False])
@pytest.mark.parametrize("may_sum", [True, False])
def test_a_restart_issues_nothing_twice(keeps_notes, may_sum):
    owner = Owner(2, with_prior(2, drive(2, 1200)), may_sum)
    for until in (1500, 2900):
        owner.feed(until, flush=False).restart(keeps_notes)
        assert not keeps_notes or until - owner.path.last_seq < 800
    records = owner.feed().records
    owner.restart(keeps_notes)
    step = owner.step(True)
    assert is_right(owner) and not step.terms and not step.drafts and owner.records == records


@pytest.mark.parametrize("may_sum", [True, False])
def test_an_empty_disk_is_fed_again_without_a_new_record(may_sum):
    owner = Owner(2, with_prior(2, drive(2, 1200)), may_sum).feed(3000)
    records, owner.fed = owner.records, 0
    owner.restart(keeps_notes=False)
    assert owner.feed(1000).feed(3000).records == records
    assert is_right(owner.feed())


def test_an_empty_disk_keeps_its_records_while_the_sums_are_yet_to_come():
    owner = Owner(2, with_prior(2, drive(2, 400))).feed()
    records, owner.terms, owner.fed = owner.records, [], 0
    owner.restart(keeps_notes=False)
    assert owner.feed(0).records == records


def test_an_empty_disk_that_is_fed_something_else_notices():
    owner = Owner(2, with_prior(2, drive(2, 1200)), may_sum=False).feed()
    owner.records = [record for record in owner.records if record.subject == Subject.PIECE]
    owner.restart(keeps_notes=False)
    assert owner.path.differs_by() is None
    owner.log = with_prior(2, drive(2, 500, seed=1, spacing_m=5.0))
    owner.fed = len(owner.log)
    owner.restart(keeps_notes=False)
    assert owner.path.differs_by() is not None


@pytest.mark.parametrize("was_sent", [True, False])
def test_a_gap_is_filled_with_context_on_both_sides(was_sent):
    owner = Owner(2, with_prior(2, drive(2, 1500))).feed()
    lost = [owner.terms.pop(at) for at in (6, 4, 3)]  # The third piece, and the joint on each side.
    owner.restart()
    if was_sent:
        owner.lacking = without(np.array([[1, owner.fed - 1]]), owner.summed)
    assert is_right(owner.feed()) and all(len(term.cover.ranges) for term in lost)
    assert bool(owner.bodies()) == was_sent


def test_raw_path_is_pinned_to_a_sum_that_comes_back():
    log = with_prior(2, drive(2, 900))
    owner = Owner(2, log).feed(step_into(log, 600).seq, flush=False)
    summed, owner.lacking, owner.may_sum = (
        owner.terms,
        np.array([[1, owner.terms[0].cover.ranges[-1, 1]]]),
        False,
    )
    owner.terms = []
    owner.feed()
    owner.terms, owner.summed, owner.lacking = summed, owner.lacking, owner.lacking[:0]
    assert is_right(owner.feed()) and owner.path.is_summed(299) and not owner.path.is_summed(300)


def test_a_closure_pulls_the_same_through_later_path_and_pins():
    log = with_prior(2, drive(2, 700))
    owner = Owner(2, log).feed(step_into(log, 60).seq)
    group, before = owner.group, Judge([Owner(2, log).feed()]).paths[0].means
    value = group.retract(group.between(before[50], before[400]), np.array([0.02, 0.1, 0.02]))
    closure = Closure(
        seq=0, t=1e3, pose=50, peer=0, peer_pose=400, value=value.tolist(), sigma=[0.05, 0.05, 0.01]
    )
    judge = Judge([Owner(2, numbered([*log, closure, prior_on(2, 405)])).feed()])
    means = judge.paths[0].means
    residual, *slopes = group.pose_residual(means[50], means[400], value)
    forces = np.array([-slope.T @ (residual / np.square(closure.sigma)) for slope in slopes])

    def pull(end, pose):
        message = owner.path.window(pose, pose, Nowhere()).passed_on(
            0, np.array([pose]), forces[end : end + 1]
        )
        # The first pose bears what is left of both ends' forces.
        points = group.to_local(means[0], judge.map.means[message.landmarks])
        vector = message.vector[: points.size].reshape(-1, 2) @ alignment(message.points, points)[0].T
        vector = np.append(vector, -vector.ravel() @ group.generators(points).reshape(-1, 3))
        message = Gaussian(message.landmarks, points, None, vector, {(0, 0): group.identity()})
        owner.terms.append(Term(Cover(), (message,)))
        owner.forces = Loads(np.array([50, 400])[: end + 1], forces[: end + 1])

    pull(0, 50)
    owner.feed(len(log))
    pull(1, 400)
    log += [msgspec.structs.replace(closure, peer=1), prior_on(2, 405)]  # It would flood one to itself too.
    numbered(log)
    assert Judge([owner.feed()], judge.batch).errors()[0] < 0.0003


@DIMS
def test_a_conditional_is_renewed_only_for_a_force_that_shows_and_never_for_a_restart(dim):
    owner = Owner(dim, numbered([*with_prior(dim, drive(dim, 400)), prior_on(dim, 200)]))
    owner.pins = [200]  # As a robot's view has every pose that a record names.
    first = owner.feed().bodies(Subject.CONDITIONAL)

    def under(force):
        owner.forces = Loads(np.array([205]), force * np.eye(owner.group.dof)[:1])
        owner.step(True)
        bodies = owner.bodies(Subject.CONDITIONAL)
        owner.restart()
        assert not owner.step(True).drafts
        return bodies

    owner.surroundings = Elsewhere()
    assert under(0.05) == first != under(50.0)


def test_a_prior_holds_for_a_robot_that_has_the_newest_records_and_only_the_first_term():
    log = with_prior(2, drive(2, 400))
    owner = Owner(2, log).feed(step_into(log, 60).seq)
    [term] = owner.terms
    pins = [said for said in owner.feed().statements() if said.claim.kind is Kind.CONDITIONAL]
    assert [term.cover.holds(said.needs[:, 1]).all() for said in pins] == [True, False]
    assert is_right(owner)


def test_a_verdict_goes_with_the_record_that_had_it():
    log = with_prior(2, drive(2, 300))
    summed = Owner(2, log).feed()
    owner = Owner(2, log, may_sum=False)
    owner.path.add(log, 0.0)
    owner.fed, seq = len(log), next(m.seq for m in log[100:] if isinstance(m, Sighting))
    owner.path.step(
        PathView(owner.summed, [], False, Nowhere(), owner.forces, rejected=np.array([seq])), True
    )
    owner.summed, owner.rejected = summed.terms[0].cover.ranges, summed.rejected
    assert seq not in owner.step(True).issued.rejected


def test_a_misread_that_is_rejected_in_a_term_stays_out_of_conditionals_when_another_lifes_record_has_it():
    log = with_prior(2, drive(2, 300))
    misread = next(m for m in log if isinstance(m, Sighting) and m.pose == 150)
    owner, earlier = Owner(2, log).feed(), Owner(2, log, may_sum=False)
    earlier.pins = [149, 150]
    records = [x for x in earlier.feed().records if (x.subject, x.first) == (Subject.PIECE, 150)]
    issued = owner.last_step.issued
    issued.judge(np.array([[misread.seq] * 2]), np.array([misread.seq]))
    owner.path.absorb(records)
    assert records and misread.seq in issued.rejected


def test_a_pose_near_the_cut_waits_for_the_path_that_holds_it():
    owner = Owner(2, with_prior(2, drive(2, 400))).feed(flush=False)
    assert [owner.path.is_summed(pose) for pose in (100, 290, 350)] == [True, None, None]
    assert owner.feed().path.is_summed(399)


def test_a_parked_robot_sends_no_more_for_more_sightings():
    sizes = []
    for count in (500, 5000):
        log, rng = drive(2, 100), np.random.default_rng(0)
        last = [m for m in log if isinstance(m, Sighting) and m.pose == 99]
        for i in range(count):
            truth = GROUPS[2].polar(tag_at(2, i % 2) - [4.95, 0.0])[0]
            value = (truth + rng.normal(size=2) * last[0].sigma).tolist()
            log.append(msgspec.structs.replace(last[i % 2], value=value))
        owners = [
            Owner(2, with_prior(2, log), may_sum).feed(400).feed(batch_size=500) for may_sum in (True, False)
        ]
        assert all(map(is_right, owners))
        sizes.append((len(owners[0].terms), sum(map(len, owners[1].bodies()))))
    assert sizes[0][0] == sizes[1][0] and sizes[1][1] < 1000  # Singly they would take 40,000.


@DIMS
def test_a_pose_graph_is_cut_at_its_pins_into_few_small_records(dim):
    owner = Owner(dim, with_prior(dim, [m for m in drive(dim, 600) if isinstance(m, Odometry)]))
    owner.pins += [*range(0, 300, 2), 450]
    owner.feed()
    variables = owner.last_step.issued.variables()
    assert is_right(owner) and set(owner.pins) <= set(variables.tolist()) and len(variables) < 310
    assert len(owner.bodies()) < 8 and sum(map(len, owner.bodies())) < 300 * 2.5 * owner.group.dof + 1000


def test_ids_go_up_to_the_largest():
    most, log = 2**63 - 1, with_prior(2, drive(2, 400))
    for m in log:
        for name in {"pose", "from_", "to"} & set(m.__struct_fields__):
            setattr(m, name, most - 2**40 * (399 - getattr(m, name)))
        if isinstance(m, Sighting):
            m.landmark = most - 2**61 * m.landmark if m.landmark % 2 == 0 else m.landmark
    for may_sum in (True, False):
        owner = Owner(2, log, may_sum)
        owner.pins += [most, most - 2**42, 17]
        assert is_right(owner.feed()) and most in owner.last_step.issued.variables()


def test_a_pose_with_no_measurement_is_still_brought():
    owner = Owner(2, [Start(seq=0, t=0.0, pose=7), Start(seq=1, t=0.0, pose=9)]).feed()
    claims = [said.claim for said in owner.statements() if said.claim]
    assert [(claim.kind, claim.factor.anchor) for claim in claims] == [
        (Kind.PIECE, (0, 7)),
        (Kind.PIECE, (0, 9)),
    ]
    assert owner.covered() == [0, 1]


@DIMS
def test_false_sightings_and_repeats_are_rejected_and_a_glimpse_stays_single(dim):
    log = drive(dim, 700)
    seen = [m for m in log if isinstance(m, Sighting) and m.landmark == 2]
    seen[100].landmark, seen[200].landmark, seen[250].value[0] = 1, 900, 1e6
    glimpse = msgspec.structs.replace(seen[300], landmark=901, value=[3.0, 2.5, 0.0][:dim])
    copies = [msgspec.structs.replace(m) for m in (seen[50], seen[50], step_into(log, 30))]
    log[log.index(seen[300]) : log.index(seen[300])] = [glimpse, *copies]
    owner = Owner(dim, with_prior(dim, log)).feed()
    assert owner.left_out() == sorted(m.seq for m in (seen[100], seen[200], seen[250], *copies))
    raw = [said for said in owner.statements() if said.claim and said.claim.kind != Kind.CONDITIONAL]
    cut = [step_into(owner.log, 600).seq] * (
        dim == 3
    )  # In space the glimpse's pin is swayed by the piece's end.
    assert sorted(said.cover.ranges[0, 0] for said in raw) == [0, glimpse.seq, *cut] and is_right(owner)


@DIMS
@pytest.mark.parametrize(("slip_m", "turn"), [(0.4, 0.0), (10.0, 0.0), (5.0, 1.0)])
@pytest.mark.parametrize("pose", [150, 300, 310])
def test_a_false_step_is_rejected_and_nothing_else(dim, slip_m, turn, pose):
    log, group = with_prior(dim, drive(dim, 600, spacing_m=4.0)), GROUPS[dim]
    slip = np.eye(group.dof)[0] * slip_m + np.eye(group.dof)[-1] * turn
    step_into(log, pose).value = group.retract(np.array(step_into(log, pose).value), slip).tolist()
    owner = Owner(dim, log).feed()
    assert owner.left_out() == [step_into(log, pose).seq] and is_right(owner)


def test_steps_that_no_sighting_tells_apart_are_left_to_the_judge():
    # It is 25 cm further on than three steps say. A jump in any of them would tell them apart.
    before, after = drive(2, 600), drive(2, 600, seed=1, start_m=0.25)
    log = [m for m in before if (m.pose if isinstance(m, Sighting) else m.to - 3) < 150]
    log = with_prior(2, log + [m for m in after if (m.pose if isinstance(m, Sighting) else m.from_) >= 152])
    owner = Owner(2, log).feed()
    doubted = [s.cover.ranges[0, 0] for s in owner.statements() if s.claim and s.claim.kind == Kind.DOUBTFUL]
    assert sorted(doubted) == [0, *(step_into(log, pose).seq for pose in (150, 151, 152))]
    assert not owner.left_out() and owner.covered() == list(range(len(log)))


def test_those_steps_are_all_rejected_if_they_alone_are_unlike_the_rest():
    log = with_prior(2, [m for m in drive(2, 600) if not (isinstance(m, Sighting) and m.pose in (150, 151))])
    for pose in 150, 151, 152:
        step_into(log, pose).value[0] += 0.25 / 3
    assert Owner(2, log).feed().left_out() == [step_into(log, pose).seq for pose in (150, 151, 152)]


@pytest.mark.parametrize("slip_m", [0.25, 1.0])
def test_of_those_steps_one_that_leaps_is_rejected(slip_m):
    log = with_prior(2, [m for m in drive(2, 600) if not (isinstance(m, Sighting) and m.pose in (150, 151))])
    step_into(log, 151).value[0] += slip_m
    assert Owner(2, log).feed().left_out() == [step_into(log, 151).seq]


def test_lost_odometry_rejects_nothing():
    log = with_prior(2, drive(2, 600))
    step_into(log, 200).value, step_into(log, 200).sigma = [-20.0, 3.0, 3.0], [100.0] * 3
    owner = Owner(2, log).feed()
    assert (
        not owner.left_out() and is_right(owner) and owner.path.is_summed(199) and owner.path.is_summed(200)
    )


def test_a_tag_that_moves_is_in_two_pieces_and_the_later_is_raw():
    log = drive(2, 900, spacing_m=4.0)
    for m in log:
        if isinstance(m, Sighting) and m.landmark == 5 and m.pose >= 420:
            m.value = (
                GROUPS[2].polar(GROUPS[2].cartesian(np.array(m.value)) + np.array([0.5, 0.0]))[0].tolist()
            )
    owner = Owner(2, with_prior(2, log)).feed()
    assert not owner.left_out()
    assert [owner.path.is_summed(pose) for pose in (419, 420, 880)] == [True, False, True]
