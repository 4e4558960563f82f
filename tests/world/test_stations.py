"""Fixed radios: where they hang, what joins them, and how they go into a recording."""

import json

import numpy as np
import pytest

from driftmap.audit.network import groups_of
from driftmap.formats import open_source, write_recording
from driftmap.model.errors import InputError
from driftmap.model.source import LinkEvent
from driftmap.radio.link import Links
from driftmap.virtual.sweep.figures import of_radio

STRAIGHT = {"mine.layout": "straight", "mine.length_m": 1000, "duration_s": 10, "radio.flapping": 0}
ROOM = 10_000


def straight(**settings):
    return open_source(
        "demo", robots=3, overrides=STRAIGHT | {k.replace("__", "."): v for k, v in settings.items()}
    )


def last_links(source):
    return [event for event in {(e.a, e.b): e for e in source.links()}.values() if event.up]


def drawn(tmp_path, lines, radios, dimension=2, **settings):
    def feature(kind, coordinates, **properties):
        geometry = {"type": kind, "coordinates": coordinates}
        return {"type": "Feature", "properties": properties, "geometry": geometry}

    features = [feature("Point", spot, radio=mark) for spot, mark in radios]
    features += [feature("LineString", line, radio="leaky feeder") for line in lines]
    (path := tmp_path / "mine.geojson").write_text(
        json.dumps({"type": "FeatureCollection", "features": features})
    )
    return open_source(
        "demo", robots=2, overrides={"mine.centre_lines": str(path), "dimension": dimension} | settings
    )


def test_radios_hang_a_spacing_apart_from_the_portal_and_change_no_measurement():
    bare, shift = straight(), straight(stations__spacing_m=200, radio__range_m=200)
    assert list(shift.robots) == [0, 1, 2, *range(ROOM, ROOM + 5)]
    assert shift.positions(5.0)[3:, 0] == pytest.approx([0, 200, 400, 600, 800])
    assert len(groups_of(shift.robots, last_links(shift))) == 1
    assert all(list(shift.measurements(robot)) == list(bare.measurements(robot)) for robot in bare.robots)
    assert not list(shift.measurements(ROOM)) and shift.truth() == bare.truth()


@pytest.mark.parametrize("scenario", ["shift", "levels", "deep"])
def test_with_a_range_of_one_spacing_every_vehicle_is_always_in_reach_of_the_portal(scenario):
    settings = {
        "stations.spacing_m": 120,
        "stations.backbone_kbps": 0,
        "radio.range_m": 123,
        "partitions": [],
    }
    shift = open_source(scenario, robots=10, overrides=settings | {"radio.flapping": 0, "radio.outages": 0})
    assert of_radio(shift)["least_portal_share"] == 1


@pytest.mark.parametrize(("backbone_kbps", "hung_m"), [(0, [0, 157, 80]), (1000, [0, 157])])
def test_a_spacing_chains_a_drawn_radio_to_the_portal_unless_a_wire_does(tmp_path, backbone_kbps, hung_m):
    settings = {"stations.spacing_m": 80, "stations.backbone_kbps": backbone_kbps}
    shift = drawn(tmp_path, [[[1000, 500], [1200, 500]]], [([1157, 500], True)], **settings)
    assert shift.positions(0.0)[2:, 0] - shift.positions(0.0)[2, 0] == pytest.approx(hung_m)


def test_more_radios_keep_more_of_the_shift_in_reach_of_the_portal():
    mines = (
        straight(stations__spacing_m=m, stations__backbone_kbps=1e3, radio__range_m=100, duration_s=900)
        for m in (2000, 400, 100)
    )
    few, some, many = map(of_radio, mines)
    assert [each["stations"] for each in (few, some, many)] == [1, 3, 10]
    assert 0 < few["portal_share"] < some["portal_share"] < many["portal_share"] == 1
    assert "portal_share" not in of_radio(straight())


def test_a_backbone_joins_radios_that_are_out_of_range_and_only_a_partition_cuts_it():
    settings = {"stations__spacing_m": 300, "stations__backbone_kbps": 5000, "radio__range_m": 10}
    shift = straight(**settings, radio__flapping=1, radio__outages=0.5)
    among = [event for event in shift.links() if event.a >= ROOM]
    assert among == [LinkEvent(0.0, a, a + 1, True, kbps=5000, wired=True) for a in range(ROOM, ROOM + 3)]
    cut = straight(**settings, partitions=[{"from_s": 4, "until_s": "never", "robots": [ROOM + 3]}])
    assert [len(group) for group in groups_of(cut.stations, last_links(cut))] == [3, 1]


def test_a_wire_takes_no_turn_on_a_shared_channel():
    links = Links(range(3), all_linked=False, shared_channel=True)
    links.apply(LinkEvent(0.0, 0, 1, True, kbps=10_000, wired=True), 0.0)
    links.apply(LinkEvent(0.0, 0, 2, True), 0.0)
    links.send(0, None, bytes(1000), 0.0)
    assert [recipient for _, recipient, _ in links.deliver(0.01)] == [1]
    assert links.air_s()[1] == 0 < links.air_s()[2]


def test_drawn_radios_hang_on_their_own_level_and_the_portal_always_has_one(tmp_path):
    lines = [[[0, 0, 0], [200, 0, -20], [200, 30, -25], [100, 30, -40], [100, -50, -50]]]
    radios = [([100, 2, -42], True), ([150, 31], "yes"), ([50, 0, -5], False), ([60, 0, -6], None)]
    places = drawn(tmp_path, lines, radios, 3).positions(0.0)[2:]
    assert places == pytest.approx(np.array([[0, 0, 0], [100, 2, -43.5], [150, 30, -32.5]]), abs=0.7)
    assert len(drawn(tmp_path, lines, [*radios, ([1, 2, 2], 1)], 3).stations) == 3


def test_radios_in_degrees_are_placed_like_the_lines_and_a_spacing_fills_the_gaps(tmp_path):
    lines, radios = [[[20.0, 60.0], [20.0, 60.009]]], [([20.0, 60.001], True)]
    shift = drawn(tmp_path, lines, radios, **{"stations.spacing_m": 400})
    assert shift.positions(0.0)[2:, 1] == pytest.approx([0, 111, 511, 911], abs=9)


def test_what_names_no_radio_or_no_tunnel_is_refused(tmp_path):
    with pytest.raises(InputError, match="feature 1 is a radio 40 m from any tunnel"):
        drawn(tmp_path, [[[0, 0], [200, 0]]], [([100, 40], True)])
    with pytest.raises(InputError, match="there is no robot 10005, among 5 fixed radios"):
        straight(stations__spacing_m=200, faults__script=[{"t": 1, "robot": ROOM + 5, "do": "kill"}])
    with pytest.raises(InputError, match="over 2000 radios"):
        straight(stations__spacing_m=0.1)


def test_a_radio_takes_scripted_faults_beside_the_vehicles_random_ones():
    script = [{"t": 1, "robot": ROOM + 1, "do": "kill"}]
    shift = straight(stations__spacing_m=200, faults__script=script, faults__every_s=1, faults__down_s=1)
    assert {fault.robot for fault in shift.faults()} == {0, 1, 2, ROOM + 1}


def test_a_recording_keeps_its_stations_and_the_radios_settings_spare_their_wires(tmp_path):
    shift = straight(stations__spacing_m=400, stations__backbone_kbps=5000, duration_s=2)
    write_recording(shift, tmp_path / "saved")
    saved = open_source(tmp_path / "saved")
    assert (saved.stations, list(saved.links()), saved.notes) == (shift.stations, list(shift.links()), [])
    worse = open_source(tmp_path / "saved", overrides={"radio.kbps": 1, "radio.flapping": 1})
    assert [e for e in worse.links() if e.a >= ROOM] == [e for e in shift.links() if e.wired]
    (tmp_path / "saved" / "radio.json").write_text('{"stations":[0]}')
    with pytest.raises(InputError, match="those measure nothing"):
        open_source(tmp_path / "saved")
