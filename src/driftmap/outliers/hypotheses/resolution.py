"""Settles the landmarks that are left in more than one place when the growth ends.

Within a frame the best supported place wins. A single measurement that holds another goes out, and the pieces
and sums there share it as a private variable. Across frames a landmark is a hinge: each frame keeps a copy,
so neither bends or tightens the other. If two frames disagree on the distances between their hinges, one of
those has moved, so they are private and disputed too.

A landmark that pieces, sums or many lone sightings put in two places is *disputed*. If the second is where
another landmark is, it takes a whole track, since scattered sightings there are misreadings of the other.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from scipy.spatial.distance import cdist

from driftmap.gaussian.factor import Claim, Kind
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import batches, ints
from driftmap.gaussian.solution import Solution
from driftmap.gaussian.solver import solve
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.growth import Growth
from driftmap.outliers.gating.state import FINAL_STEPS
from driftmap.outliers.hypotheses.conflicts import Conflict
from driftmap.outliers.hypotheses.strays import strays
from driftmap.outliers.structure import lending
from driftmap.outliers.structure.ends import ASSUMED_SIGMA_M, TRUSTED_INFORMATION
from driftmap.outliers.structure.trilateration import agreed_spot, is_rough, spread

# Two holders that were never tested against each other mean one place if so near.
NEAR_SIGMAS, NEAR_M = 6.0, 0.3
MISREAD_M = 1.0  # No sighting that is further from a landmark is taken for a misreading of it.
VOUCHING = 3  # Lone sightings that agree, and so count as a track.
DISPUTING = 5  # So many must agree if they are out. Real sensors err alike for a few frames.
TWINNING = 10  # And so many at another tag's spot, where all the misreadings of that tag agree.
FAINT = 1 / 8  # Of the information that a sum has on most of its landmarks. Less is no whole track.
_MOST_TRIED = 64  # Rejected sightings of one landmark, as its next place.


@dataclass
class Place:
    """Tracks, and sightings or surveys that are out, which put one landmark at one spot of one frame."""

    frame: int
    point: Floats
    sigma_m: float
    against: set[int]  # The tracks that it failed a test against.
    tracks: set[int] = field(default_factory=set)
    held: list[int] = field(default_factory=list)  # The ends in those tracks.
    singles: list[int] = field(default_factory=list)  # Ends.
    information: float = 0.0  # Of its pieces and sums.
    votes: int = 0
    sighted: float = 0.0  # The information of its lone sightings.
    trusted: bool = False  # One of its sightings is, so it can't be set aside.
    is_by_arcs: bool = False  # Its sightings give no point, but only cross there.

    @property
    def support(self) -> tuple[bool, float, int]:
        """Any piece outweighs any number of surveys, and sightings too few to vouch for each other."""
        weight = self.information + self.sighted * (self.information > 0 or self.votes >= VOUCHING)
        return self.trusted, weight, self.votes

    def admits(self, other: "Place") -> bool:
        if self.trusted and other.trusted:
            return True
        may_drift = any(place.information or place.sighted for place in (self, other))  # Surveys don't.
        reach = NEAR_SIGMAS * np.hypot(self.sigma_m, other.sigma_m) + NEAR_M * may_drift
        return not self.contradicts(other) and bool(np.linalg.norm(self.point - other.point) < reach)

    def contradicts(self, other: "Place") -> bool:
        return bool(self.against & other.tracks or other.against & self.tracks)

    def absorb(self, other: "Place") -> None:
        self.sigma_m = min(self.sigma_m, other.sigma_m)
        self.against |= other.against
        self.tracks |= other.tracks
        self.held += other.held
        self.singles += other.singles
        self.information += other.information
        self.votes += other.votes
        self.sighted += other.sighted
        self.trusted |= other.trusted


class Resolution:
    """The node of every end of the given problem, and who lost."""

    def __init__(self, growth: Growth) -> None:
        backbone, candidates, state = growth.backbone, growth.candidates, growth.state
        self.growth, self.given = growth, backbone.given
        self.claim, count = self.given.end_claim, self.given.node_count  # By end.
        self.used = state.solution.inside[: len(self.given.claims)].copy()  # By claim.
        self.by_piece = (self.given.of_kind(Kind.PIECE) | self.given.of_kind(Kind.SUM))[
            self.claim
        ] & ~self.given.borrowed
        self.track = state.places
        self.end_track, self.end_node = self.track[backbone.tracks.end_node], self.given.end_node.copy()
        self.values, self.frames = state.solution.values[:count].copy(), state.frames[:count].copy()
        self.copies: list[tuple[int, Place]] = []
        self.private: list[int] = []  # The nodes of the copies that have lost to another place.
        self.disputed: set[int] = set()
        self._second_places: list[tuple[int, Place]] = []
        self.conflicts: list[Conflict] = []
        self.hinges: list[int] = []  # Sightings and surveys that are in only as hinges.
        # Claims to leave out of the next pass. A conditional is one if what it is given is in several frames.
        apart = state.frames[backbone.ends.anchor] != state.frames[self.end_track]
        self.losers = set(
            self.claim[apart & (self.used & self.given.of_kind(Kind.CONDITIONAL))[self.claim]].tolist()
        )
        discordant = growth.discordant & state.across & (candidates.end < 0)
        self._discordant = set(
            self.track[np.append(candidates.near[discordant], candidates.far[discordant])].tolist()
        )
        self._settle_all(self._unsettled())
        self._hear_rejected()
        self._drop_strays()
        extra = np.zeros((len(self.copies), self.given.group.size))
        for row, (_, place) in zip(extra, self.copies, strict=True):
            row[: len(place.point)] = place.point
        self.values = np.concatenate([self.values, extra])
        self.frames = np.append(self.frames, ints(place.frame for _, place in self.copies))

    def solution(self) -> Solution:
        """The optimum of the given claims, with a node for each place."""
        state, problem = self.growth.state, self.given
        if state.fine and not self.copies and not self.hinges:
            return state.solution
        self.used[self.hinges] = True
        if self.copies:
            problem = lending.to_tables(self._rewired(), self.used, self.values, self.frames)
        return solve(problem, self.values, self.used, self.frames, max_steps=FINAL_STEPS)

    def elsewhere(self, values: Floats) -> list[tuple[int, Floats, float]]:
        """At those values: each landmark's node that may be at another place, the place, and its sigma."""
        copy = {id(place): self.given.node_count + i for i, (_, place) in enumerate(self.copies)}

        def point(place: Place) -> Floats:
            if place.information:
                return values[copy[id(place)], : len(place.point)]
            if place.is_by_arcs or not place.singles:
                return place.point
            return np.asarray(self._as_stated(np.array(place.singles), values).mean(axis=0))

        ordered = sorted(self._second_places, key=lambda pair: min(pair[1].held + pair[1].singles))
        backbone = self.growth.backbone
        mirrored = [other for spots in backbone.spots for other in spots.others(backbone.ends, values)]
        return [(landmark, point(place), place.sigma_m) for landmark, place in ordered] + mirrored

    def mislent(self) -> dict[int, int]:
        """For each end of a conditional that fits another place better: an end that holds that place."""
        if not self.copies:
            return {}
        moves = lending.to_conditionals(self._rewired(), self.used, self.values, self.frames)
        holding = np.flatnonzero(self.by_piece & self.used[self.claim])
        holder = dict(zip(self.end_node[holding].tolist(), holding.tolist(), strict=True))
        return {end: holder[node] for end, node in moves.items() if node in holder}

    def anonymous(self, problem: Problem) -> dict[Claim, dict[int, int]]:
        """By claim, for each tag that it has at a private place: that variable's id. See `Keys`."""
        anonymous: dict[Claim, dict[int, int]] = {}
        for end in np.flatnonzero(np.isin(problem.end_node, self.private)).tolist() if self.private else ():
            if (claim := problem.claims[self.claim[end]]).kind is not Kind.CONDITIONAL:
                name = ~int(problem.end_node[end] - self.given.node_count)
                anonymous.setdefault(claim, {})[self._id(self.given.end_node[end])] = name
        return anonymous

    def _rewired(self) -> Problem:
        return self.given.rewired(self.end_node, ints(node for node, _ in self.copies))

    def _unsettled(self) -> Ints:
        """The associations, sightings and surveys that are out and leave a question about their landmark."""
        growth, candidates, landmark = self.growth, self.growth.candidates, self.growth.backbone.landmark
        out = ~growth.state.on & (candidates.far >= self.given.pose_count)
        if not out.any():
            return np.flatnonzero(out)
        open_question = np.ones(len(landmark), dtype=bool)
        open_question[self.given.end_node[self.used[self.claim] & self.by_piece]] = False
        is_weighty = growth.state.across | (candidates.end < 0) | (candidates.near == 0)
        open_question[landmark[candidates.far[out & is_weighty]]] = True
        open_question |= np.bincount(landmark[candidates.far[out]], minlength=len(landmark)) >= VOUCHING
        return np.flatnonzero(out & open_question[landmark[candidates.far]])

    def _settle_all(self, unsettled: Ints) -> None:
        if not len(unsettled):
            return
        backbone, given = self.growth.backbone, self.given
        landmarks = backbone.landmark[self.growth.candidates.far[unsettled]]
        holding = np.flatnonzero(self.used[self.claim] & ~(given.borrowed & given.is_table[self.claim]))
        holding = holding[np.isin(given.end_node[holding], landmarks)]
        for out, held in zip(batches(landmarks), batches(given.end_node[holding]), strict=True):
            self._settle(int(landmarks[out[0]]), holding[held], unsettled[out])

    def _settle(self, landmark: int, holding: Ints, out: Ints) -> None:
        by_frame: dict[int, list[Place]] = defaultdict(list)
        for place in self._places(holding, out):
            near = next((other for other in by_frame[place.frame] if other.admits(place)), None)
            if near is None:
                by_frame[place.frame].append(place)
            else:
                near.absorb(place)
        kept: list[Place] = []
        is_surveyed = any(self._is_surveyed(place) for places in by_frame.values() for place in places)
        tracked = {frame for frame, places in by_frame.items() if any(place.information for place in places)}
        for frame, places in sorted(by_frame.items()):
            is_known = is_surveyed or (tracked and frame not in tracked)  # Then a hinge may be misread.
            sound = [place for place in places if not (is_known and self._may_be_misread(landmark, place))]
            if not (sound := sound or [place for place in places if place.information]):
                for place in places:
                    self._set_aside(place)
                continue
            winner = max(sound, key=lambda place: (place.trusted, self._is_present(place), place.support))
            losers, reported = [place for place in places if place is not winner], not kept
            if not reported and winner.information and not winner.tracks.isdisjoint(self._discordant):
                self.private.append(self.given.node_count + len(self.copies) + len(kept) - 1)
                self.disputed.add(self._id(landmark))
            kept.append(winner)
            for place in losers:
                self._set_aside(place)
                if reported and any(place is each for each in sound):
                    self._note_dispute(landmark, winner, place)
                if place.information:
                    self.private.append(self.given.node_count + len(self.copies) + len(kept) - 1)
                    kept.append(place)
        for i, place in enumerate(kept):
            self._keep(landmark, place, first=i == 0)

    def _set_aside(self, place: Place) -> None:
        """Its single measurements go out. Pieces and sums can't, so they keep it."""
        ends = np.array(place.held, dtype=np.int64)
        is_single = ~self.by_piece[ends] & ~self.given.borrowed[ends]
        self.losers.update(self.claim[ends[is_single]].tolist())
        if place.information:
            place.held, place.singles = ends[~is_single].tolist(), []

    def _note_dispute(self, landmark: int, winner: Place, loser: Place) -> None:
        if self._is_a_misreading(landmark, loser):
            return
        if loser.information:
            self.disputed.add(self._id(landmark))
        else:
            sides = [self.claim[place.held + place.singles] for place in (winner, loser)]
            if winner.information or loser.votes < winner.votes:
                return
            self.conflicts.append(Conflict(*(tuple(self.given.claims[i] for i in side) for side in sides)))
        self._second_places.append((landmark, loser))

    def _hear_rejected(self) -> None:
        """Disputes each landmark that enough of the sightings which are out put at another spot."""
        given, ends, dim = self.given, self.growth.backbone.ends, self.given.group.dim
        is_out = given.of_kind(Kind.DOUBTFUL) & ~self.used & (given.anchor > 0)
        is_out[self.hinges] = False
        out = np.flatnonzero(is_out[self.claim] & ends.is_point)
        out = out[self.frames[ends.anchor[out]] == self.frames[given.end_node[out]]]
        out = out[np.bincount(given.end_node[out])[given.end_node[out]] > 1]
        for seen in (out[alike] for alike in batches(given.end_node[out])):
            landmark = int(given.end_node[seen[0]])
            for place in self._spots(seen, int(self.frames[landmark])):
                is_apart = float(np.linalg.norm(self.values[landmark, :dim] - place.point)) > NEAR_M
                # A nearer place counts if it is no mere tail of a real sensor: nearly all of them are there.
                is_whole = len(place.singles) >= len(seen) - len(seen) // DISPUTING
                is_apart = is_apart or (is_whole and self._are_of_a_move(ints(place.singles)))
                if is_apart and not self._is_a_misreading(landmark, place):
                    self.disputed.add(self._id(landmark))
                    self._second_places.append((landmark, place))

    def _spots(self, seen: Ints, frame: int) -> Iterator[Place]:
        """Where enough of those sightings agree, the most first."""
        ends = self.growth.backbone.ends
        if frame == NOWHERE:
            return
        is_arc = self._are_arcs(seen)
        if is_arc.sum() >= DISPUTING:
            spot, own = agreed_spot(ends, seen[is_arc], self.values)
            if len(own) >= DISPUTING:
                yield Place(frame, spot, NEAR_M, set(), singles=own.tolist(), is_by_arcs=True)
        seen = seen[~is_arc]
        while len(seen) > 1:
            points, reach_m = self._as_stated(seen, self.values), NEAR_SIGMAS / 2 * ends.sigma_m[seen]
            are_near = cdist(points[spread(np.arange(len(seen)), _MOST_TRIED)], points) < reach_m
            spot = np.median(points[are_near[are_near.sum(axis=1).argmax()]], axis=0)
            agree = np.linalg.norm(points - spot, axis=1) < reach_m
            if agree.sum() < DISPUTING and not self._are_of_a_move(seen[agree]):
                return
            own, seen = seen[agree], seen[~agree]
            sighted = ends.information[own].sum()
            yield Place(frame, spot, ends.sigma_m[own].min(), set(), singles=own.tolist(), sighted=sighted)

    def _are_arcs(self, seen: Ints) -> Bools:
        """The sightings that give no point, even to within a metre."""
        ends, claims = self.growth.backbone.ends, self.claim[seen]
        is_blurred = ~ends.whole[claims] | (ends.sigma_m[seen] > MISREAD_M)
        return np.asarray(self.given.polar[claims] & is_rough(ends, seen) & is_blurred)

    def _as_stated(self, seen: Ints, values: Floats) -> Floats:
        """Where those ends put their landmark. Trilateration has moved the values of a rough tag's ends."""
        given, ends = self.given, self.growth.backbone.ends
        is_polar = given.polar[self.claim[seen]] & ~self._are_arcs(seen)
        points, polar = ends.points(seen, values), seen[is_polar]
        stated = given.group.cartesian(given.end_value[polar, : given.group.dim])
        points[is_polar] = given.group.from_local(values[ends.anchor[polar]], stated)
        return points

    def _are_of_a_move(self, seen: Ints) -> bool:
        """Whether they are from different spots, and none comes between two of its robot's that are in.

        A slow camera may get no more looks at a tag's new place. Nor do looks so far apart err alike.
        """
        given, ends = self.given, self.growth.backbone.ends
        poses = ends.anchor[seen]
        if len(seen) < 2 or np.ptp(self.values[poses, : given.group.dim], axis=0).max() < MISREAD_M:
            return False
        kept = ends.anchor[(given.end_node == given.end_node[seen[0]]) & self.used[self.claim]]
        kept = kept[kept < len(given.keys.poses)]  # A sum doesn't say when it saw the tag.
        spans = (kept[own] for own in batches(ends.robots_of(kept)))
        return not any(((span.min() < poses) & (poses < span.max())).any() for span in spans)

    def _drop_strays(self) -> None:
        is_in = self.used.copy()
        is_in[self.hinges] = True
        for landmark, place in self._second_places:
            if self._id(landmark) in self.disputed:
                here = self.values[landmark, : len(place.point)]
                claims = strays(self.growth, landmark, place.frame, here, place.point)
                self.losers.update(claims[is_in[claims]].tolist())

    def _is_a_misreading(self, landmark: int, place: Place) -> bool:
        information = place.information + place.sighted
        sigma_m = len(place.point) / np.sqrt(information) if information > 0 else place.sigma_m
        others = self._others_at(landmark, place, min(NEAR_SIGMAS * sigma_m + ASSUMED_SIGMA_M, NEAR_M))
        return bool(len(others)) and not self._is_a_whole_track(landmark, place, others)

    def _is_a_whole_track(self, landmark: int, place: Place, others: Ints) -> bool:
        """Whether it has their spot in a sum, or on robots' paths before or after all that saw them there."""
        given, ends, own = self.given, self.growth.backbone.ends, ints(place.held + place.singles)
        is_table, is_host = given.is_table[self.claim], np.isin(given.end_node, others) & ~given.borrowed
        hosts, values = np.flatnonzero(is_host), self.growth.state.solution.values
        spots = values[self.end_track[hosts], : len(place.point)]
        is_lone = ~self.by_piece[hosts] & ~self.used[self.claim[hosts]]  # It is where it says, if it is out.
        spots[is_lone] = ends.points(hosts[is_lone], values)
        is_host[hosts] = np.linalg.norm(spots - place.point, axis=1) < MISREAD_M
        if len(summed := own[is_table[own] & self.by_piece[own]]):
            beside = np.isin(self.claim, self.claim[summed]) & self.by_piece
            hosts = ends.own_information(np.flatnonzero(beside & is_host)).sum()
            if ends.own_information(summed).sum() > max(
                FAINT * np.median(ends.information[beside]), hosts / 2
            ):
                return True
        theirs = np.flatnonzero(is_host & ~is_table)
        if place.information:  # The rest of its track may have been left out of the pieces.
            own = np.union1d(own, self._rejected_at(landmark, place))
        own = own[~is_table[own] & ~given.borrowed[own] & (ends.anchor[own] > 0)]
        is_apart, hosting = np.ones(len(own), dtype=bool), ends.anchor[theirs]
        for poses in batches(ends.robots_of(hosting)):
            is_apart &= (ends.anchor[own] < hosting[poses].min()) | (ends.anchor[own] > hosting[poses].max())
        return bool(np.where(self.by_piece[own], TWINNING, VOUCHING)[is_apart].sum() >= VOUCHING * TWINNING)

    def _rejected_at(self, landmark: int, place: Place) -> Ints:
        """The ends of its lone sightings that are out, and put it there."""
        ends, state = self.growth.backbone.ends, self.growth.state
        is_out = self.given.of_kind(Kind.DOUBTFUL) & ~self.used
        out = np.flatnonzero((self.given.end_node == landmark) & is_out[self.claim] & ends.is_point)
        out = out[state.frames[ends.anchor[out]] == place.frame]
        gaps = ends.points(out, state.solution.values) - place.point
        return out[np.linalg.norm(gaps, axis=1) < MISREAD_M]

    def _may_be_misread(self, landmark: int, place: Place) -> bool:
        """Whether it has only a few sightings, lone or summed, which fit another landmark."""
        if place.trusted or self._is_surveyed(place):
            return False
        if place.information:
            return self._is_a_misreading(landmark, place)
        if place.votes >= TWINNING:
            return False
        hosts = self._others_at(landmark, place, min(NEAR_SIGMAS / 2 * place.sigma_m, MISREAD_M))
        # If all the readings of a spot have one wrong id, its survey more likely has the wrong label.
        return bool(len(hosts)) and (place.votes == 1 or bool(self._is_sighted[hosts].any()))

    @cached_property
    def _is_sighted(self) -> Bools:
        """By node: whether anything but a survey holds it, in its frame or as a hinge."""
        given, is_heard = self.given, self.used.copy()
        is_heard[self.growth.candidates.claim[self.growth.state.across & self.growth.candidates.sighting]] = (
            True
        )
        sightings = (is_heard & ((given.anchor > 0) | given.is_table))[self.claim]
        return np.bincount(given.end_node[sightings], minlength=given.node_count) > 0

    def _is_surveyed(self, place: Place) -> bool:
        ends = ints(place.held + place.singles)
        return bool((~self.by_piece[ends] & (self.growth.backbone.ends.anchor[ends] == 0)).any())

    def _is_present(self, place: Place) -> bool:
        """Whether a superseding survey is there, and sightings bear it out."""
        ends, own = self.growth.backbone.ends, ints(place.held + place.singles)
        surveys, lone = own[~self.by_piece[own] & (ends.anchor[own] == 0)], own[ends.anchor[own] > 0]
        for survey in (end for end in surveys.tolist() if self.given.claims[self.claim[end]].rank):
            if self.used[self.claim[survey]]:
                return bool(place.information or len(lone) >= VOUCHING)
            if not place.information:
                gaps = ends.points(lone, self.values) - ends.value[survey, : len(place.point)]
                reach_m = NEAR_SIGMAS / 2 * np.hypot(ends.sigma_m[lone], ends.sigma_m[survey])
                if (np.linalg.norm(gaps, axis=1) < reach_m).sum() >= VOUCHING:
                    return True
        return False

    def _others_at(self, landmark: int, place: Place, reach_m: float) -> Ints:
        state, first = self.growth.state, self.given.pose_count
        gaps = state.solution.values[first:, : len(place.point)] - place.point
        near = first + np.flatnonzero(np.einsum("ni,ni->n", gaps, gaps) < reach_m**2)
        landmarks = self.growth.backbone.landmark[near[state.frames[near] == place.frame]]
        return landmarks[landmarks != landmark]

    def _id(self, landmark: int) -> int:
        return int(self.given.keys.landmarks[landmark - self.given.pose_count])

    def _places(self, holding: Ints, out: Ints) -> list[Place]:
        growth, candidates, ends = self.growth, self.growth.candidates, self.growth.backbone.ends
        places = {}
        for alike in batches(self.end_track[holding]):
            held = holding[alike]
            held = held[~self.given.borrowed[held]]
            track, pieces = int(self.end_track[held[0]]), held[self.by_piece[held]]
            point = growth.state.solution.values[track, : self.given.group.dim]
            sigma_m = ends.sigma_m[held].min()
            information = ends.own_information(pieces).sum()
            sighted = ends.information[held[~self.by_piece[held] & (ends.anchor[held] > 0)]].sum()
            frame, members = int(growth.state.frames[track]), holding[alike].tolist()
            places[track] = Place(
                frame, point, sigma_m, set(), {track}, members, [], information, len(held), sighted
            )
        singles = []
        for candidate, point in zip(
            out, growth.backbone.matched_points(growth.state.solution.values, out)[0], strict=True
        ):
            near = candidates.near[candidate]
            far = candidates.far[candidate]
            end = candidates.end[candidate]
            against = (
                {int(self.track[far])} if growth.state.frames[near] == growth.state.frames[far] else set()
            )
            if end < 0:
                places[int(self.track[near])].against |= against
            elif not growth.discordant[candidate] or candidates.trusted[candidate]:
                frame, sighted = int(growth.state.frames[near]), ends.information[end] * (near > 0)
                singles.append(
                    Place(frame, point, ends.sigma_m[end], against, set(), [], [int(end)], 0.0, 1, sighted)
                )
        found = [*places.values(), *sorted(singles, key=lambda place: place.sigma_m)]
        for place in found:
            kinds = (self.given.claims[claim].kind for claim in self.claim[place.held + place.singles])
            place.trusted = place.information >= TRUSTED_INFORMATION or Kind.TRUSTED in kinds
        return found

    def _keep(self, landmark: int, place: Place, first: bool) -> None:
        node = landmark if first else self.given.node_count + len(self.copies)
        if first:
            self.values[landmark, : len(place.point)], self.frames[landmark] = place.point, place.frame
        else:
            self.copies.append((landmark, place))
        self.end_node[place.held + place.singles] = node
        self.hinges += self.claim[place.singles].tolist()
