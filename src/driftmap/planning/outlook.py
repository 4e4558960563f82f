"""The figures of each case of a plan."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np

from driftmap.formats import open_source
from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError
from driftmap.planning.news import Contacts
from driftmap.planning.sigmas import sigmas_of
from driftmap.virtual.cores import on_cores
from driftmap.world import Shift, load_scenario, scenario_names
from driftmap.world.scenario import RadioSettings, StationSettings

MOST_VEHICLE_HOURS = 50_000
_ONLY_THE_PORTAL_M = 1e7  # As a spacing of radios.

Figures = dict[str, float]


@dataclass(frozen=True)
class Outlook:
    figures: Figures
    vehicles: list[Figures]
    losses: list[Figures]  # For each fixed radio but the control room, the worst first.
    notes: list[str]


def outlooks(name: str, cases: Sequence[Mapping[str, object]], workers: int | None) -> Iterator[Outlook]:
    """One for each case's settings. Cases that are alike, or differ only in radios, share work."""
    if name not in scenario_names() and not name.lower().endswith((".toml", ".json")):
        raise InputError(f"a plan needs a scenario: a TOML file, or one of {', '.join(scenario_names())}")
    scenarios = [load_scenario(name, settings) for settings in cases]
    if any(each.robots * each.duration_s > 3600 * MOST_VEHICLE_HOURS for each in scenarios):
        raise InputError(f"a plan covers at most {MOST_VEHICLE_HOURS:,} hours of all the vehicles together")
    surveys = [
        msgspec.structs.replace(each, radio=RadioSettings(), stations=StationSettings(), partitions=())
        for each in scenarios
    ]
    jobs: dict[object, Callable[[], Outlook]] = {}
    for scenario, survey, settings in zip(scenarios, surveys, cases, strict=True):
        jobs.setdefault((_of_radios, scenario), partial(_of_radios, name, settings))
        jobs.setdefault((_of_tags, survey), partial(_of_tags, name, settings))
    results = zip(jobs, on_cores(lambda job: job(), list(jobs.values()), workers), strict=True)
    done: dict[object, Outlook] = {}
    for scenario, survey in zip(scenarios, surveys, strict=True):
        while not {(_of_radios, scenario), (_of_tags, survey)} <= done.keys():
            done.update([next(results)])
        radios, tags = done[_of_radios, scenario], done[_of_tags, survey]
        yield Outlook(
            tags.figures | radios.figures, radios.vehicles, radios.losses, radios.notes + tags.notes
        )


def _of_tags(name: str, settings: Mapping[str, object]) -> Outlook:
    shift = _opened(name, settings)
    tags, sigmas = shift.world.tags, sigmas_of(shift.world)
    placed_m, is_placed = sigmas.tags_m[~np.isnan(sigmas.tags_m)], ~np.isnan(sigmas.poses_m)
    poses_m, counts = sigmas.poses_m[is_placed], sigmas.counts[is_placed]
    figures = {
        "tunnel_km": float(shift.mine.lengths_m.sum()) / 1e3,
        "tags": len(tags.ids),
        "surveyed_tags": int(tags.surveyed.sum()),
        "sighted_tags": len(sigmas.tags_m),
        "placed_tags": len(placed_m),
        "landmark_sigma_m": math.sqrt(np.mean(placed_m**2)) if len(placed_m) else math.nan,
        "largest_landmark_sigma_m": float(max(placed_m, default=math.nan)),
        "trajectory_sigma_m": math.sqrt(np.average(poses_m**2, weights=counts)) if len(poses_m) else math.nan,
        "largest_trajectory_sigma_m": float(max(poses_m, default=math.nan)),
    }
    notes = ["sigmas leave out whatever no prior or survey ties to the mine's frame"] * (not is_placed.all())
    return Outlook(figures, [], [], notes)


def _of_radios(name: str, settings: Mapping[str, object]) -> Outlook:
    shift, notes = _opened(name, settings), []
    if not shift.stations:
        shift = _opened(name, {**settings, "stations.spacing_m": _ONLY_THE_PORTAL_M})
        notes.append("a mine with no fixed radios is given one, as a control room at its portal")
    contacts = Contacts.of(shift)
    ages_s, places = contacts.ages_s(), shift.positions(0.0)
    vehicles = [{"vehicle": vehicle} | _of_ages(own_s) for vehicle, own_s in enumerate(ages_s)]
    losses = [
        {"radio": shift.robots[lost], **dict(zip("xyz", places[lost].tolist(), strict=False))}
        | _of_ages(contacts.ages_s(lost))
        for lost in range(contacts.vehicles + 1, contacts.count)
    ]
    losses.sort(key=lambda loss: -loss["mean_age_s"])
    figures = {"vehicles": contacts.vehicles, "radios": len(shift.stations)} | _of_ages(ages_s)
    if losses and losses[0]["mean_age_s"] > figures["mean_age_s"]:
        figures["worst_radio"] = losses[0]["radio"]
        figures |= {f"{key}_without_it": losses[0][key] for key in ("mean_age_s", "longest_age_s")}
    if ages_s[:, -1].any():
        notes.append("some vehicles end the shift out of reach; the sigmas hold only once their news is in")
    return Outlook(figures, vehicles, losses, shift.notes + notes)


def _of_ages(ages_s: Floats) -> Figures:
    is_stale = ages_s > 0
    stale_s, share = ages_s[is_stale], float(is_stale.mean())
    return {
        "in_reach_share": 1 - share,
        "mean_age_s": float(ages_s.mean()),
        "p99_age_s": float(np.quantile(stale_s, 1 - 0.01 / share)) if share > 0.01 else 0.0,
        "longest_age_s": float(ages_s.max()),
    }


def _opened(name: str, settings: Mapping[str, object]) -> Shift:
    shift = open_source(name, overrides=settings)
    assert isinstance(shift, Shift)
    return shift
