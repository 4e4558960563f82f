"""What the bytes of sums are spent on, and the priors of their coder.

    python benchmarks/sum_bytes.py [--fit] [SCENARIO[,KEY=VALUE...] ...]

It runs each shift in virtual time, and codes its increments again: as they were sent, as differences over
five minutes, and as whole sums. `--fit` writes `wire/priors.py`, which changes the stored format.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from unittest.mock import patch

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

import numpy as np

from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.wire import coder, priors
from driftmap.engines.clustered.wire.sums import Version, decode
from driftmap.engines.registry import warm_up
from driftmap.formats import open_source
from driftmap.model.arrays import Floats
from driftmap.model.messages import Increment
from driftmap.virtual.cores import on_cores
from driftmap.virtual.fleet import VirtualFleet

SHIFTS = ("underfold,robots=30,duration_s=900", "levels,robots=6,duration_s=300", "demo")
APART_S = 300.0
Step = tuple[Version, Version]


def increments_of(shift: str) -> list[tuple[float, Increment]]:
    scenario, *settings = shift.split(",")
    source = open_source(scenario, seed=1, overrides=dict(pair.split("=") for pair in settings))
    made, step = [], ClusteredEngine.step

    def noting(*arguments):
        out = step(*arguments)
        made.extend((arguments[1], increment) for increment in out.increments)
        return out

    with patch.object(ClusteredEngine, "step", noting):
        VirtualFleet(source, "clustered", 1, feed_s=1.0).run_shift()
    return made


def steps_of(made: Sequence[tuple[float, Increment]]) -> dict[str, list[Step]]:
    steps, bodies, earlier, newest = defaultdict(list), defaultdict(list), defaultdict(int), {}
    for when_s, new in made:
        before = newest.get(new.sum, Version())
        newest[new.sum] = after = before.after([new.body])
        has_information = after.table(0).information.tolist() != before.table(0).information.tolist()
        kind = "absorbing" if new.absorbs else "path" if has_information else "others"
        steps[f"increments, {kind}"].append((before, after))
        bodies[new.sum].append(new.body)
        earlier[new.sum] += when_s < made[-1][0] - APART_S
        for name, _ in new.absorbs:
            bodies.pop(name, None)
    for name, row in bodies.items():
        start = decode(row[: earlier[name]])
        steps["differences"] += [(start, start.after(row[earlier[name] :]))] * (earlier[name] < len(row))
        steps["whole sums"].append((Version(), decode(row)))
    return dict(sorted(steps.items()))


def counts_of(steps: Iterable[Step]) -> Floats:
    """How often each decision was no and yes, and then each context's raw bits."""
    tallies = (each for before, after in steps for each in after.coders(before, coder.COUNTING))
    return sum(
        (each[coder.BYTES :][: 3 * coder.DECISIONS] for each in tallies), np.zeros(3 * coder.DECISIONS)
    )


def report(kind: str, steps: Sequence[Step]) -> str:
    """The parts are at the priors, which a long body improves on."""
    counts, no = counts_of(steps), (coder.PRIORS + 0.5) / 256
    bits = -(counts[: 2 * len(no)].reshape(-1, 2) * np.log2(np.column_stack([no, 1 - no]))).sum(axis=1)
    bits = bits.reshape(-1, coder.SLOTS).sum(axis=1) + counts[2 * len(no) :][: len(no) // coder.SLOTS]
    parts = np.add.reduceat(bits, list(coder.Context.values())) / 8 / len(steps)
    size = sum(len(after.since(before)) for before, after in steps)
    line = f"  {kind}: {len(steps)} of {size / len(steps):.1f} B"
    if not kind.startswith("increments"):
        line += f", {size / sum(len(after.landmarks()) for _, after in steps):.1f} B a landmark"
    named = (
        f"{name.lower()} {part:.1f}" for name, part in zip(coder.Context, parts, strict=True) if part > 0.2
    )
    return f"{line}\n    {', '.join(named)}"


def fit(shifts: Iterable[dict[str, list[Step]]]) -> None:
    """Long bodies adapt, so they count for less. Other mines differ, so no decision is taken for certain."""
    counts = sum(
        counts_of(steps) * (1.0 if kind.startswith("increments") else 0.2)
        for shift in shifts
        for kind, steps in shift.items()
    )
    no, yes = counts[: 2 * coder.DECISIONS].reshape(-1, 2).T + 2
    lines = np.clip(256 * no / (no + yes), 1, 254).astype(np.uint8).reshape(-1, coder.SLOTS)
    names = [f"{name} {n}" for name, count in coder.VARIANTS.items() for n in range(count)]
    text = "".join(f"{name:12} {line.tobytes().hex()}\n" for name, line in zip(names, lines, strict=True))
    path = Path(priors.__file__)
    path.write_text(path.read_text().replace(priors.PRIORS, f"\n{text}"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("shifts", nargs="*", default=SHIFTS)
    parser.add_argument("--fit", action="store_true")
    args = parser.parse_args()
    warm_up("clustered")
    shifts = [steps_of(made) for made in on_cores(increments_of, args.shifts, None)]
    for name, shift in zip(args.shifts, shifts, strict=True):
        print(name, *(report(*item) for item in shift.items() if item[1]), sep="\n")
    if args.fit:
        fit(shifts)


if __name__ == "__main__":
    main()
