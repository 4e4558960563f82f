"""The order of the packages in docs/contributing.md is the order of their imports."""

import ast
import re
from importlib import import_module
from pathlib import Path

from tests.conftest import SLOW

ROOT = Path(__file__).parents[1]
PACKAGE = ROOT / "src" / "driftmap"
ORDER = re.findall(
    r"^\| `([\w.]+)` \|", (ROOT / "docs" / "contributing.md").read_text(encoding="utf-8"), re.M
)
NAMES = [entry.removesuffix(".py") for entry in ORDER]


def imported_by(entry, package="driftmap"):
    files = [PACKAGE / entry] if entry.endswith(".py") else (PACKAGE / entry).rglob("*.py")
    text = "\n".join(file.read_text(encoding="utf-8") for file in files)
    return set(re.findall(rf"(?:from|import) {package}(?:\.| import )(\w+)", text))


def test_the_page_lists_every_package():
    assert set(ORDER) == {path.name for path in PACKAGE.glob("[!_]*.py")} | {
        path.parent.name for path in PACKAGE.glob("*/__init__.py")
    }


def test_the_reading_path_names_what_exists():
    page = (ROOT / "docs" / "contributing.md").read_text(encoding="utf-8")
    stops = re.findall(r"`([\w/]+\.py)`: ((?:`\w+`(?:, )?)+)", page)
    assert len(stops) > 15
    for file, names in stops:
        text = (PACKAGE / file.replace("C/", "engines/clustered/")).read_text(encoding="utf-8")
        assert set(re.findall(r"\w+", names)) <= set(re.findall(r"(?:def|class) (\w+)", text)), file


def test_each_imports_only_from_those_above_it():
    upwards = {entry: imported_by(entry) & set(NAMES[place + 1 :]) for place, entry in enumerate(ORDER)}
    assert not any(upwards.values()), upwards


def test_the_audit_shares_no_inference_code_with_the_robots():
    assert imported_by("audit") <= {"audit", "geometry", "model", "system"}


def test_no_engine_imports_the_exchange_or_the_radio():
    assert imported_by("engines").isdisjoint({"exchange", "radio"})


def test_the_engines_parts_meet_only_in_the_engine():
    apart = {"path", "closures", "sums"}
    joining = {path.stem for path in (PACKAGE / "engines" / "clustered").glob("*.py")} - {"contract"}
    for part in *apart, "chain", "wire":
        imported = imported_by(f"engines/clustered/{part}", "driftmap.engines.clustered")
        assert imported and imported.isdisjoint(apart - {part} | joining), part


# The ordinary path knows nothing of lost disks, used ids or old releases, but for these. Only remove lines.
WOVEN_IN = {
    ("closures/closures.py", "identity.migrated_ends"),
    ("closures/closures.py", "recovery.keepers"),
    ("path/path.py", "identity.earlier"),
    ("path/planner.py", "recovery.remainder"),
}


def test_rare_cases_stay_out_of_the_ordinary_path():
    engine = PACKAGE / "engines" / "clustered"
    rare = re.compile(r"driftmap\.engines\.clustered\.((?:identity|recovery|legacy)(?:\.\w+)?)")
    files = (file for part in ("path", "closures", "sums") for file in (engine / part).rglob("*.py"))
    found = {
        (file.relative_to(engine).as_posix(), module)
        for file in files
        for module in rare.findall(file.read_text(encoding="utf-8"))
    }
    assert found == WOVEN_IN


def test_the_robot_imports_none_of_an_engines_insides():
    assert imported_by("robot", "driftmap.engines.clustered") <= {"ClusteredEngine", "news"}


def test_no_import_is_hidden_to_break_a_circle():
    hiding = [file for file in (PACKAGE / "exchange").rglob("*.py") if b"TYPE_CHECKING" in file.read_bytes()]
    assert not hiding


def test_a_robot_inverts_only_where_rounding_cannot_stop_it():
    packages = "engines", "gaussian", "outliers", "robot", "upgrade"
    texts = {x: x.read_text(encoding="utf-8") for name in packages for x in (PACKAGE / name).rglob("*.py")}
    plain = [x for x, text in texts.items() if re.search(r"np\.linalg\.(inv|solve|cholesky)\b", text)]
    unguarded = [str(x.relative_to(PACKAGE)) for x in plain if "LinAlgError" not in texts[x]]
    assert not unguarded, "use solve, inverse and cholesky from gaussian/regular.py"


def test_every_benchmark_finds_what_it_imports():
    """No other check reads most of them."""
    files = sorted((ROOT / "benchmarks").rglob("*.py"))
    for node in (node for file in files for node in ast.walk(ast.parse(file.read_bytes()))):
        if isinstance(node, ast.ImportFrom) and node.module.startswith(("driftmap", "benchmarks")):
            module = import_module(node.module)
            for name in (alias.name for alias in node.names):
                assert hasattr(module, name) or import_module(f"{node.module}.{name}")


def test_the_list_of_slow_tests_names_only_what_exists():
    assert [path for path in SLOW if not path.exists()] == []
