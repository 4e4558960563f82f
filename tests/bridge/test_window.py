"""Messages that come a few at a time give the measurements of their bag."""

import msgspec
import numpy as np
import pytest

from driftmap.bridge.window import Beginning, Progress, Window
from driftmap.formats.bags.settings import Settings
from driftmap.model.errors import InputError
from driftmap.model.measurements import Odometry, Sighting, Start
from tests.formats.bag_writer import SPACE, Drive, built, in_order, nanoseconds, pose, store_of, write_bag
from tests.formats.test_bag_forms import COMPANIES, is_tag, read

STORE = store_of()


class Played:
    def __init__(self, messages, turn_s=0.7, **settings):
        self.made, self.notes, self.starts, self.most_rows = [], [], [], 0
        self.window = Window(Settings.of(settings), Beginning(), Progress(), self.notes.append)
        messages = [(each, built(STORE, each, False)) for each in in_order(messages)]
        wanted = self.window.choose_topics({each.topic: message.__msgtype__ for each, message in messages})
        due_s = 1.0
        for order, (each, message) in enumerate(messages):
            if each.topic in wanted:
                self.window.take(each.topic, order, nanoseconds(each.t + each.late_s) / 1e9, message)
            if each.t + each.late_s > due_s:
                self.turn()
                due_s = each.t + each.late_s + turn_s
        self.turn(is_paused=True)

    def turn(self, is_paused=False):
        window = self.window
        window.forget_before(0)
        self.made += window.advance(is_paused)
        window.progress = msgspec.json.decode(msgspec.json.encode(window.progress), type=Progress)
        self.starts.append(window.start)
        self.most_rows = max(self.most_rows, sum(map(len, window.contents.odometry.values())))

    def of(self, kind):
        return [each for each in self.made if isinstance(each, kind)]


def assert_same(made, wanted):
    assert len(made) == len(wanted)
    for ours, theirs in zip(map(msgspec.to_builtins, made), map(msgspec.to_builtins, wanted), strict=True):
        assert ours == {name: pytest.approx(value, abs=2e-6) for name, value in theirs.items()}


@pytest.mark.parametrize("company", [x for x in COMPANIES if "bundles" not in x.__name__])
def test_it_gives_the_measurements_of_the_bag(tmp_path, company):
    messages, settings = company(Drive(3, 14.0), Drive(4, 14.0, y=-1.2))
    assert_same(Played(messages, **settings).made, read(write_bag(tmp_path / "a", messages), **settings))


def test_and_in_space_with_turns_of_any_length(tmp_path):
    messages = Drive(5).messages()
    wanted = read(write_bag(tmp_path / "a", messages), dimension=3, poses_per_s=3)
    for turn_s in 0.05, 20.0:
        assert_same(Played(messages, turn_s, dimension=3, poses_per_s=3).made, wanted)


def silent(each):
    return None if 4 < each.t < 6.5 else each


def reset(each):
    if each.t < 5 or each.parent != "odom":
        return each
    return each.but(value=SPACE.between(Drive(1).at(5.0), each.value))


def stepped_back(each):
    return each.but(stamp_off_s=-100.0 * (each.t >= 5))


@pytest.mark.parametrize("mishap", [silent, reset, stepped_back])
def test_a_break_is_where_the_bag_has_it_and_ends_the_old_correction(tmp_path, mishap):
    messages = list(filter(None, map(mishap, Drive(1, 12.0).messages())))
    played = Played(messages, 0.2)
    assert_same(played.made, read(write_bag(tmp_path / "a", messages)))
    first, second = played.of(Start)
    assert list(dict.fromkeys(played.starts)) == [first.pose, None, second.pose]


def test_a_late_detection_goes_to_its_own_pose_once(tmp_path):
    messages = [each.but(late_s=0.9) if is_tag(each) else each for each in Drive(2).messages()]
    wanted = [x for x in read(write_bag(tmp_path / "a", messages)) if isinstance(x, Sighting)]
    played = Played(messages, 0.2)
    found = sorted(played.of(Sighting), key=lambda each: (each.pose, each.landmark))
    assert [(x.pose, x.landmark, x.value) for x in found] == [(x.pose, x.landmark, x.value) for x in wanted]
    assert [each.t for each in played.made] == sorted(each.t for each in played.made)


def test_a_noisy_camera_keeps_its_noise_after_a_stretch_with_no_tags():
    drive, rng = Drive(2, 45.0), np.random.default_rng(0)
    drive.tags[9] = drive.at(43.0)[:3] + np.array([4.0, 1.0, 0.0])
    noise = [pose(*rng.normal(0, 0.1, 3)) for _ in drive.messages()]
    pairs = zip(drive.messages(), noise, strict=True)
    played = Played([x.but(value=SPACE.compose(x.value, by)) if is_tag(x) else x for x, by in pairs], 1.5)
    assert all(0.07 < each.sigma[0] < 0.2 for each in played.of(Sighting) if each.landmark == 9)
    assert any(each.landmark == 9 for each in played.of(Sighting)) and played.most_rows < 20 * 13


def test_a_camera_with_no_transform_is_refused_at_first_and_later_costs_only_its_tags():
    drive = Drive(2)
    with pytest.raises(InputError, match="from base_link to the sensor's frame camera"):
        Played(drive.messages()[1:])
    played = Played([x.but(parent="rear") if is_tag(x) and x.t > 5 else x for x in drive.messages()])
    assert len(played.of(Odometry)) == 80 and played.of(Sighting)
    assert any("tags are left out" in note and "rear" in note for note in played.notes)
