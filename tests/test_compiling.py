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


LIST_KERNELS = """
import sys
from numba.core.dispatcher import Dispatcher
from driftmap.engines.clustered import warm_up

warm_up()
for name, module in list(sys.modules.items()):
    for kernel in vars(module).values() if name.startswith("driftmap") else ():
        if isinstance(kernel, Dispatcher) and not {"no_cpython_wrapper", "inline"} & {*kernel.targetoptions}:
            print(kernel.__name__, len(kernel.signatures))
"""


def test_warming_up_loads_every_kernel_that_a_robot_can_call():
    lines = subprocess.check_output([sys.executable, "-c", LIST_KERNELS], text=True).splitlines()
    assert "_factorise 2" in lines and "add_knots 1" in lines
    assert not [line for line in lines if line.endswith(" 0")]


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
    for pattern in "*.nbi", "*.nbc":
        next(tmp_path.rglob(pattern)).write_bytes(b"")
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
