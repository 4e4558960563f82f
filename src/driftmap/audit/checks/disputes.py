"""Whether an answer disputes the right landmarks: those that well-supported tracks put in two places."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from scipy.spatial import KDTree
from scipy.special import chdtri

from driftmap.audit.checks.compare import Disputed
from driftmap.audit.checks.residuals import CONTRADICTED, FITS, testable
from driftmap.audit.solving.problem import MINE, UNKNOWN, Factors, Problem, rows_by
from driftmap.audit.solving.solution import Optimum, Solution
from driftmap.audit.solving.start import joined_factors, relaxed
from driftmap.audit.suspects import Suspects
from driftmap.audit.tables import SIGHTINGS
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints

SUPPORT = 20  # Sightings that agree. An engine may dispute on fewer, but must on this many.
_LEAST_SEEN = 3  # Of those, where only a sample is at hand.
_TRIED = 16  # Of a tag's sightings, how many are tried as the other place.


def second_places(suspects: Suspects, solution: Solution) -> dict[int, Floats]:
    """By tag: where sightings that were set aside agree that it is, in the solution's own coordinates.

    Sightings that fall on another landmark are misreadings of that one, and no second place.
    """
    optimum, dim = solution.outermost(), solution.group.dim
    tables = [(k, t) for some in (suspects.good_aside, suspects.false_aside) for k, t in some.items()]
    parts = [testable(kind, table, optimum)[0] for kind, table in tables if kind in SIGHTINGS]
    if not any(parts):
        return {}
    problem = Problem(optimum.group, optimum.variables, list(filter(None, parts)), optimum.centre)
    sights, noise = joined_factors(relaxed(problem).factors), max(solution.fit, 1.0)
    first, ids = optimum.variables.first_landmark, optimum.variables.landmark_ids
    tags = optimum.state[first:][ids >= 0, :dim]
    agreed, apart = chdtri(dim, FITS) * noise, chdtri(dim, CONTRADICTED) * noise
    far = _squares(sights, optimum, optimum.state[sights.b, :dim]) > apart
    seen = optimum.group.from_local(optimum.state[sights.a], sights.value)
    far &= _squares(sights, optimum, tags[KDTree(tags).query(seen)[1]]) > apart
    sights, seen, places = sights.where(far), seen[far], {}
    needed = max(SUPPORT / solution.pose_step, _LEAST_SEEN)
    for tag, rows in rows_by(sights.b):
        if len(rows) >= needed:
            tried, own = seen[rows[:: 1 + len(rows) // _TRIED]], sights.where(rows)
            track = max((_squares(own, optimum, place) <= agreed for place in tried), key=np.count_nonzero)
            if np.count_nonzero(track) >= needed:
                places[int(ids[tag - first])] = seen[rows[track]].mean(axis=0)
    return places


def dispute_faults(
    disputed: Sequence[Disputed], places: Mapping[int, Floats], doubted: Ints, optimum: Optimum
) -> Iterator[str]:
    """`doubted` are the tags of which anything was set aside."""
    group, variables = optimum.group, optimum.variables
    for tag in sorted(places.keys() - {each.id for each in disputed}):
        [used] = optimum.state[variables.landmarks(np.array([tag])), : group.dim]
        gap_m = np.linalg.norm(places[tag] - used)
        yield f"does not call tag {tag} disputed, though tracks put it in two places {gap_m:.2f} m apart"
    for each in disputed:
        if each.id not in doubted:
            yield f"calls tag {each.id} disputed, though it uses every measurement of it"
        elif each.id in places and (origin := variables.origin_of(each.frame)) != UNKNOWN:
            place = group.to_local(optimum.state[origin], places[each.id]) + optimum.centre * (origin == MINE)
            gap = place - each.mean
            if gap @ np.linalg.pinv(each.covariance) @ gap > chdtri(group.dim, FITS):
                yield f"gives disputed tag {each.id} an ellipse that misses its other place"


def _squares(sights: Factors, optimum: Optimum, places: Floats) -> Floats:
    errors = optimum.group.to_local(optimum.state[sights.a], places) - sights.value
    return np.square(times(sights.root, errors)).sum(axis=1)
