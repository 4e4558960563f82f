"""The live page can kill and wipe robots, so a fleet's key guards it on loopback too."""

from urllib.parse import urlsplit

from tests.fleet.support import eventually, finish, read_json, start


def test_the_page_of_a_fleet_with_a_key_has_a_secret_address(tmp_path):
    process = start("up", "--robots", 1, "--out", tmp_path, key="a key")
    try:
        eventually((tmp_path / "fleet.json").exists)
        assert len(urlsplit(read_json(tmp_path / "fleet.json")["page_url"]).path) > 16
    finally:
        process.terminate()
        finish(process)
