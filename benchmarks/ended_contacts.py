"""Ends a contact after every datagram, in virtual time, and checks what a parked listener then believes.

    python -m benchmarks.ended_contacts [--seeds A..B] [--mines NAME,...] [--ways NAME,...]

Run it on fresh seeds after any change to how records are replaced or withdrawn. The mines, the ways and the
checks are in `tests/engines/clustered/contacts`. It exits with 1 if any run fails.
"""

import argparse
import sys
import traceback
from collections import Counter
from itertools import product

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

from driftmap.engines.registry import warm_up
from driftmap.virtual.cores import on_cores
from tests.engines.clustered.contacts.listening import Verdict
from tests.engines.clustered.contacts.mines import MINES
from tests.engines.clustered.contacts.trial import WAYS, Trial
from tests.engines.clustered.release_0_5 import stored

MOST_SHOWN = 3  # Failures of one run.


def verdict_on(trial: Trial) -> Verdict:
    try:
        return trial.run()
    except Exception as error:
        traceback.print_exc()
        return Verdict(failures=[f"it raised {error!r}"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", default="1..3", metavar="A..B", help="inclusive")
    parser.add_argument("--mines", default=",".join([*MINES, *stored.SHIFTS]))
    parser.add_argument("--ways", default=",".join(WAYS))
    parser.add_argument("--workers", type=int, help="by default, one for each core")
    args = parser.parse_args()
    ends = [int(end) for end in args.seeds.split("..")]
    seeds, mines, ways = range(ends[0], ends[-1] + 1), args.mines.split(","), args.ways.split(",")
    trials = [Trial(mine, way, seed) for seed, mine, way in product(seeds, mines, ways)]
    warm_up("clustered")
    totals = {name: Counter[str]() for name in (*mines, *ways, "all")}
    for trial, verdict in zip(trials, on_cores(verdict_on, trials, args.workers), strict=True):
        for failure in verdict.failures[:MOST_SHOWN]:
            print(*trial, failure, flush=True)
        failed = int(bool(verdict.failures))
        for name in trial.mine, trial.way, "all":
            totals[name].update(runs=1, failed=failed, moments=verdict.moments, probes=verdict.probes)
    for name, counts in totals.items():
        print(f"{name:10}", *(f"{count:6} {what}" for what, count in counts.items()))
    return int(bool(totals["all"]["failed"]))


if __name__ == "__main__":
    sys.exit(main())
