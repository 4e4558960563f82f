import os
import subprocess
import sys

import pytest

KERNELS = """
import os
from numba.core import event
from driftmap.system.compiling import compiled, load_kernels

class Diary(event.Listener):
    def on_start(self, started):
        if os.getpid() != PARENT:
            print("a child compiles", started.data["dispatcher"].__name__, flush=True)
    def on_end(self, ended): pass

PARENT = os.getpid()

@compiled
def twice(x):
    return 2 * x

@compiled
def four_times(x):
    return twice(twice(x))

def main(*jobs):
    event.register("numba:compile", Diary())
    load_kernels(jobs)
    print("loaded", twice.stats.cache_hits.total() + four_times.stats.cache_hits.total())
"""


@pytest.fixture
def run(tmp_path):
    (tmp_path / "kernels.py").write_text(KERNELS)

    def run(jobs):
        return subprocess.run(
            [sys.executable, "-c", f"from kernels import *; main({jobs})"],
            cwd=tmp_path,
            env=os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")},
            capture_output=True,
            text=True,
        )

    return run


def test_children_compile_each_kernel_once_and_the_parent_only_loads(run):
    jobs = "lambda: four_times(1.0), lambda: twice(1.0), lambda: four_times(2.0)"
    assert sorted(run(jobs).stdout.splitlines()) == [
        "a child compiles four_times",
        "a child compiles twice",
        "loaded 2",
    ]
    assert run(jobs).stdout.splitlines() == ["loaded 2"]


def test_a_job_that_fails_does_so_once_and_in_the_parent(run):
    done = run("lambda: 1 / twice(0)")
    assert done.returncode and done.stderr.count("ZeroDivisionError") == 1


LATE_KERNELS = """
import sys
from numba.core.dispatcher import Dispatcher
from driftmap.engines.registry import warm_up
from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet

def loaded():
    packages = "driftmap.engines", "driftmap.gaussian", "driftmap.outliers"
    modules = [module for name, module in sys.modules.items() if name.startswith(packages)]
    kernels = {k for module in modules for k in vars(module).values() if isinstance(k, Dispatcher)}
    return {f"{k.__module__}.{k.__name__}{signature}" for k in kernels for signature in k.signatures}

warm_up("clustered")
early = loaded()
assert len(early) > 40
mine = {"duration_s": 40, "mine.length_m": 100, "rates.speed_m_s": 2, "rates.poses_per_s": 10}
for settings in {"tags.untagged": 0.3}, {"dimension": 3, "tags.spacing_m": 5}, {"outliers.closures": 0.2}:
    fleet = VirtualFleet(open_source("demo", robots=3, overrides=mine | settings), "clustered")
    fleet.run_shift()
    fleet.settle()
    fleet.kill(0)
    fleet.restart(0)
    fleet.snapshot(0)
print(*sorted(loaded() - early), sep="\\n")
"""


def test_warming_up_loads_every_kernel_that_a_fleet_calls():
    assert not subprocess.check_output([sys.executable, "-c", LATE_KERNELS], text=True).strip()


@pytest.fixture
def package(tmp_path):
    """Runs a package whose kernel takes a constant from another module. It prints its result and its hits."""
    (tmp_path / "tunnel").mkdir()
    (tmp_path / "temporary").mkdir()
    for name, text in {
        "__init__": "",
        "sizes": "WIDTH = 4",
        "area": "from driftmap.system.compiling import compiled\nfrom tunnel.sizes import WIDTH\n"
        "@compiled\ndef area(length):\n    return WIDTH * length",
    }.items():
        (tmp_path / "tunnel" / f"{name}.py").write_text(text)
    main = "from tunnel.area import area; print(area(10), area.stats.cache_hits.total())"
    places = {"NUMBA_CACHE_DIR": "", "HOME": os.devnull, "XDG_CACHE_HOME": os.devnull}
    environment = os.environ | places | {"TMPDIR": str(tmp_path / "temporary")}
    command = [sys.executable, "-B", "-c", main]
    return lambda: subprocess.check_output(command, cwd=tmp_path, env=environment, text=True).strip()


def test_a_kernel_is_compiled_again_after_an_upgrade_of_what_it_imports_or_a_power_cut(package, tmp_path):
    assert (package(), package()) == ("40 0", "40 1")
    (tmp_path / "tunnel" / "sizes.py").write_text("WIDTH = 5")
    assert package() == "50 0"
    for file in tmp_path.rglob("*.nb?"):
        file.write_bytes(b"")
    assert package() == "50 0"
    assert package() == "50 1"


def test_with_no_place_of_its_own_the_cache_goes_to_a_private_temporary_folder(package, tmp_path):
    (tmp_path / "tunnel" / "__pycache__").touch()  # A file in its way stops even root.
    assert (package(), package()) == ("40 0", "40 1")
    next((tmp_path / "temporary").iterdir()).chmod(0o777)
    assert package() == "40 0"


def test_importing_the_client_leaves_the_callers_threads_alone():
    main = "import os, driftmap.client; print(os.environ.get('OPENBLAS_NUM_THREADS'))"
    environment = {name: value for name, value in os.environ.items() if name != "OPENBLAS_NUM_THREADS"}
    assert subprocess.check_output([sys.executable, "-c", main], env=environment, text=True) == "None\n"


def test_a_kernel_whose_file_has_a_block_of_zeros_or_is_an_older_one_is_compiled_again(package, tmp_path):
    package()
    older = (kernel := next(tmp_path.rglob("*.nbc"))).read_bytes()
    for start in range(0, len(older) - 512, len(older) // 5):
        kernel.write_bytes(older[:start] + bytes(512) + older[start + 512 :])
        assert package() == "40 0"
    (tmp_path / "tunnel" / "sizes.py").write_text("WIDTH = 5")
    assert package() == "50 0"
    kernel.write_bytes(older)
    assert package() == "50 0"
