from io import BytesIO

import pytest

from driftmap.system.shelf import Shelf


class Small(BytesIO):
    def write(self, data):
        if self.tell() + len(data) > 100:
            raise OSError("no room")
        return super().write(data)


def test_what_keeps_growing_takes_room_in_proportion_and_harms_nothing_else():
    shelf = Shelf(lambda: file)
    file = BytesIO()
    for size in range(1, 200):
        for number in range(3):
            shelf.put(number, bytes([number]) * size)
    assert [shelf.get(number) for number in range(4)] == [b"\0" * 199, b"\1" * 199, b"\2" * 199, b""]
    assert len(file.getvalue()) < 4 * 3 * 199


@pytest.mark.parametrize("must_keep", [False, True])
def test_a_full_disk_never_brings_back_what_was_replaced(must_keep):
    shelf = Shelf(Small, must_keep)
    shelf.put(0, b"old")
    shelf.put(0, b"new" * 50)
    assert shelf.get(0) == b"new" * 50 * must_keep


@pytest.mark.parametrize("must_keep", [False, True])
def test_a_cache_stays_within_its_limit_and_never_gives_anothers_bytes(monkeypatch, must_keep):
    monkeypatch.setattr("driftmap.system.shelf.MOST_CACHED_BYTES", 1000)
    file, given = BytesIO(), {}
    shelf = Shelf(lambda: file, must_keep)
    for turn in range(200):
        shelf.put(number := turn * 7 % 40, data := bytes([turn]) * (1 + turn % 90))
        given[number] = data
        assert shelf.get(number) == data
        assert all(shelf.get(x) == (given[x] if must_keep or x in shelf else b"") for x in given)
    assert must_keep or len(file.getvalue()) <= 1000
