"""How often small fleets, with sensors of many kinds and one mistake or none, miss the truth.

    python -m benchmarks.small_fleets [--seeds A..B,C] [--kinds NAME,...]

A seed decides the fleet and its mistake, and the fleets are in `tests/verdicts/drawn`. A mistake is hidden if
the logs can't show it, and such a fleet counts neither as missed nor in the coverage. It exits with 1 if any
fleet fails.
"""

import argparse
import signal
import sys
import traceback
from collections import defaultdict
from statistics import fmean

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

from driftmap.engines.registry import warm_up
from driftmap.virtual.cores import on_cores
from tests.verdicts.drawn.mistakes import KINDS
from tests.verdicts.drawn.trial import Outcome, Trial

MOST_CPU_S = 60


class OutOfTime(BaseException):
    """It is no `Exception`, which a robot would contain."""


def interrupt(*_: object) -> None:
    raise OutOfTime


def seeds_in(text: str) -> list[int]:
    spans = ([int(end) for end in part.split("..")] for part in text.split(","))
    return [seed for ends in spans for seed in range(ends[0], ends[-1] + 1)]


def outcome_of(trial: Trial) -> Outcome:
    signal.signal(signal.SIGPROF, interrupt)
    signal.setitimer(signal.ITIMER_PROF, MOST_CPU_S)
    try:
        return trial.run()
    except (OutOfTime, Exception) as error:
        if not signal.getitimer(signal.ITIMER_PROF)[0]:  # A kernel wraps the interruption in its own error.
            return Outcome(failures=[f"it took over {MOST_CPU_S} s of CPU"])
        traceback.print_exc()
        return Outcome(failures=[f"it raised {error!r}"])
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)


def summary_of(outcomes: list[Outcome]) -> str:
    shown = [outcome for outcome in outcomes if outcome.coverage is not None and not outcome.is_hidden]
    hidden = sum(outcome.is_hidden for outcome in outcomes)
    failed = sum(bool(outcome.failures) for outcome in outcomes)
    counts = f"{len(outcomes):5} fleets {hidden:4} hidden {failed:4} failed"
    if not shown:
        return counts
    coverage, worst = fmean(x.coverage for x in shown), max(x.worst_sigmas for x in shown)
    return f"{counts} {coverage:7.1%} covered {worst:8.1f} sigma at worst"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=seeds_in, default="0..99", metavar="A..B,C", help="inclusive")
    parser.add_argument("--kinds", default=",".join(KINDS), help="other seeds are skipped")
    parser.add_argument("--workers", type=int, help="by default, one for each core")
    args = parser.parse_args()
    trials = [trial for trial in map(Trial, args.seeds) if trial.kind in args.kinds.split(",")]
    warm_up("clustered")
    by_kind = defaultdict(list)
    for trial, outcome in zip(trials, on_cores(outcome_of, trials, args.workers), strict=True):
        by_kind[trial.kind].append(outcome)
        if outcome.failures:
            print(trial, *outcome.failures, sep="\n    ", flush=True)
    by_kind["all"] = [outcome for outcomes in by_kind.values() for outcome in outcomes]
    for kind, outcomes in by_kind.items():
        print(f"{kind:19}", summary_of(outcomes))
    return int(any(outcome.failures for outcome in by_kind["all"]))


if __name__ == "__main__":
    sys.exit(main())
