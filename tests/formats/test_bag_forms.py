"""One drive gives the same measurements however it is stored, and whatever else its bag holds."""

import shutil
import sqlite3
from contextlib import closing

import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.model.errors import InputError
from tests.formats.bag_writer import SPACE, Drive, pose, write_bag


def read(*bags, robot=0, **settings):
    return list(open_source(*bags, overrides=settings).measurements(robot))


def is_tag(message):
    return message.child.startswith("tag")


# Each of these gives the drive's messages among others, and the settings that name the robot.


def alone(drive, other):
    return drive.messages(), {}


def on_a_shared_tf(drive, other):
    heard = [each for each in other.messages("truck/") if not each.variances]
    return [*drive.messages(), *heard, *drive.steady("map", "truck/odom", pose())], {}


def with_two_odometries_on_one_topic(drive, other):
    return [*drive.messages(), *other.messages("truck/")], {"base_frame": "base_link"}


def in_namespaces(drive, other):
    robots = {"/loader": drive, "/truck": other}
    messages = [each.but(topic=name + each.topic) for name in robots for each in robots[name].messages()]
    return messages, {"odometry": "/loader/odom"}


def beside_a_robot_with_no_namespace(drive, other):
    own = [each.but(topic="/loader" + each.topic) for each in drive.messages()]
    return own + other.messages(), {"odometry": "/loader/tf", "tags": "/loader/tf"}


def with_its_detector_in_a_namespace(drive, other):
    return [each.but(topic="/camera/tf") if is_tag(each) else each for each in drive.messages()], {}


def with_its_transforms_relayed(drive, other):
    return [each.but(topic="/loader" + each.topic) for each in drive.messages() if not is_tag(each)] + [
        each for each in drive.messages() if not each.variances
    ], {}


def detected_twice_and_in_bundles(drive, other):
    own = drive.messages()
    listed = [each.but(topic="/found", ids=(int(each.child[-1]),)) for each in own if is_tag(each)]
    bundles = [x.but(ids=(*x.ids, 50), value=SPACE.compose(x.value, pose(0.6))) for x in listed]
    return own + bundles + listed, {"tags": "/tf,/found"}


def with_a_driver_that_names_no_base(drive, other):
    return [each.but(child="odom") if each.variances else each for each in drive.messages()], {}


def clutter(drive, rng):
    """Transforms that look like detections, and are none."""
    lots = [
        drive.steady("map", "odom", pose(3.0, yaw=0.2)),
        drive.steady("map", "tag36h11:3", pose(*drive.tags[3] + 0.5)),
        [x.but(value=pose(z=x.t / 10)) for x in drive.steady("base_link", "mast_stage_2", pose())],
        drive.steady("base_link", "tag36h11:77", pose(-1.0)),
    ]
    return [each for lot in lots if rng.random() < 0.6 for each in lot]


# Each of these stores messages, and gives the path that a user would name.


def as_ros1(folder, messages, rng):
    return write_bag(folder / "a.bag", messages, "ros1", rng.random() < 0.5)


def as_split_ros1(folder, messages, rng):
    for part in range(11):  # They overlap, and the tenth sorts before the second as text.
        some = [each for each in messages if part - 0.1 <= (each.t + each.late_s) / 0.75 < part + 1]
        write_bag(folder / f"loader_{part}.bag", some, "ros1")
    shutil.copy(folder / "loader_3.bag", folder / "loader_3.orig.bag")
    return folder


def as_a_folder(folder, messages, rng):
    how = rng.choice(["mcap", "sqlite3"]), rng.choice(["", "file", "message"])
    return write_bag(folder / "a", messages, *how).rename(folder / rng.choice(["b", "b.bag", "b.mcap"]))


def without_metadata(folder, messages, rng):
    bag = write_bag(folder / "a", messages, rng.choice(["mcap", "sqlite3"]), rng.choice(["", "file"]))
    (bag / "metadata.yaml").unlink()
    return bag if rng.random() < 0.5 else next(bag.iterdir())


def with_a_write_ahead_file(folder, messages, rng):
    file = next(write_bag(folder / "a", messages, "sqlite3").glob("*.db3"))
    with closing(sqlite3.connect(file, isolation_level=None)) as database:
        later = database.execute("DELETE FROM messages WHERE id > 200 RETURNING *").fetchall()
        database.executescript("VACUUM; PRAGMA journal_mode = WAL; BEGIN")
        database.executemany("INSERT INTO messages VALUES (?, ?, ?, ?)", later)
        database.execute(
            "UPDATE message_definitions SET encoding = 'unknown' WHERE topic_type LIKE '%String'"
        )
        database.execute("COMMIT")
        for suffix in "", "-wal":
            shutil.copy(f"{file}{suffix}", folder / f"left.db3{suffix}")
    return folder / "left.db3"


def with_an_unknown_type(folder, messages, rng):
    file = next(write_bag(folder / "a", messages).glob("*.mcap"))
    known = b"String\x07\0\0\0ros2msg"
    assert known in file.read_bytes()
    file.write_bytes(file.read_bytes().replace(known, b"String\x07\0\0\0unknown"))
    return file


COMPANIES = (
    alone,
    on_a_shared_tf,
    with_two_odometries_on_one_topic,
    in_namespaces,
    beside_a_robot_with_no_namespace,
    with_its_detector_in_a_namespace,
    detected_twice_and_in_bundles,
    with_a_driver_that_names_no_base,
    with_its_transforms_relayed,
)
STORAGES = (
    as_ros1,
    as_split_ros1,
    as_a_folder,
    without_metadata,
    with_a_write_ahead_file,
    with_an_unknown_type,
)


@pytest.mark.parametrize("storage", STORAGES)
@pytest.mark.parametrize("company", COMPANIES)
def test_every_bag_of_one_drive_gives_the_same_measurements(tmp_path, company, storage):
    seed = COMPANIES.index(company) * len(STORAGES) + STORAGES.index(storage)
    rng, drive = np.random.default_rng(seed), Drive(seed)
    messages, settings = company(drive, Drive(1000 + seed, y=-1.2))
    (folder := tmp_path / "written").mkdir()
    bag = storage(folder, messages + clutter(drive, rng), rng).relative_to(folder)
    bag = folder.rename(tmp_path / rng.choice(["Shaft #2", "Shaft%202", "why?", "Schächte"])) / bag
    assert read(bag, **settings) == read(write_bag(tmp_path / "plain", drive.messages()))


@pytest.mark.parametrize("tags", ["/tf", "none"])
def test_a_drive_that_is_given_twice_is_refused(tmp_path, tags):
    messages = Drive(0).messages()
    folder, part = write_bag(tmp_path / "a", messages), write_bag(tmp_path / "b.bag", messages[:-9], "ros1")
    for again in part, next(folder.glob("*.mcap")):
        with pytest.raises(InputError, match="count twice"):
            read(folder, again, tags=tags)


@pytest.mark.parametrize("names", [("loader", "truck"), ("robot_0", "robot_1")])
def test_a_folder_of_several_robots_bags_is_no_split_bag(tmp_path, names):
    for seed, name in enumerate(names):
        write_bag(tmp_path / f"{name}.bag", Drive(seed).messages(), "ros1")
    with pytest.raises(InputError, match="one bag for each robot"):
        read(tmp_path)


def test_two_robots_in_one_bag_need_a_setting(tmp_path):
    drives = Drive(0), Drive(1)
    transforms = [each for each in in_namespaces(*drives)[0] if not each.variances]
    with pytest.raises(InputError, match="/loader/tf and /truck/tf place the same frames; set odometry"):
        read(write_bag(tmp_path / "a", transforms))
    with pytest.raises(InputError, match="set base_frame"):
        read(write_bag(tmp_path / "b", with_two_odometries_on_one_topic(*drives)[0]))


def test_a_detectors_type_with_no_definition_is_named(tmp_path):
    bag = write_bag(tmp_path / "a", detected_twice_and_in_bundles(Drive(0), None)[0], "sqlite3")
    with closing(sqlite3.connect(next(bag.glob("*.db3")))) as database, database:
        database.execute("DELETE FROM message_definitions")
    with pytest.raises(InputError, match="no definition of wall_tags/msg/FoundArray"):
        read(bag, tags="/found")
    assert read(bag) == read(write_bag(tmp_path / "plain", Drive(0).messages()))


def test_an_unfinished_ros_1_part_is_named_with_its_cure(tmp_path):
    (as_split_ros1(tmp_path, Drive(0).messages(), None) / "loader_11.bag.active").write_text("#ROSBAG V2.0\n")
    with pytest.raises(InputError, match=r"loader_11\.bag\.active .* `rosbag reindex`"):
        read(tmp_path)


def test_compressed_messages_need_no_metadata(tmp_path):
    bag = write_bag(tmp_path / "a", Drive(0).messages(), "sqlite3", "message")
    assert read(next(bag.glob("*.db3"))) == read(bag)
