"""The tags on the walls, which of them can be seen from where, and the survey control."""

import itertools
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.errors import InputError
from driftmap.world.centre_lines import Drawing
from driftmap.world.chance import Chance
from driftmap.world.headings import HEIGHTS_M, IDS_EACH, WALL_M, tags_along
from driftmap.world.mine import Mine
from driftmap.world.routes import Routes
from driftmap.world.scenario import Scenario
from driftmap.world.spans import expanded

ON_A_WALL_M = 2 * WALL_M  # A tag that is further from every centre line is in no tunnel.
IN_A_MOUTH_M = 0.8  # So near the centre line of a side tunnel, there is no wall to hang one on.
SAME_TAG_M = 0.01
NEAREST_M = 1.8  # Where tunnels meet, a tag may stand in the way; it is not sighted from this close.
BLUNDER_M = (2.0, 5.0)


@dataclass(frozen=True)
class Moves:
    """By tag: when it is moved in this shift (infinite if it stays), and where it hangs from then on."""

    at_s: Floats
    positions: Floats


class Tags:
    """Arrays by tag. A tag's `ids` entry is the landmark that robots read on it."""

    def __init__(
        self,
        scenario: Scenario,
        mine: Mine,
        chance: Chance,
        drawing: Drawing | None = None,
        hung: Mapping[int, list[float]] | None = None,
    ) -> None:
        """Those `hung` in a drawn mine by earlier shifts stay as they are."""
        self._mine, self._chance, dim, rng = mine, chance, mine.group.dim, chance.generator("tags")
        stride = max(1, round(scenario.control.survey_spacing_m / scenario.tags.spacing_m))
        if drawing is None or scenario.tags.along == "tunnels":
            self._spread_over_tunnels(scenario, rng)
            turns = np.arange(len(self.ids))
            errors: Floats = rng.normal(size=(len(self.ids), dim))
        else:
            ids, positions = tags_along(drawing.lines, drawing.meetings, scenario.tags, chance.of("tags"))
            has_wall = mine.nearest(positions[:, :dim])[2] > IN_A_MOUTH_M
            ids, positions = ids[has_wall], positions[has_wall]
            if hung:
                ids, positions = _with_earlier(ids, positions[:, :dim], hung, scenario, mine)
            self._hang(ids, positions[:, :dim])
            heading, rank = np.divmod(self.ids, IDS_EACH)  # By id, so that the control too stays as it is.
            turns = rank + chance.below(stride, "control", heading) * (heading > 0)
            errors = chance.vectors(dim, "surveys", self.ids)
        # Enough tags at the portal to make the frame rigid, with one to spare, and then one at each spacing.
        at_portal = np.arange(len(self.ids)) < {"none": 0, "one": 1}.get(scenario.control.survey, dim + 1)
        self.surveyed: Bools = at_portal | ((turns % stride == 0) & (scenario.control.survey == "spaced"))
        self.surveys = self.positions + scenario.noise.survey_m * scenario.noise.understated * errors
        by_id = chance.of("blunders") if drawing and scenario.tags.along == "lines" else None
        self.wrongly_surveyed = self._spoil_surveys(scenario.outliers.wrong_surveys, rng, by_id)
        self.is_twin = self._copy_ids(scenario.outliers.twin_tags, rng)
        self._view_starts, self._views = self._views_by_cell(scenario.tags.reach_m)

    def _spread_over_tunnels(self, scenario: Scenario, rng: np.random.Generator) -> None:
        mine = self._mine
        counts = np.rint(mine.lengths_m / scenario.tags.spacing_m).astype(np.int64)
        counts[_untagged(mine, scenario.tags.untagged, rng)] = 0
        self._tunnel, rank = expanded(np.zeros_like(counts), counts)
        count, dim = len(rank), mine.group.dim
        part = (rank + rng.uniform(0.3, 0.7, count)) / counts[self._tunnel]
        self._along_m = part * mine.lengths_m[self._tunnel]
        on_wall = np.column_stack([np.zeros(count), WALL_M * (-1.0) ** rank, rng.uniform(*HEIGHTS_M, count)])
        self.positions = mine.group.from_local(mine.pose_at(self._tunnel, self._along_m), on_wall[:, :dim])
        self.ids: Ints = rng.permutation(count) if scenario.tags.shuffled_ids else np.arange(count)

    def _hang(self, ids: Ints, positions: Floats) -> None:
        """Each in the nearest tunnel. Those of a tunnel that has been closed are left out."""
        tunnel, along_m, gap_m = self._mine.nearest(positions)
        order = np.lexsort((ids, along_m, tunnel))
        order = order[gap_m[order] <= ON_A_WALL_M]
        self._tunnel, self._along_m = tunnel[order], along_m[order]
        self.ids, self.positions = ids[order], positions[order]

    def facing_rad(self, tags: Ints) -> Floats:
        """The heading of each one's x axis, which points at the middle of its tunnel."""
        across = self._mine.pose_at(self._tunnel[tags], self._along_m[tags])[:, :2] - self.positions[tags, :2]
        return np.arctan2(across[:, 1], across[:, 0])

    def survey_turns(self, tags: Ints) -> Floats:
        """The errors of their surveys' rotations, as tangent vectors in sigmas."""
        group = self._mine.group
        return self._chance.vectors(group.dof, "turns", self.ids[tags]) * (np.arange(group.dof) >= group.dim)

    def in_view(self, cells: Ints) -> tuple[Ints, Ints]:
        """Every (index into `cells`, tag in view from that cell), in order."""
        rows, entries = expanded(self._view_starts[cells], self._view_starts[cells + 1])
        return rows, self._views[entries]

    def moves(self, scenario: Scenario, routes: Routes, rng: np.random.Generator) -> Moves:
        """Ordinary tags that robots see in both places: moved between two passes, or else during one."""
        settings, at_s, positions = scenario.tags, np.full(len(self.ids), np.inf), self.positions.copy()
        if not settings.moved:
            return Moves(at_s, positions)
        middles_s, gaps_s = self._longest_gaps(routes, scenario.duration_s)
        plain = ~self.surveyed & ~np.isin(self.ids, self.ids[self.is_twin])
        tags = rng.permutation(np.flatnonzero(plain & np.isfinite(middles_s)))
        always_in_view = gaps_s[tags] * scenario.rates.speed_m_s < 2 * settings.reach_m
        tags = tags[np.argsort(always_in_view, kind="stable")[: settings.moved]]
        angles = rng.uniform(0, 2 * np.pi, len(tags))
        at_s[tags] = middles_s[tags]
        positions[tags, :2] += settings.moved_m * np.column_stack([np.cos(angles), np.sin(angles)])
        return Moves(at_s, positions)

    def _longest_gaps(self, routes: Routes, duration_s: float) -> tuple[Floats, Floats]:
        """By tag, the middle and the length of the longest time between two passes. A lone pass gives 0."""
        bounds = np.searchsorted(self._tunnel, np.arange(len(self._mine.lengths_m) + 1))
        leg, tag = expanded(bounds[routes.tunnel], bounds[routes.tunnel + 1])
        t = routes.passing_s(leg, self._along_m[tag])
        passed = np.flatnonzero((t > 0) & (t < np.minimum(routes.stop_s[routes.robot[leg]], duration_s)))
        passed = passed[np.lexsort((t[passed], tag[passed]))]
        tag, t = tag[passed], t[passed]
        since_s = np.where(tag == np.roll(tag, 1), np.maximum(t - np.roll(t, 1), 0.0), 0.0)
        middles_s, gaps_s = np.full(len(self.ids), np.inf), np.zeros(len(self.ids))
        np.maximum.at(gaps_s, tag, since_s)
        longest = since_s == gaps_s[tag]
        middles_s[tag[longest]] = (t - since_s / 2)[longest]
        return middles_s, gaps_s

    def _spoil_surveys(self, count: int, rng: np.random.Generator, by_id: Chance | None) -> Bools:
        """The portal's surveys are the last to be spoiled: the frame rests on them.

        `by_id`, they are the first along the tunnels to lose a toss, so they stay as the mine grows beyond.
        """
        control, dim = np.flatnonzero(self.surveyed), self._mine.group.dim
        portal, others = control[: dim + 1], rng.permutation(control[dim + 1 :])
        if by_id:
            others = others[np.lexsort((others, by_id.below(2, "toss", self.ids[others])))]
        chosen = np.r_[others, portal][:count]
        if by_id:
            directions = by_id.vectors(dim, "direction", self.ids[chosen])
            sizes_m = np.interp(by_id.uniform("size", self.ids[chosen]), (0, 1), BLUNDER_M)
        else:
            directions, sizes_m = rng.normal(size=(len(chosen), dim)), rng.uniform(*BLUNDER_M, len(chosen))
        directions /= np.linalg.norm(directions, axis=1, keepdims=True)
        self.surveys[chosen] += directions * sizes_m[:, None]
        return np.isin(np.arange(len(self.ids)), chosen)

    def _copy_ids(self, count: int, rng: np.random.Generator) -> Bools:
        """Gives some tags the id of another, as when one number is printed twice."""
        plain = rng.permutation(np.flatnonzero(~self.surveyed))
        count = min(count, len(plain) // 2)
        self.ids[plain[:count]] = self.ids[plain[count : 2 * count]]
        return np.isin(np.arange(len(self.ids)), plain[:count])

    def _views_by_cell(self, reach_m: float) -> tuple[Ints, Ints]:
        """A compressed table of the tags within reach along the tunnels, round one corner at most."""
        mine = self._mine
        tag, tunnel, along_m = self._seen_from_tunnels(reach_m)
        cell_m = (mine.lengths_m / mine.cell_counts)[tunnel]
        first, stop = (
            np.clip(np.rint((along_m + side) / cell_m), 0, mine.cell_counts[tunnel]).astype(np.int64)
            for side in (-reach_m, reach_m)
        )
        rows, cell = expanded(first, stop)
        centres = mine.pose_at(tunnel[rows], (cell + 0.5) * cell_m[rows])[:, : mine.group.dim]
        clear = np.linalg.norm(centres - self.positions[tag[rows]], axis=1) > NEAREST_M
        width = max(len(self.ids), 1)
        cells, tags = np.divmod(
            np.unique(((mine.first_cells[tunnel[rows]] + cell) * width + tag[rows])[clear]), width
        )
        return np.searchsorted(cells, np.arange(mine.cell_counts.sum() + 1)), tags

    def _seen_from_tunnels(self, reach_m: float) -> tuple[Ints, Ints, Floats]:
        """Each tag in its own tunnel, and once more beyond the end of each tunnel that it is seen from."""
        lengths_m = self._mine.lengths_m
        bounds = np.searchsorted(self._tunnel, np.arange(len(lengths_m) + 1))
        parts = [(np.arange(len(self.ids)), self._tunnel, self._along_m)]
        for mouths in self._mine.mouths:
            for (own, own_end), (other, other_end) in itertools.permutations(
                [divmod(m, 2) for m in mouths], 2
            ):
                tags = np.arange(bounds[own], bounds[own + 1])
                inside_m = np.abs(own_end * lengths_m[own] - self._along_m[tags])
                near = inside_m < reach_m
                beyond_m = lengths_m[other] + inside_m[near] if other_end else -inside_m[near]
                parts.append((tags[near], np.full(near.sum(), other), beyond_m))
        tag, tunnel, along_m = (np.concatenate(column) for column in zip(*parts, strict=True))
        return tag, tunnel, along_m


def _untagged(mine: Mine, share: float, rng: np.random.Generator) -> Ints:
    """Tunnels that make up that share of the length. The portal's is the last to lose its tags."""
    order = np.r_[1 + rng.permutation(len(mine.lengths_m) - 1), 0]
    middles_m = np.cumsum(mine.lengths_m[order]) - mine.lengths_m[order] / 2
    return order[middles_m < share * mine.lengths_m.sum()]


def _with_earlier(
    ids: Ints, positions: Floats, hung: Mapping[int, list[float]], scenario: Scenario, mine: Mine
) -> tuple[Ints, Floats]:
    """The tags that are there, and those of today's drawing that fill the tunnel which has none."""
    dim, old_ids, old = mine.group.dim, np.array(list(hung)), np.array(list(hung.values()))
    if old.shape[1] != dim:
        raise InputError(f"{scenario.name} is in another mine than the fleet: it has {dim} dimensions")
    old = old - (scenario.mine.origin or 0.0)
    if 2 * (away := np.count_nonzero(mine.nearest(old)[2] > ON_A_WALL_M)) > len(old):
        raise InputError(
            f"{scenario.name} is in another mine than the fleet: {away} of the fleet's {len(old)} tags are "
            "elsewhere than in its tunnels. Give it the same drawing, or one that has grown from it"
        )

    def feet(tags: Floats) -> Floats:
        return mine.pose_at(*mine.nearest(tags)[:2])[:, :dim]

    # A tag that was hung by another rule, or has been moved, stands in for those of today's near it.
    others = old[KDTree(positions).query(old)[0] > SAME_TAG_M]
    is_new = KDTree(old).query(positions)[0] > SAME_TAG_M
    is_new &= KDTree(feet(others)).query(feet(positions))[0] > scenario.tags.spacing_m
    new_ids, taken = ids[is_new], np.isin(ids[is_new], old_ids)
    new_ids[taken] = np.setdiff1d(np.arange(2 * len(ids) + len(old)), [*old_ids, *new_ids])[: taken.sum()]
    return np.concatenate([old_ids, new_ids]), np.concatenate([old, positions[is_new]])
