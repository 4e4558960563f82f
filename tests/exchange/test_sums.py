import itertools
import random
import sqlite3
from contextlib import closing

import pytest

from driftmap.exchange import Exchange, MemoryArchive, SqliteArchive
from driftmap.exchange.routing.vicinity import Vicinity
from driftmap.exchange.storage.sums import Difference, Sums
from driftmap.model.errors import InputError
from driftmap.model.messages import Increment, Record
from tests.exchange.network import Network
from tests.exchange.test_records import measure


def overwrite(bodies):
    """Bodies are cells of four bytes, each a key and a value. Like a real sum, it stops growing."""
    cells = {body[i : i + 2]: body[i + 2 : i + 4] for body in bodies for i in range(0, len(body), 4)}
    return b"".join(key + value for key, value in sorted(cells.items()))


def overwriting(earlier, runs):
    return [*map(overwrite, runs)]


def cells(chance, count, keys):
    return b"".join(key.to_bytes(2) + chance.randbytes(2) for key in chance.sample(range(keys), count))


class Overwriting(Network):
    compose = staticmethod(overwriting)


def agree(network):
    first, *others = (network.sums[robot] for robot in network.nodes)
    return all(sums == first for sums in others)


def received(network, robot):
    counts = network.nodes[robot].status(network.now_s)["sum_bytes"]
    return counts["new"] + counts["repeated"]


def tunnel(count, kind=Network, **quality):
    """Each robot hears three on either side."""
    network = kind(count)
    for a in range(count):
        for b in range(a + 1, min(a + 4, count)):
            network.link(a, b, kbps=100, delay=0.005, **quality)
    network.run(15)
    return network


def test_fresh_increments_reach_each_robot_once_and_quickly():
    network, chance = tunnel(30, loss=0.05), random.Random(1)
    for turn in range(100):
        network.append(turn % 30, 2**47 + turn % 30, chance.randbytes(80))
        network.run(0.05)
    assert network.run_until(lambda: agree(network), 10) < 2
    assert len(network.sums[0]) == 30
    assert sum(received(network, robot) for robot in range(30)) < 1.15 * 29 * 100 * 80


@pytest.mark.parametrize("versions", [1, 9])
def test_a_large_difference_is_passed_on_while_it_arrives(versions):
    network = Network(12)
    network.chain(range(1, 12), kbps=100)
    if versions == 1:
        network.link(0, 1, kbps=100)
    network.run(10)
    for _ in range(versions):
        network.append(0, 5, random.Random(1).randbytes(36_000 // versions))
    network.link(0, 1, kbps=100)
    assert network.run_until(lambda: agree(network), 60) < 9  # Each of the 11 hops takes 3 s.


@pytest.mark.parametrize("missed", [3, 40, 700])
def test_a_robot_that_lags_gets_one_difference_however_much_it_missed(missed):
    network, chance = Overwriting(2), random.Random(missed)
    network.link(0, 1)
    network.append(0, 7, cells(chance, 2000, 2000))
    for _ in range(1500):
        network.append(0, 7, cells(chance, 10, 100))
        network.run(0.02)
    network.run_until(lambda: agree(network), 60)
    network.link(0, 1, up=False)
    network.run(40)
    for _ in range(missed):
        network.append(0, 7, cells(chance, 10, 100))
    before = received(network, 1)
    network.link(0, 1)
    network.run_until(lambda: agree(network), 10)
    assert received(network, 1) - before <= 400


def test_a_neighbour_that_skipped_the_round_versions_still_sends_only_what_changed():
    network, chance = Overwriting(3), random.Random(1)
    network.chain(range(3))
    network.append(0, 7, cells(chance, 2000, 2000))
    for last, leaving in (509, (0, 1)), (523, (0, 2)), (530, None):
        while network.archives[0].sums.held(7) < last:
            network.append(0, 7, cells(chance, 10, 100))
            network.run(0.1)
        network.run(5)
        if leaving:
            network.link(1, 2, up=False)
            network.link(0, 2)
            network.link(*leaving, up=False)
            network.run(40)
    network.link(0, 1)
    network.run(5)
    before = received(network, 2)
    network.link(1, 2)
    network.run_until(lambda: agree(network), 10)
    assert received(network, 2) - before <= 400


def test_robots_that_caught_up_at_different_moments_share_a_boundary(monkeypatch):
    monkeypatch.setattr(Vicinity, "hearers", lambda vicinity, robot: {9})  # No link is a bridge.
    network, chance = Overwriting(3), random.Random(1)
    for _ in range(40):
        network.append(0, 7, cells(chance, 100, 2000))
    network.run(15)
    for robot in (1, 2):
        network.link(0, robot)
        network.run(3)
        network.link(0, robot, up=False)
        for _ in range(2):
            network.append(0, 7, cells(chance, 10, 100))
    before = received(network, 1)
    network.link(1, 2)
    network.run_until(lambda: network.sums[1] == network.sums[2], 10)
    assert before > 5000 and received(network, 1) - before == 80


def test_a_link_that_is_down_every_other_second_clears_a_backlog_and_keeps_up():
    network, chance, made = Overwriting(3), random.Random(1), []
    network.link(0, 1, kbps=100)
    for second in range(80):
        network.link(1, 2, up=second >= 30 and second % 2 == 0, kbps=100, loss=0.05)
        for sum_ in chance.sample(range(100), 30):
            network.append(0, sum_, cells(chance, 12, 100))
        made.append({sum_: version for sum_, (version, _) in network.sums[0].items()})
        measure(network, 1)
    assert all(network.sums[2][sum_][0] >= version for sum_, version in made[-15].items())
    assert network.nodes[2].reachable == {0, 1, 2}


def test_a_transfer_goes_on_from_another_neighbour():
    network = Network(3)
    network.link(0, 1)
    for _ in range(10):
        network.append(0, 1, random.Random(1).randbytes(6000))
    network.run(5)
    network.link(0, 2, kbps=100)
    network.run_until(lambda: received(network, 2) > 30_000, 10)
    network.link(0, 2, up=False)
    network.link(1, 2, kbps=100)
    network.run_until(lambda: agree(network), 10)
    assert received(network, 2) < 63_000


def test_links_share_a_backlog():
    network, chance = Network(4), random.Random(1)
    network.chain(range(3))
    for sum_ in [*range(100)] * 10:
        network.append(0, sum_, chance.randbytes(100))
    network.run(20)
    for robot in range(3):
        network.link(robot, 3, kbps=100)
    assert network.run_until(lambda: agree(network), 20) < 4.5  # One link needs 8 s.


def test_absorbed_sums_go_at_any_remove_and_come_back_only_when_newer():
    network = Network(3)
    network.chain(range(3))
    network.append(0, 1, b"a")
    network.run(5)
    network.link(1, 2, up=False)
    network.append(0, 2, b"ab", absorbs=((1, 1),))
    network.append(0, 3, b"abc", absorbs=((2, 1),))
    network.run(40)
    network.link(1, 2)
    network.run(5)
    assert agree(network) and network.sums[2] == {3: (1, b"abc")}
    assert received(network, 1) < 40

    loner = MemoryArchive()
    loner.sums.add(Difference(1, 0, 2, b"ax"))
    network.start(2, loner)
    network.run(5)
    assert agree(network) and network.sums[0] == {3: (1, b"abc"), 1: (2, b"ax")}


@pytest.mark.parametrize(("absorbed", "newest"), [(1, 2), (2, 3), (1, 3), (5, 6), (40, 42)])
def test_a_sum_that_grew_beyond_its_copy_comes_back_however_it_is_cut(absorbed, newest):
    network, loner = Network(3), MemoryArchive()
    network.chain(range(3))
    network.append(0, 2, b"a" * absorbed, absorbs=((1, absorbed),))
    network.run(5)
    for version in range(newest):
        loner.sums.add(Difference(1, version, version + 1, b"a"))
    network.start(2, loner)
    network.run(5)
    assert agree(network) and network.sums[0][1] == (newest, b"a" * newest)


def test_a_sum_stays_small_and_shares_boundaries_with_any_older_copy():
    chance, sums, older = random.Random(1), Sums(), []
    for version in range(1, 28_801):
        sums.add(Difference(1, version - 1, version, cells(chance, 5, 50)))
        sums.thin(1, overwriting)
        assert len(sums.rows[1]) < 100
        if chance.random() < 0.01:
            older.append(sums.kept_versions(1))
    for kept_versions in older:
        start = max(
            (kept_version for kept_version in kept_versions if sums.has_boundary(1, kept_version)), default=0
        )
        assert 28_800 - start <= 2 * (28_800 - kept_versions[0]) + 32


@pytest.mark.parametrize("seed", range(12))
def test_every_robot_ends_with_every_sum_whatever_the_links_and_disks_do(seed):
    chance, network = random.Random(seed), Network(7, seed=seed)
    truth, backups = {}, {}
    quality = {"kbps": 100, "loss": 0.2, "duplicate": 0.1, "reorder": 0.1}
    for _ in range(250):
        a, b = chance.sample(range(7), 2)
        draw = chance.random()
        if draw < 0.2:
            network.link(a, b, up=chance.random() < 0.4, **quality)
        elif draw < 0.23:
            backups[a] = network.archives[a].copy()
        elif draw < 0.26 and a > 1:
            network.start(a, chance.choice([network.archives[a], backups.get(a, MemoryArchive()).copy()]))
        elif draw < 0.29 and len(own := [s for s in truth if s % 2 == a % 2]) > 1:
            keeper, gone = chance.sample(own, 2)
            version, body = truth.pop(gone)
            network.append(a % 2, keeper, body, ((gone, version),))
            truth[keeper] = truth[keeper][0] + 1, truth[keeper][1] + body
        else:
            sum_ = chance.choice([*truth, chance.getrandbits(48)])
            for _ in range(chance.choice([1, 1, 1, 20])):
                network.append(
                    sum_ % 2, sum_, body := chance.randbytes(chance.choice([0, 5, 5, 80, 80, 600]))
                )
                version, before = truth.get(sum_, (0, b""))
                truth[sum_] = version + 1, before + body
        network.run(chance.expovariate(3))
    network.chain(range(7), **quality)
    network.run_until(lambda: all(sums == truth for sums in network.sums.values()), 200)
    network.run(10)
    assert all(node.in_sync and not node.lacking_bytes for node in network.nodes.values())


def test_a_robot_is_in_sync_only_once_it_holds_what_its_neighbours_do():
    network = Network(2)
    for sum_ in range(30):
        network.append(0, sum_, bytes(2000))
    network.publish(Record(0, 31, 0, 0, 0, bytes(20_000)))
    network.run(5)
    assert not network.nodes[0].in_sync
    network.link(0, 1, kbps=100, loss=0.2)
    network.run_until(lambda: network.nodes[1].in_sync, 30, step_s=0.01)
    assert agree(network) and len(network.live[1]) == 1
    assert network.nodes[1].reach().hops == {0: 1, 1: 0}
    network.link(0, 1, up=False)
    network.run(12)
    assert not network.nodes[1].in_sync


def test_an_increment_waits_until_the_disk_has_it():
    network = Network(2, all_linked=True)
    network.archives[0].on_secure = lambda differences: False
    network.append(0, 1, b"a")
    network.run(5)
    assert network.sums == {0: {}, 1: {}}
    network.archives[0].on_secure = None
    network.run(5)
    assert network.sums[1] == {1: (1, b"a")}
    with pytest.raises(ValueError, match="version 3"):
        network.nodes[0].append([Increment(1, 3, b"")])


def test_sums_outlast_a_restart_on_a_disk_that_stops_growing(tmp_path):
    chance, path = random.Random(1), tmp_path / "archive"
    with closing(SqliteArchive(path)) as archive:
        for version in range(1, 20_001):
            archive.sums.add(Difference(1, version - 1, version, cells(chance, 20, 300)))
            archive.sums.thin(1, overwriting)
            if version % 50 == 0:
                archive.save()
        Exchange(0, 1, archive, b"", overwriting).append([Increment(2, 1, b"kept", ((3, 9),))])
        body = overwrite(archive.sums.wholes()[0].bodies)
    assert path.stat().st_size < 600_000  # The increments came to 1.6 MB.
    with closing(SqliteArchive(path)) as archive:
        assert {new.sum: overwrite(new.bodies) for new in archive.sums.wholes()} == {1: body, 2: b"kept"}
        assert archive.sums.versions == {1: 20_000, 2: 1, 3: 9}


def test_an_archive_from_before_sums_keeps_its_records(tmp_path):
    path, records = tmp_path / "archive", [Record(0, topic, 0, 9, 0, b"old") for topic in (0, 8)]
    with closing(SqliteArchive(path)) as archive:
        Exchange(0, 1, archive, b"").publish(records)
    with closing(sqlite3.connect(path)) as database:
        database.executescript("DROP TABLE IF EXISTS sums; PRAGMA user_version = 4")
    for life in (2, 3):
        with closing(SqliteArchive(path)) as archive:
            assert (list(archive.live()), archive.sums.held(1)) == (records, life - 2)
            Exchange(0, life, archive, b"").append([Increment(1, life - 1, b"new")])


def test_an_archive_that_another_program_has_open_is_left_alone(tmp_path):
    path = tmp_path / "archive"
    with closing(SqliteArchive(path)) as archive:
        Exchange(0, 1, archive, b"").append([Increment(1, 1, b"a")])
    with closing(sqlite3.connect(path)) as viewer:
        viewer.execute("SELECT * FROM sums").fetchall()
        with pytest.raises(InputError, match="another program has"):
            SqliteArchive(path)
    with closing(SqliteArchive(path)) as archive:
        assert archive.sums.held(1) == 1


def test_in_a_large_group_a_short_backlog_is_offered_over_few_links_and_a_long_one_fetched_over_many():
    network, chance = Network(31), random.Random(1)
    for a, b in itertools.combinations(range(30), 2):
        network.link(a, b, up=b - a <= 6)
    for sum_ in [*range(100)] * 10:
        network.append(30, sum_, chance.randbytes(100))
    network.run(20)
    for robot in range(6):
        network.link(robot, 30)
    assert network.run_until(lambda: agree(network), 20) < 8  # One link needs 9 s.

    network.kill(30)
    network.run(10)
    (archive := network.archives[0]).sums.add(Difference(500, 0, 9, bytes(100)))
    network.start(0, archive)
    network.run(4)
    assert agree(network)
    peers = [peer for node in network.nodes.values() for peer in node._peers.values()]
    assert sum(500 in peer._offers.told for peer in peers) < len(peers) / 2


@pytest.mark.parametrize("missed", [1, 8])
def test_what_a_tree_has_missed_does_not_wait_at_every_hop_behind_the_next_increment(missed):
    network = tunnel(46)
    for _ in range(10):
        network.append(0, 7, bytes(20))
    network.run(5)
    network.archives[0].sums.add(Difference(7, 2, 10 + missed, bytes(20 * (8 + missed))))  # From elsewhere.
    network.append(0, 7, bytes(20))
    assert network.run_until(lambda: network.sums[45][7][0] == 11 + missed, 20) < 3
