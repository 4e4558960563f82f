"""A robot's figures in the Prometheus text format."""

import time
from collections.abc import Iterable, Mapping
from typing import get_args

import msgspec
import psutil

from driftmap.model.answers import State, Status

Sample = tuple[Mapping[str, object], float]


def _family(name: str, meaning: str, samples: Iterable[Sample]) -> str:
    lines = [f"# HELP {name} {meaning}", f"# TYPE {name} {'counter' if name.endswith('_total') else 'gauge'}"]
    for labels, value in samples:
        # JSON escapes quotes, backslashes and line ends just as this format does.
        pairs = ",".join(f"{key}={msgspec.json.encode(str(text)).decode()}" for key, text in labels.items())
        lines.append(f"{name}{{{pairs}}} {float(value)!r}" if pairs else f"{name} {float(value)!r}")
    return "\n".join(lines) + "\n"


def _one(value: float | None) -> list[Sample]:
    return [] if value is None else [({}, value)]


def _by(label: str, values: Mapping) -> list[Sample]:
    return [({label: key}, value) for key, value in values.items() if isinstance(value, int | float)]


def _flattened(counts: Mapping[str, object]) -> dict[str, object]:
    groups = {name: group for name, group in counts.items() if isinstance(group, dict)}
    return {**counts, **{f"{name}_{key}": n for name, group in groups.items() for key, n in group.items()}}


def metrics_text(
    status: Status,
    responses: Mapping[tuple[str, int], int],
    jobs: Mapping[str, int],
    busy_s: Mapping[str, float],
) -> str:
    def by_link(field: str) -> list[Sample]:
        return _by("neighbour", {link["robot"]: link[field] for link in status.links["neighbours"]})

    states = {state: state == status.state for state in get_args(State)}
    calls: list[Sample] = [({"path": path, "code": code}, n) for (path, code), n in sorted(responses.items())]
    families: list[tuple[str, str, list[Sample]]] = [
        ("driftmap_robot_info", "Which robot this is.", [({"robot": status.robot}, 1)]),
        ("driftmap_state", "1 for the robot's present state.", _by("state", states)),
        ("driftmap_measurements_total", "Measurements in the log.", _one(status.acknowledged + 1)),
        ("driftmap_peers_in_reach", "Peers in reach over any number of hops.", _one(len(status.peers))),
        ("driftmap_newest_peer_age_seconds", "Age of the newest peer measurement.", _one(status.peer_age_s)),
        ("driftmap_peer_age_seconds", "Age of the newest one, by peer.", _by("peer", status.peer_ages_s)),
        ("driftmap_noise_scale", "How much noisier than stated the data look.", _one(status.noise_scale)),
        ("driftmap_failures_total", "Solves, queries and steps that failed.", _one(status.failures)),
        ("driftmap_engine", "The engine's counts.", _by("count", status.engine)),
        ("driftmap_exchange", "The exchange's counts.", _by("count", _flattened(status.links))),
        ("driftmap_link_up", "1 while a neighbour answers.", by_link("up")),
        ("driftmap_link_sent_bytes_total", "Bytes sent to a neighbour.", by_link("bytes_sent")),
        ("driftmap_link_received_bytes_total", "Bytes from a neighbour.", by_link("bytes_received")),
        ("driftmap_http_responses_total", "HTTP responses.", calls),
        ("driftmap_worker_jobs_total", "Steps and queries done.", _by("kind", jobs)),
        ("driftmap_worker_busy_seconds_total", "Time taken by steps and queries.", _by("kind", busy_s)),
        ("process_cpu_seconds_total", "CPU time.", _one(time.process_time())),
        ("process_resident_memory_bytes", "Resident memory.", _one(psutil.Process().memory_info().rss)),
    ]
    return "".join(_family(*family) for family in families)
