"""Settles the landmarks that are left in more than one place when the growth ends.

Within a frame the best supported place wins, and whatever holds another goes out. Across frames a landmark is
a hinge: each frame keeps a copy, so neither bends or tightens the other.
"""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from driftmap.graph.factor import Kind
from driftmap.graph.judge import forest, gate
from driftmap.graph.judge.growth import Growth
from driftmap.graph.judge.terms import TRUSTED_INFORMATION, batches
from driftmap.graph.solution import Solution
from driftmap.model.arrays import Bools, Floats, Ints

# Two holders that were never tested against each other mean one place if so near.
NEAR_SIGMAS, NEAR_M = 6.0, 0.3


@dataclass
class Place:
    """Sites, and sightings or surveys that are out, which put one landmark at one spot of one frame."""

    frame: int
    point: Floats
    sigma_m: float
    site: int  # Its first, or -1.
    against: set[int]  # The sites that it failed a test against.
    sites: set[int] = field(default_factory=set)
    singles: list[int] = field(default_factory=list)  # Terms.
    information: float = 0.0  # Of its paths. Any path outweighs any number of single measurements.
    votes: int = 0

    def admits(self, other: "Place") -> bool:
        if min(self.information, other.information) >= TRUSTED_INFORMATION:
            return True
        reach = NEAR_SIGMAS * np.hypot(self.sigma_m, other.sigma_m) + NEAR_M
        return not self.contradicts(other) and bool(np.linalg.norm(self.point - other.point) < reach)

    def contradicts(self, other: "Place") -> bool:
        return bool(self.against & other.sites or other.against & self.sites)

    def absorb(self, other: "Place") -> None:
        self.against |= other.against
        self.sites |= other.sites
        self.singles += other.singles
        self.information += other.information
        self.votes += other.votes


class Settlement:
    """The node of every term of the given problem, and who lost."""

    def __init__(self, growth: Growth) -> None:
        skeleton, candidates = growth.skeleton, growth.candidates
        self.growth, self.given = growth, skeleton.given
        self.claim = self.given.claim_of[self.given.term_factor]  # By term.
        self.used = growth.state.solution.weights[: len(self.given.claims)] > 0  # By claim.
        tied = growth.state.on & (candidates.term < 0)
        self.site = forest.joined(
            np.arange(len(growth.state.frames)), candidates.near[tied], candidates.far[tied]
        )
        self.term_site = self.site[skeleton.problem.term_node[: len(self.claim)]]
        self.term_node = self.given.term_node.copy()
        self.values = growth.state.solution.values[: len(self.given.keys)].copy()
        self.frames = growth.state.frames[: len(self.given.keys)].copy()
        self.copies: list[tuple[int, Place]] = []
        self.losers: dict[int, set[int]] = defaultdict(set)  # By claim, the nodes at fault.
        self.hinges: list[int] = []  # Sightings and surveys that are in only as hinges.
        self._settle_all(self._unsettled())

    def _unsettled(self) -> Ints:
        """The ties, sightings and surveys that are out and leave a question about their landmark."""
        growth, candidates, landmark = self.growth, self.growth.candidates, self.growth.skeleton.landmark
        out = ~growth.state.on & (candidates.far >= self.given.pose_count)
        if not out.any():
            return np.flatnonzero(out)
        open_question = np.ones(len(landmark), dtype=bool)
        open_question[self.given.term_node[(self.used & self.given.of_kind(Kind.PATH))[self.claim]]] = False
        open_question[landmark[candidates.far[out & (growth.state.across | (candidates.term < 0))]]] = True
        return np.flatnonzero(out & open_question[landmark[candidates.far]])

    def _settle_all(self, unsettled: Ints) -> None:
        if not len(unsettled):
            return
        skeleton, given = self.growth.skeleton, self.given
        landmarks = skeleton.landmark[self.growth.candidates.far[unsettled]]
        holding = np.flatnonzero(self.used[self.claim] & ~given.of_kind(Kind.PULL)[self.claim])
        holding = holding[np.isin(given.term_node[holding], landmarks)]
        skeleton.terms.read(np.unique(given.term_factor[holding[skeleton.terms.information[holding] == 0]]))
        self.by_path = given.of_kind(Kind.PATH)[self.claim]
        for out, held in zip(batches(landmarks), batches(given.term_node[holding]), strict=True):
            self._settle(int(landmarks[out[0]]), holding[held], unsettled[out])

    def _settle(self, landmark: int, holding: Ints, out: Ints) -> None:
        by_frame: dict[int, list[Place]] = defaultdict(list)
        for place in self._places(holding, out):
            near = next((other for other in by_frame[place.frame] if other.admits(place)), None)
            if near is None:
                by_frame[place.frame].append(place)
            else:
                near.absorb(place)
        kept = []
        for _, places in sorted(by_frame.items()):
            winner = max(places, key=lambda place: (place.information, place.votes))
            kept.append(winner)
            for place in places:
                if place is winner:
                    continue
                if place.information and not any(map(place.contradicts, places)):
                    kept.append(place)  # It may only have drifted: no test says that either is wrong.
                    continue
                for claim in self.claim[holding[np.isin(self.term_site[holding], list(place.sites))]]:
                    self.losers[int(claim)].add(landmark)
        for i, place in enumerate(kept):
            self._keep(landmark, place, holding, first=i == 0)

    def _places(self, holding: Ints, out: Ints) -> list[Place]:
        growth, candidates, terms = self.growth, self.growth.candidates, self.growth.skeleton.terms
        places = {}
        for alike in batches(self.term_site[holding]):
            held = holding[alike]
            site, paths = int(self.term_site[held[0]]), held[self.by_path[held]]
            point = growth.state.solution.values[site, : self.given.group.dim]
            sigma_m = terms.sigma_m[held].min()
            information = terms.information[paths].sum()
            places[site] = Place(
                int(growth.state.frames[site]),
                point,
                sigma_m,
                site,
                set(),
                {site},
                [],
                information,
                len(held),
            )
        singles = []
        for candidate, point in zip(
            out, growth.skeleton.matched_points(growth.state.solution.values, out)[0], strict=True
        ):
            near = candidates.near[candidate]
            far = candidates.far[candidate]
            term = candidates.term[candidate]
            against = (
                {int(self.site[far])} if growth.state.frames[near] == growth.state.frames[far] else set()
            )
            if term < 0:
                places[int(self.site[near])].against |= against
            elif not growth.disputed[candidate] or candidates.immune[candidate]:
                frame = int(growth.state.frames[near])
                singles.append(
                    Place(frame, point, terms.sigma_m[term], -1, against, set(), [int(term)], 0.0, 1)
                )
        return [*places.values(), *sorted(singles, key=lambda place: place.sigma_m)]

    def _keep(self, landmark: int, place: Place, holding: Ints, first: bool) -> None:
        node = landmark if first else len(self.given.keys) + len(self.copies)
        if first:
            self.values[landmark, : len(place.point)], self.frames[landmark] = place.point, place.frame
        else:
            self.copies.append((landmark, place))
        self.term_node[holding[np.isin(self.term_site[holding], list(place.sites))]] = node
        self.term_node[place.singles] = node
        self.hinges += self.claim[place.singles].tolist()


def strained_terms(solution: Solution, claims: Bools, scale: float) -> Ints:
    """The terms that would best explain why some of those paths fit badly: each is to be tested by a tie.

    Matching compares only distances, so it can miss a landmark that is off to the side, or mirrored.
    """
    problem, dim = solution.problem, solution.problem.group.dim
    enough = scale * gate.MOST_STRAIN / 2
    expected = scale * problem.claim_rows / 2
    found = []
    for claim in np.flatnonzero(claims & (solution.chi2[: len(claims)] > enough + expected[: len(claims)])):
        nodes, jacobian, residual = solution.jacobian(int(claim))
        points = nodes[nodes >= problem.pose_count]
        if not len(points):
            continue
        # What moving each landmark would gain, with the path's poses free to follow.
        free = np.linalg.qr(jacobian[:, : -dim * len(points)])[0]
        rest = np.column_stack([residual, jacobian[:, -dim * len(points) :]])
        rest -= free @ (free.T @ rest)
        slopes = rest[:, 1:].T.reshape(len(points), dim, -1)
        gains = gate.surprise(slopes @ rest[:, 0], slopes @ slopes.swapaxes(1, 2) + 1e-6 * np.eye(dim))[0]
        factor = problem.factor_start[claim]
        terms = np.arange(problem.term_start[factor], problem.term_start[factor + 1])
        for point in points[gains >= max(enough, 0.9 * gains.max())]:
            found += terms[problem.term_node[terms] == point].tolist()
    return np.array(found, dtype=np.int64)
