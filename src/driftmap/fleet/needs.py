"""The memory and disk that a machine's share of a shift will need, going by measured runs."""

import itertools
import math
import shutil
from typing import NamedTuple

import psutil

from driftmap.fleet.local.machine import Assignment
from driftmap.model.source import vehicles_of
from driftmap.system.cores import core_count
from driftmap.system.shelf import MOST_CACHED_BYTES

# In bytes, from `underfold` with 12 to 400 robots. See journal/steered-clock.md.
HARNESS_MEMORY = 400e6
ROBOT_MEMORY, ROBOT_MEMORY_PER_PEER, ROBOT_MEMORY_PER_MEASUREMENT = 45e6, 0.2e6, 90
ROBOT_DISK, ROBOT_DISK_PER_PEER, DISK_PER_MEASUREMENT = 8e6, 0.05e6, 175  # With scratch files and answers.
CACHES_PER_MEASUREMENT = 42, 26  # Of that disk: the two that are bounded.
DESK_MEMORY_PER_MEASUREMENT, REPORTER_MEMORY_PER_MEASUREMENT = 1200, 18  # Of one log, and of all.
_AUDIT_SHARE = 0.85  # Of the free memory.
_SAMPLED_ROBOTS, _SAMPLED_MEASUREMENTS = 3, 2000


class Needs(NamedTuple):
    """In bytes. The audit begins when the robots have ended."""

    memory: float
    audit_memory: float
    disk: float


def needs_of(job: Assignment) -> Needs:
    own, fleet, log = len(job.layout.robots_on[job.index]), len(job.source.robots), _log_length(job)
    audit = DESK_MEMORY_PER_MEASUREMENT * log * desk_count(job, job.index == 0)
    audit += REPORTER_MEMORY_PER_MEASUREMENT * log * fleet * (job.index == 0)
    spared = sum(max(size * log - MOST_CACHED_BYTES, 0.0) for size in CACHES_PER_MEASUREMENT)
    return Needs(
        HARNESS_MEMORY
        + own * (ROBOT_MEMORY + ROBOT_MEMORY_PER_PEER * fleet + ROBOT_MEMORY_PER_MEASUREMENT * log),
        0.0 if job.plan.settle_s is None else HARNESS_MEMORY + audit,
        own * (ROBOT_DISK + ROBOT_DISK_PER_PEER * fleet + DISK_PER_MEASUREMENT * log - spared),
    )


def desk_count(job: Assignment, is_leading: bool) -> int:
    """The audit's processes on this machine: the fewest that are as quick as its cores and memory allow."""
    own, log = len(job.layout.robots_on[job.index]), _log_length(job)
    room = _AUDIT_SHARE * psutil.virtual_memory().available
    room -= REPORTER_MEMORY_PER_MEASUREMENT * log * len(job.source.robots) * is_leading
    most = max(min(core_count(), int(room / (DESK_MEMORY_PER_MEASUREMENT * log + 1))), 1)
    return math.ceil(own / math.ceil(own / most))


def forecast(job: Assignment, resumes: bool) -> str:
    """A shortage is only named: the figures are rough, and a shift that runs out can be resumed."""
    needs = needs_of(job)
    text = f"this machine needs about {needs.memory / 1e9:.1f} GB of memory"
    text += f" ({needs.audit_memory / 1e9:.1f} GB for the audit)" * (needs.audit_memory > needs.memory)
    text += f" and {max(needs.disk / 1e9, 0.1):.1f} GB of disk"
    if max(needs.memory, needs.audit_memory) > (free := psutil.virtual_memory().available):
        text += f"; ONLY {free / 1e9:.1f} GB OF MEMORY IS FREE"
    if needs.disk > (free := shutil.disk_usage(job.folder.path).free) and not resumes:
        text += f"; ONLY {free / 1e9:.1f} GB OF DISK IS FREE"
    return text


def _log_length(job: Assignment) -> float:
    """Of a typical vehicle, if it goes on as it begins."""
    lengths = []
    for robot in vehicles_of(job.source)[:_SAMPLED_ROBOTS]:
        first = list(itertools.islice(job.source.measurements(robot), _SAMPLED_MEASUREMENTS))
        span_s = first[-1].t - first[0].t if len(first) == _SAMPLED_MEASUREMENTS else 0.0
        lengths.append(len(first) * max(job.source.duration_s / span_s if span_s > 0 else 1.0, 1.0))
    return sum(lengths) / max(len(lengths), 1)
