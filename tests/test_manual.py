"""The manual's examples run as written, its links lead somewhere, and it names all that a user can set.

A page's `sh` and `python` blocks are one shell session, in order. The ordinary suite leaves out the blocks
that are marked `long`. `pytest -m long` runs them all, in a fresh clone of the last commit.
"""

import os
import re
import shutil
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest
import typer

from driftmap.cli import app
from driftmap.model.answers import Status
from driftmap.robot.api.routes import ROUTES
from driftmap.world import load_scenario, scenario_names

ROOT = Path(__file__).parents[1]
PAGES = {path: path.read_text(encoding="utf-8") for path in (ROOT / "README.md", *ROOT.glob("docs/*.md"))}
MANUAL = "\n".join(PAGES.values())
FIXED_PORTS = *range(9000, 9020), 9100, 9101
UNCHECKED = 3  # On a busy machine, a short `--settle` may leave a promise unchecked.


def blocks_in(text):
    return re.findall(r"^```(\w+)( long)?\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


def script_of(page, with_long):
    chosen = [(kind, text) for kind, long, text in blocks_in(PAGES[page]) if with_long or not long]
    forms = {"sh": "{}", "python": "python - <<'END'\n{}END\n"}
    return "".join(forms[kind].format(text) for kind, text in chosen if kind in forms)


def each_page(with_long):
    pages = [page for page in sorted(PAGES) if script_of(page, with_long)]
    return pytest.mark.parametrize("page", pages, ids=lambda page: page.stem)


def run_session(script, folder, environment, tolerated=0):
    """A failure inside `a && b` stops no shell, so each line that has one is checked as a whole."""
    script = re.sub(r"^(.* && .*)$", r"{ \1\n} || exit", script, flags=re.MULTILINE)
    trap = f"trap 'code=$?; [ $code = {tolerated} ] || exit $code' ERR; set -x\n"
    shell = subprocess.Popen(["bash", "-c", trap + script], cwd=folder, env=environment, process_group=0)
    try:
        assert shell.wait() == 0
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)


def with_tools_of(folder):
    return os.environ | {"PATH": f"{folder}{os.pathsep}{os.environ['PATH']}"}


@each_page(with_long=False)
def test_the_quick_examples_run(page, tmp_path):
    shutil.copytree(ROOT / "examples", tmp_path / "examples")
    run_session(script_of(page, False), tmp_path, with_tools_of(Path(sys.executable).parent), UNCHECKED)


@pytest.fixture(scope="module")
def clone(tmp_path_factory):
    """With an environment of its own. Its `pytest` only collects, as the suite has a run of its own."""
    folder = tmp_path_factory.mktemp("manual") / "driftmap"
    environment = with_tools_of(folder / ".venv" / "bin") | {"PYTEST_ADDOPTS": "--collect-only -qq"}
    for name in "PYTHONPATH", "VIRTUAL_ENV", "UV_NO_SYNC", "DRIFTMAP_FLEET_KEY":
        environment.pop(name, None)
    subprocess.run(["git", "clone", "--quiet", ROOT, folder], check=True)
    subprocess.run(["uv", "sync", "--quiet"], cwd=folder, env=environment, check=True)
    return folder, environment


@pytest.mark.long
@pytest.mark.timeout(3600)
@each_page(with_long=True)
def test_every_example_runs_in_a_fresh_clone(page, clone):
    if "127.0.0.1:" in PAGES[page]:
        for port in FIXED_PORTS:  # The examples must not reach another program.
            socket.create_server(("127.0.0.1", port)).close()
    run_session(script_of(page, True), *clone)


def test_every_block_is_of_a_kind_that_is_checked_and_the_scenario_loads(tmp_path):
    blocks = blocks_in(MANUAL)
    assert 2 * len(blocks) == MANUAL.count("```")
    assert {kind for kind, _, _ in blocks} == {"sh", "python", "toml", "text"}
    [scenario] = [text for kind, _, text in blocks if kind == "toml"]
    (tmp_path / "own.toml").write_text(scenario)
    assert load_scenario(tmp_path / "own.toml").robots == 8


def test_every_link_leads_somewhere():
    for page in *PAGES, ROOT / "CHANGELOG.md":
        for path, anchor in re.findall(r"\]\(([^)#:]*)(?:#([^)]*))?\)", page.read_text(encoding="utf-8")):
            target = (page.parent / path).resolve() if path else page
            assert target.exists(), (page.name, path)
            if anchor:
                headings = re.findall(r"^#+ (.*)", target.read_text(encoding="utf-8"), re.MULTILINE)
                assert anchor in [re.sub(r"[^\w -]", "", h.lower()).replace(" ", "-") for h in headings]


def test_it_names_every_option_setting_scenario_call_and_status_field():
    commands = typer.main.get_command(app).commands
    parameters = [each for command in commands.values() for each in command.params]
    names = [each.secondary_opts or each.opts[:1] for each in parameters if each.opts[0].startswith("--")]
    settings = msgspec.to_builtins(load_scenario("demo"))
    tables = [table for table in settings.values() if isinstance(table, dict)]
    wanted = {*commands, *(name for [name] in names), *settings, *(key for table in tables for key in table)}
    wanted |= {*scenario_names(), *(route.path for route in ROUTES), *Status.__struct_fields__}
    code = " ".join(re.findall(r"`+([^`]+)`+", MANUAL))
    assert not wanted - set(re.findall(r"[\w/-]+", code))
