"""The source's lines by package, and the manual's pages and words, at each of some commits.

    python benchmarks/size.py ad41e66 HEAD

Lines are those of Python files, blank ones and docstrings included. The manual is README.md and the pages
under docs/. `wc -w` counts a table's bars and rules as words too, so both counts are given.
"""

import io
import re
import subprocess
import sys
import tarfile
from collections import Counter
from pathlib import Path, PurePosixPath


def texts_at(commit: str) -> dict[PurePosixPath, str]:
    archive = subprocess.check_output(["git", "archive", commit], cwd=Path(__file__).parents[1])
    with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
        files = {each.name: tar.extractfile(each) for each in tar if each.name.endswith((".py", ".md"))}
        return {PurePosixPath(name): file.read().decode() for name, file in files.items() if file}


def sizes_at(commit: str) -> tuple[Counter[str], dict[str, int]]:
    lines, pages = Counter[str](), {}
    for path, text in texts_at(commit).items():
        if path.is_relative_to("src/driftmap") and path.suffix == ".py":
            lines[f"`{path.parts[2]}`" if len(path.parts) > 3 else "top-level modules"] += text.count("\n")
        elif path.parts[0] in ("docs", "README.md"):
            pages[str(path)] = text.split()
    tokens = [token for page in pages.values() for token in page]
    return lines, {
        "**source, lines**": lines.total(),
        "**manual, pages under docs/**": len(pages) - 1,
        "**manual with the README, words**": sum(bool(re.search(r"\w", token)) for token in tokens),
        "the same by `wc -w`": len(tokens),
    }


def main() -> None:
    commits = sys.argv[1:] or ["HEAD"]
    lines, totals = zip(*map(sizes_at, commits), strict=True)
    rows = [["", *commits], ["---"] * (len(commits) + 1)]
    rows += [[name, *(f"{each[name]:,}" for each in lines)] for name in sorted(set().union(*lines))]
    rows += [[name, *(f"{each[name]:,}" for each in totals)] for name in totals[0]]
    print(*(f"| {' | '.join(row)} |" for row in rows), sep="\n")


if __name__ == "__main__":
    main()
