"""Custody by itself: real tables and real rules, over a radio that is only a list of who hears whom."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.contract import PathTerm
from driftmap.engines.clustered.evidence.shared import OneRobots
from driftmap.engines.clustered.sums.absences import AWAY_S
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.custodian import TIDY_S, Custodian
from driftmap.engines.clustered.sums.delivery import Delivery
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.sums.membership import Membership
from driftmap.engines.clustered.sums.restating import share_of
from driftmap.engines.clustered.wire import sums
from driftmap.engines.clustered.wire.terms import Addressed, Reassembly, letters_of
from driftmap.gaussian.message import Gaussian
from driftmap.model.messages import SumNews
from tests.engines.clustered import tunnel

TAGS = tunnel.tags(300, 2, np.random.default_rng(0))


class Robot:
    def __init__(self, number, at):
        self.number, self.at, self.life, self.issued = number, at, 0, 0
        self.logs, self.gone, self.notes, self.flooded = {}, {}, {}, {}
        self.start()

    def start(self):
        self.life += 1
        self.holdings, self.told = Holdings(self.number), {}
        self.custodian = Custodian((self.number, self.life), self.holdings)
        self.delivery = Delivery(self.number, 2, self.holdings, self.custodian)
        self.delivery.resume(self.notes)
        for body in filter(None, self.flooded.values()):
            self.delivery.adopt(body, is_flooded=True)
        self.tell()

    def tell(self):
        for log in list(self.logs.values()):
            self.gone.update(pair for increment in log for pair in increment.absorbs)
        self.logs = {name: log for name, log in self.logs.items() if len(log) > self.gone.get(name, 0)}
        news = [SumNews(name, self.told.pop(name), (), True) for name in set(self.told) - set(self.logs)]
        for name, log in self.logs.items():
            if len(log) > (known := self.told.get(name, 0)):
                news.append(SumNews(name, len(log), tuple(increment.body for increment in log[known:])))
                self.told[name] = len(log)
        self.holdings.add(news)

    def drive(self, membership, rng):
        """Each piece has seqs 1 to 99 of its hundred, and its joint has the one before."""
        ids, first = np.arange(self.at, self.at + 5), 100 * self.issued
        piece = tunnel.message(ids, TAGS[ids], rng)
        weak = Gaussian(piece.landmarks, piece.points, piece.information / 50, piece.vector)
        needs = [(self.number, first - 1), (self.number, first + 1)]
        joint = tunnel.term(first, first, weak, needs=needs) if first else None
        self.delivery.add_path(
            PathTerm(tunnel.term(first + bool(first), first + 99, piece), joint), membership
        )
        self.at, self.issued = (self.at + 2) % (len(TAGS) - 5), self.issued + 1


class Fleet:
    def __init__(self, count, seed, loss=0.2):
        self.draw, self.rng, self.loss = random.Random(seed), np.random.default_rng(seed), loss
        self.robots = [Robot(number, number * 290 // count) for number in range(count)]
        self.groups, self.now_s, self.post = [self.robots], 0.0, []

    def run(self, seconds, driving):
        for _ in range(seconds):
            self.now_s += 1
            post, self.post = self.post, []
            for group in self.groups:
                for robot in group:
                    self._step(robot, group, driving, post)
                for robot in group:
                    self._hear(robot, self.draw.choice(group))

    def _step(self, robot, group, driving, post):
        hops = {other.number: abs(other.at - robot.at) // 20 for other in group}
        membership = Membership((robot.number, robot.life), hops, {r.number: r.life for r in group}, True)
        if driving and (self.now_s + robot.number) % 5 == 0:
            robot.drive(membership, self.rng)
        sent = robot.delivery.step(membership, self.now_s, expects_more=False, at_rest=not driving)
        robot.notes = {key: value for key, value in (robot.notes | sent.notes).items() if value}
        robot.flooded |= {draft.first: draft.body for draft in sent.drafts}
        for letter in post:
            if letter.recipient == robot.number and letter.sender in hops and self.draw.random() > self.loss:
                robot.custodian.offer(letter.sender, Reassembly().read(letter), self.now_s)
        step = robot.custodian.step(membership, self.now_s)
        self.post += sent.letters + step.letters
        for increment in step.increments + (robot.custodian.tidy(membership, self.now_s) if driving else []):
            log = robot.logs.setdefault(increment.sum, [])
            assert increment.version == len(log) + 1
            theirs = [
                pair for name, _ in increment.absorbs for old in robot.logs[name] for pair in old.absorbs
            ]
            log.append(replace(increment, absorbs=(*increment.absorbs, *theirs)))  # As the exchange does.
        robot.tell()

    def _hear(self, robot, other):
        for name, log in other.logs.items():
            own = robot.logs.get(name, [])
            assert own[: len(log)] == log[: len(own)], "a sum has forked"
            robot.logs[name] = list(max(own, log, key=len))
        robot.tell()

    def split(self, count):
        shuffled = self.draw.sample(self.robots, len(self.robots))
        self.groups = [shuffled[i::count] for i in range(count)]

    def require_everything_once(self):
        """In every robot's sums, or flooded by its owner; and no two sums overlap."""
        for robot in self.robots:
            coverage = Coverage()
            for held in robot.holdings.sums.values():
                assert all(coverage.take(held.account(side).ranges.tolist()) for side in (0, 1))
            for owner in self.robots:
                for body in filter(None, owner.flooded.values()):
                    assert coverage.take(Addressed.from_bytes(body).share.account.ranges.tolist())
                assert coverage.ranges(owner.number).tolist() == [[0, 100 * owner.issued - 1]]


@pytest.mark.parametrize("seed", [0, 1, 5, 21])
def test_splits_and_restarts_lose_nothing_and_count_nothing_twice(seed):
    fleet = Fleet(6, seed)
    for _ in range(12):
        fleet.run(fleet.draw.randint(1, 25), driving=True)
        fleet.split(fleet.draw.randint(1, 3))
        fleet.draw.choice(fleet.robots).start()
    fleet.split(1)
    fleet.run(90, driving=False)
    fleet.require_everything_once()


def test_a_sum_that_takes_nothing_is_not_addressed_again():
    fleet = Fleet(1, seed=0, loss=0.0)
    fleet.run(12, driving=True)
    [robot], fleet.loss = fleet.robots, 1.0
    [name] = robot.holdings.sums
    fleet.run(5, driving=True)
    fleet.run(20, driving=False)
    fleet.run(5, driving=True)
    terms = [pending.term for pending in robot.delivery.pending.values()]
    assert any(robot.flooded.values()) and terms[0].sum == name != terms[-1].sum


def test_custodians_that_lag_in_mid_shift_are_asked_less_often_and_nothing_is_flooded():
    fleet = Fleet(3, seed=0, loss=0.0)
    fleet.run(22, driving=True)
    fleet.loss, letters = 1.0, 0
    for _ in range(120):
        fleet.run(1, driving=True)
        letters += len(fleet.post)
    assert letters < 6 * sum(len(robot.delivery.pending) for robot in fleet.robots)
    fleet.loss = 0.0
    fleet.run(15, driving=False)
    assert not any(robot.flooded or robot.delivery.pending for robot in fleet.robots)
    fleet.require_everything_once()


def test_small_sums_and_a_partitions_rivals_are_absorbed():
    fleet = Fleet(12, seed=1, loss=0.0)
    fleet.split(3)
    fleet.run(150, driving=True)
    fleet.split(1)
    fleet.run(10, driving=True)
    apart = sum(len(held.landmarks) for held in fleet.robots[0].holdings.sums.values())
    fleet.run(400, driving=True)
    fleet.run(30, driving=False)
    fleet.require_everything_once()
    together = sum(len(held.landmarks) for held in fleet.robots[0].holdings.sums.values())
    assert together < 1.5 * len(TAGS) < apart
    assert not any(body for robot in fleet.robots for body in robot.flooded.values())


def news_of(name, *terms, side=0):
    rng = np.random.default_rng(name)
    shares = [
        share_of(0, tunnel.term(*span, tunnel.message(np.arange(4), TAGS[:4], rng), needs=needs))
        for span, needs in terms
    ]
    sides = [sums.Share.empty()] * side + [sums.added(shares)]
    return SumNews(name, 1, (sums.encode(sums.Head(2, (0, 0)), *sides),))


@pytest.mark.parametrize("order", [1, -1])
def test_of_two_sums_that_overlap_only_the_larger_is_believed(order):
    holdings = Holdings(0)
    for news in [news_of(1, ((0, 99), ())), news_of(2, ((90, 299), ())), news_of(3, ((300, 309), ()))][
        ::order
    ]:
        holdings.add([news])
    assert holdings.believed() == [(2, 0), (3, 0)]
    assert holdings.ranges(0).tolist() == [[90, 309]]
    holdings.add([SumNews(2, 1, (), whole=True)])
    assert holdings.believed() == [(1, 0), (3, 0)]


def test_a_boundary_is_believed_only_with_both_its_sides():
    holdings = Holdings(0)
    holdings.add([news_of(1, ((0, 99), ())), news_of(2, ((100, 100), [(0, 99), (0, 101)]), side=1)])
    assert holdings.ranges(0).tolist() == [[0, 99]]
    holdings.add([news_of(3, ((101, 199), ()))])
    assert holdings.ranges(0).tolist() == [[0, 199]]


def test_a_long_term_goes_in_several_letters():
    body, reassembly = random.Random(0).randbytes(2500), Reassembly()
    assert [reassembly.read(letter) for letter in letters_of(0, 1, body)[::-1]] == [None, None, body]


def share_by(owner, first, last, needs=()):
    message = tunnel.message(np.arange(4), TAGS[:4], np.random.default_rng(first))
    return share_of(owner, tunnel.term(first, last, message, needs=needs))


def sum_of(name, inner, boundary=()):
    return SumNews(name, 1, (sums.encode(sums.Head(2, (9, 0)), sums.added(inner), sums.added(boundary)),))


def test_a_sum_that_one_forgetful_robot_has_filled_gives_way_however_large():
    holdings = Holdings(0)
    holdings.add([sum_of(1, [share_by(0, 0, 99), share_by(1, 0, 9)]), sum_of(2, [share_by(0, 0, 999)])])
    assert holdings.believed() == [(1, 0)]


def test_a_boundary_is_skipped_with_its_inner_side():
    holdings = Holdings(0)
    joint = share_by(1, 100, 100, [(1, 99)])
    rival = sum_of(3, [share_by(0, 0, 999), share_by(2, 0, 999)])
    holdings.add(
        [sum_of(1, [share_by(1, 0, 99)]), sum_of(2, [share_by(0, 0, 9), share_by(1, 101, 199)], [joint])]
    )
    assert holdings.ranges(1).tolist() == [[0, 199]]
    holdings.add([rival])
    assert holdings.ranges(1).tolist() == [[0, 99]]


def test_of_two_lives_terms_that_overlap_the_owner_counts_only_the_one_that_is_believed():
    terms = [share_by(1, 0, 99).account, share_by(1, 50, 199).account]
    none = np.empty((0, 2), dtype=np.int64)
    assert OneRobots([], none, terms, none).summed.tolist() == [[50, 199]]


def test_a_closures_term_needs_its_owners_path_even_if_no_sum_has_that_any_more():
    robot, force = Robot(0, 0), Gaussian(np.arange(4), TAGS[:4], None, np.ones(8))
    term = tunnel.term(50, 50, force, needs=[(0, 49), (1, 7)])
    robot.delivery.add_closures([(49, term)], Membership((0, 1), {0: 0}, {}, True), backlog=-1)
    assert robot.delivery.pending[50].term.share.account.needs.tolist() == [[0, 49, 49], [1, 7, 7]]


def test_a_boundary_ends_once_all_that_it_needs_is_in_its_own_sum():
    fleet = Fleet(1, seed=0, loss=0.0)
    [robot], had_boundary = fleet.robots, False
    for lap in range(12):
        robot.at = 0
        fleet.run(32, driving=True)
        had_boundary |= any(held.sizes[1] for held in robot.holdings.sums.values())
        if lap < 2:
            robot.start()
    fleet.run(5, driving=False)
    fleet.require_everything_once()
    [held] = robot.holdings.sums.values()
    assert had_boundary
    assert [len(held.account(side).ranges) + len(held.account(side).needs) for side in (0, 1)] == [1, 0]


def test_the_log_says_once_why_a_sum_is_dropped(caplog):
    caplog.set_level("INFO")
    holdings = Holdings(0)
    holdings.add([sum_of(0xA, [share_by(0, 0, 9)]), sum_of(0xB, [share_by(0, 0, 99), share_by(2, 0, 99)])])
    holdings.annul((0xC, 0))
    assert caplog.messages == ["10 measurements of sum a are dropped: another sum has some of the same"]


def test_the_sums_are_put_in_order_once_for_each_change(monkeypatch):
    """A fleet that is short of cores retains records of many owners, and asks for each in one step."""
    holdings, orderings, in_order = Holdings(0), [], Holdings._in_order
    monkeypatch.setattr(Holdings, "_in_order", lambda *given: orderings.append(1) or in_order(*given))
    for name in 1, 2:
        holdings.add([news_of(name, ((100 * name, 100 * name + 9), ()))])
        for _ in range(5):
            rows = holdings.coverage(holdings.believed()).rows()
        assert len(orderings) == name
    assert rows.tolist() == [[0, 100, 109], [0, 200, 209]]


@pytest.mark.parametrize(
    ("before", "during", "back_s", "is_known", "visits", "due_s"),
    [
        (400, 200, 300, True, 250, 300),
        (400, 200, 2000, True, 250, AWAY_S),
        (400, 200, 300, False, 250, 40),
        (400, 380, 300, True, 250, 40),
        (20, 10, 300, True, 250, 40),
        (400, 200, 300, True, 1, 40),
    ],
    ids=["until they return", "not for ever", "unless they lack it", "few left", "small fleet", "small sum"],
)
def test_a_sum_is_not_joined_while_robots_that_hold_it_are_away(
    before, during, back_s, is_known, visits, due_s
):
    holdings, guest = Holdings(0), news_of(1, *(((100 * n, 100 * n + 9), ()) for n in range(1, visits + 1)))
    holdings.add([news_of(2, ((0, 99), ())), *[guest] * is_known])
    custodian = Custodian((0, 0), holdings)
    for now_s in range(0, 1000, 10):
        if now_s == 40 and not is_known:
            holdings.add([guest])
        hops = dict.fromkeys(range(during if 0 < now_s < back_s else before), 1)
        if custodian.tidy(Membership((0, 0), hops, {}, in_sync=now_s >= 40), now_s):
            break
    assert due_s <= now_s <= due_s + 2 * TIDY_S


def test_a_join_lists_no_author_twice():
    fleet = Fleet(3, seed=1, loss=0.0)
    for robot in fleet.robots:
        robot.at = 0
    for groups in 3, 1, 3, 1:
        fleet.split(groups)
        fleet.run(40, driving=True)
    heads = [held.absorbed for held in fleet.robots[0].holdings.sums.values()]
    assert any(name >= 0 for names in heads for name in names), "nothing was joined"
    assert all(len(names) == len({*names}) for names in heads)
