"""MCAP files of other tools, bags after a power cut, and tables of surveys."""

import numpy as np
import pytest
from mcap.writer import CompressionType, IndexType, Writer

from driftmap.formats import open_source
from driftmap.formats.bags.settings import number_of
from driftmap.model.errors import InputError
from driftmap.model.measurements import Survey
from driftmap.outliers.structure.ends import UNKNOWN_SIGMA
from driftmap.robot.admission import check_values
from tests.formats.bag_writer import Drive, built, in_order, nanoseconds, store_of, write_bag
from tests.formats.test_bag_forms import read


@pytest.fixture(scope="module")
def plain(tmp_path_factory):
    return write_bag(tmp_path_factory.mktemp("plain") / "a", Drive(0).messages())


def write_mcap(path, is_ros1=False, pad=1, other=None, **manner):
    store, channels = store_of(is_ros1), {}
    with path.open("wb") as file:
        (writer := Writer(file, **{"chunk_size": 4000} | manner)).start("ros1" if is_ros1 else "ros2")
        if other:
            schema = writer.register_schema("Note", other, b"\x96\xff")
            writer.add_message(writer.register_channel("/notes", other, schema), 0, b"\xff", 0)
            writer.add_message(writer.register_channel("/bare", "json", 0), 0, b"{}", 0)
        for each in in_order(Drive(0).messages()):
            kind = (message := built(store, each, is_ros1)).__msgtype__
            if each.topic not in channels:
                text = store.generate_msgdef(kind, ros_version=2 - is_ros1)[0].encode()
                name, family = (kind.replace("/msg", ""), "ros1") if is_ros1 else (kind, "ros2")
                schema = writer.register_schema(name, f"{family}msg", text)
                channels[each.topic] = writer.register_channel(
                    each.topic, "ros1" if is_ros1 else "cdr", schema
                )
            data = bytes((store.serialize_ros1 if is_ros1 else store.serialize_cdr)(message, kind))
            at_ns = nanoseconds(each.t + each.late_s)
            writer.add_message(channels[each.topic], at_ns, data + bytes(-len(data) % pad), at_ns)
        writer.finish()
    return path


BARE = {"repeat_channels": False, "repeat_schemas": False, "index_types": IndexType.NONE}
MANNERS = [
    {"is_ros1": True},
    {"pad": 8},
    {"other": "protobuf"},
    BARE,
    BARE | {"use_statistics": False, "use_summary_offsets": False, "use_chunking": False},
    {"repeat_schemas": False, "compression": CompressionType.LZ4},
]


@pytest.mark.parametrize("manner", MANNERS, ids=str)
def test_an_mcap_file_of_another_tool_reads_the_same(tmp_path, plain, manner):
    assert read(write_mcap(tmp_path / "a.mcap", **manner)) == read(plain)


def test_a_topic_in_another_encoding_is_named_if_it_is_asked_for(tmp_path):
    with pytest.raises(InputError, match="/notes holds protobuf"):
        read(write_mcap(tmp_path / "a.mcap", other="protobuf"), odometry="/notes")


@pytest.mark.parametrize("zeros", [0, 9000])
@pytest.mark.parametrize(
    "manner", [{}, {"use_chunking": False}, {"compression": CompressionType.NONE}], ids=str
)
def test_an_unfinished_mcap_file_is_read_as_far_as_it_is_whole(tmp_path, plain, manner, zeros):
    whole = write_mcap(file := tmp_path / "a.mcap", enable_crcs=False, **manner).read_bytes()
    for length in np.random.default_rng(0).integers(len(whole) // 2, len(whole) * 3 // 4, 5):
        file.write_bytes(whole[:length] + bytes(zeros))
        source = open_source(file, overrides={"sigma_m": 0.02})
        found = list(source.measurements(0))[:-6]  # The last pose is wherever the file ends.
        assert len(found) > 40 and found == read(plain)[: len(found)]
        assert any("never finished" in note for note in source.notes)


def test_damage_within_a_finished_file_is_refused(tmp_path):
    whole = write_mcap(file := tmp_path / "a.mcap").read_bytes()
    file.write_bytes(whole[:5000] + bytes(300 * [7]) + whole[5300:])
    with pytest.raises(InputError, match="can't be read"):
        read(file)


@pytest.mark.parametrize("left", [b"", bytes(4096)], ids=["empty", "zeros"])
@pytest.mark.parametrize("storage, ending", [("mcap", "mcap"), ("sqlite3", "db3")])
def test_the_blank_files_of_a_power_cut_are_left_out_with_a_note(tmp_path, plain, storage, ending, left):
    bag = write_bag(tmp_path / "day", Drive(0).messages(), storage)
    next(bag.glob(f"*.{ending}")).rename(bag / f"day_0.{ending}")
    for name in "metadata.yaml", f"day_1.{ending}":
        (bag / name).write_bytes(left)
    source = open_source(bag)
    assert list(source.measurements(0)) == read(plain)
    assert f"day_1.{ending} is empty" in str(source.notes) and "metadata.yaml is damaged" in str(source.notes)


def surveys(tmp_path, plain, text, **settings):
    (file := tmp_path / "tags.csv").write_text(text, encoding="utf-8", newline="")
    return [each for each in read(plain, surveys=str(file), **settings) if isinstance(each, Survey)]


@pytest.mark.parametrize(
    "text",
    [
        "\ufeffID, X, Y, Z, Sigma\r\n3, 412345.5, 6543210.25, -80, 0.004\r\n\r\n4,1,2,3,0.004\r\n,,,,\r\n",
        "sep=;\nPoint;Northing;Easting;RL;SD (mm);Code\n3;6543210,25;412345,5;-80;4;ü\n4,0;2;1;3;4;a",
        'Job: north drift\n# tag_id\tx_m\ty_m\tz_m\tsigma_m\ntag36h11:3\t412 345.5\t"6,543,210.25"\t-80\t4e-3'
        "\n# checked\ntag_4\t1\t2\t3\t.004\n4\t1\t2\t3\t0.004\n",
    ],
)
def test_surveys_read_the_same_however_they_were_saved(tmp_path, plain, text):
    assert surveys(tmp_path, plain, text, dimension=3) == [
        Survey(seq=0, t=0.0, landmark=3, value=[412345.5, 6543210.25, -80.0], sigma=[0.004] * 3),
        Survey(seq=1, t=0.0, landmark=4, value=[1.0, 2.0, 3.0], sigma=[0.004] * 3),
    ]


@pytest.mark.parametrize(
    ("text", "sigma_m"),
    [
        ('id,x,y,note,sd\uff08mm\uff09\n1 024,1,2,"on the wall,\n\n# 2 bolt",40', 0.04),
        ("id,x,y,Std Dev Easting,Std Dev Northing\n1024,1,2,0.03,0.05", 0.05),
        ("id,x,y,sigma_x (mm),SDN,H sd\n1024,1,2,20,,0.06", 0.06),
    ],
)
def test_no_stated_sigma_is_overlooked(tmp_path, plain, text, sigma_m):
    [survey] = surveys(tmp_path, plain, text, dimension=2)
    assert (survey.landmark, survey.value, survey.sigma) == (1024, [1.0, 2.0], [sigma_m] * 2)


def test_a_survey_may_lack_its_height_and_its_sigma_and_have_a_name(tmp_path, plain):
    [flat], [tall] = (surveys(tmp_path, plain, "id,x,y\ndock,1,2", dimension=each) for each in (2, 3))
    assert (flat.landmark, flat.value, flat.sigma) == (number_of("dock"), [1.0, 2.0], [0.01, 0.01])
    assert tall.sigma[:2] == [0.01, 0.01] and tall.sigma[2] > UNKNOWN_SIGMA
    check_values(tall)


@pytest.mark.parametrize(
    "text, cause",
    [
        ("3,1,2,3\n", "line of titles"),
        ("id,x,y\n", "no surveys"),
        ('id,x,y,note\n3,1,2,"left\n4,5,6,right', "line 2: a quote is never closed"),
        ("id,x (ft),y\n3,1,2", "in ft"),
        ("id,x,y\n3,1,nan", "line 2: 'nan' is no number"),
        ("id,x,y\n3,1", "line 2: a tag needs"),
        ("id,x,y\n-3,1,2", "line 2: -3 is no tag's id"),
        ("id,x,y\n3,1,5,2,5", "line 2: it has more cells"),
        ('id,x,y\n3,"1,500","2,250"', "decimals or thousands"),
        ("id;x;y\n3;1,5;2.5", "'1,5' is no number"),
        ("id,x,y,sigma\n3,1,2,0", "above zero"),
        ("point,name,x,y\n3,4,1,2", "point and name may each be the id"),
    ],
)
def test_a_table_that_is_in_doubt_is_refused_with_its_cause(tmp_path, plain, text, cause):
    with pytest.raises(InputError, match=cause):
        surveys(tmp_path, plain, text)
