"""Seeded mines: the rock as it truly is, and an untidy drawing of it. Nothing here comes from the product."""

import json
from dataclasses import dataclass, field
from itertools import pairwise, permutations

import numpy as np
from pyproj import Geod

UP = np.array([0.0, 0.0, 1.0])


def towards(angle):
    return np.array([np.cos(angle), np.sin(angle), 0.0])


def bearing(start, end):
    return np.arctan2(end[1] - start[1], end[0] - start[0])


@dataclass
class Tunnel:
    """All that is within half its width of a leg, and not past a wall that stops that leg."""

    points: np.ndarray
    width_m: float
    stops: list = field(default_factory=list)  # Each is a leg, a spot on a wall, and the way into its rock.
    has_face: bool = False

    def with_face(self):
        self.has_face = True
        self.stops.append((len(self.points) - 2, self.points[-1], towards(bearing(*self.points[-2:]))))
        return self


class Mine:
    """A main drive from a portal at the origin, and whatever the seed adds to it."""

    def __init__(self, rng):
        self.rng, self.grade = rng, rng.choice([0, 0, 1 / 7])
        main = self._winding(np.zeros(3), rng.uniform(0, 7), rng.uniform(3, 8))
        self.tunnels, self.has_shaft = [main], rng.random() < 0.2
        if self.has_shaft:
            main.stops.append((0, main.points[0], -towards(bearing(*main.points[:2]))))
        rng.choice([main.with_face, self._end_at_a_tee, self._change_width, self._spiral])()
        for share in rng.permutation([0.4, 0.6, 0.7])[: rng.integers(4)]:
            self._branch(main, share)
        if rng.random() < 0.4:
            self._drift_behind_a_pillar(main)
        if rng.random() < 0.4:
            self._close_level(main)
        for one, other in permutations(self.tunnels, 2):
            if one.has_face and np.linalg.norm(other.points[[0, -1]] - one.points[-1], axis=1).min() <= 1:
                one.stops = []  # It has holed through: lines that end within 1 m of each other join.

    def _winding(self, start, angle, width_m, shortest_m=14):
        points = [start]
        for _ in range(self.rng.integers(1, 4)):
            way = towards(angle) + UP * self.grade * self.rng.uniform(-1, 1)
            points.append(points[-1] + self.rng.uniform(shortest_m, 35) * way)
            angle += self.rng.uniform(-1.9, 1.9)
        return Tunnel(np.array(points), width_m)

    def _end_at_a_tee(self):
        main, width_m = self.tunnels[0], self.rng.uniform(2.5, 8)
        angle, end = bearing(*main.points[-2:]) + self.rng.uniform(0.6, 2.5), main.points[-1]
        across, outward = towards(angle), towards(angle - np.pi / 2)
        main.stops.append((len(main.points) - 2, end + width_m / 2 * outward, outward))
        tee = Tunnel(end + np.outer([-15, 15], across), width_m, [(0, end - 15 * across, -across)])
        self.tunnels.append(tee.with_face())

    def _change_width(self):
        main = self.tunnels[0]
        angle, end = bearing(*main.points[-2:]), main.points[-1]
        main.stops.append((len(main.points) - 2, end, towards(angle)))
        self.tunnels.append(self._winding(end, angle, self.rng.uniform(2.5, 12)).with_face())
        self.tunnels[-1].stops.append((0, end, -towards(angle)))

    def _spiral(self):
        main, turn, self.grade = self.tunnels[0], self.rng.uniform(0.3, 0.55), 1 / 7
        angles = bearing(*main.points[-2:]) + turn * np.arange(int(9 / turn))
        steps = np.array([4.5 * (towards(angle) - UP * self.grade) for angle in angles])
        steps[-1] *= 3
        points = main.points[-1] + np.vstack([np.zeros(3), steps.cumsum(axis=0)])
        self.tunnels.append(Tunnel(points, main.width_m).with_face())

    def _branch(self, parent, share):
        """A heading, or a bay that may be wider than it is deep."""
        leg, side = self.rng.integers(len(parent.points) - 1), self.rng.choice([-1, 1])
        start, end = parent.points[leg : leg + 2]
        root, along = start + share * (end - start), bearing(start, end)
        angle = along + side * self.rng.choice([np.pi / 2, self.rng.uniform(0.6, 2.5)])
        branch = self._winding(root, angle, self.rng.uniform(2.5, 12))
        if self.rng.random() < 0.4:
            branch.points = np.array([root, root + self.rng.uniform(4, 10) * towards(angle)])
        outward = towards(along - side * np.pi / 2)
        branch.stops.append((0, root + parent.width_m / 2 * outward, outward))
        self.tunnels.append(branch.with_face())

    def _drift_behind_a_pillar(self, main):
        start, end = main.points[:2]
        root, aside = (start + end) / 2, towards(bearing(start, end) + np.pi / 2)
        corner = root + (main.width_m + self.rng.uniform(0.3, 4)) * aside
        self.tunnels.append(Tunnel(np.array([root, corner, corner + end - start]), main.width_m).with_face())

    def _close_level(self, main):
        points = main.points + np.append(self.rng.uniform(-5, 5, 2), -self.rng.uniform(3.5, 10))
        back = (0, points[0], -towards(bearing(*points[:2])))
        self.tunnels.append(Tunnel(points, self.rng.uniform(3, 12), [back]).with_face())

    def tags(self):
        """Their places, on the walls, and the height of each one's floor. Some tunnels are bare."""
        places, floors_m, spacing_m = [], [], self.rng.choice([5, 8, 40])
        for tunnel in self.tunnels[:1] + [each for each in self.tunnels[1:] if self.rng.random() < 0.7]:
            for start, end in pairwise(tunnel.points):
                wall = (tunnel.width_m / 2 - 0.02) * towards(bearing(start, end) + np.pi / 2)
                for _ in range(self.rng.poisson(np.linalg.norm(end - start) / spacing_m) + (not places)):
                    foot = start + self.rng.random() * (end - start)
                    places.append(foot + self.rng.choice([-1, 1]) * wall + self.rng.uniform(0, 2.5) * UP)
                    floors_m.append(foot[2])
        return np.array(places), np.array(floors_m)

    def route(self):
        """Along a tunnel, carelessly, on past its ends, and perhaps straight on to another."""
        tunnel, other = self.rng.choice(self.tunnels, 2)
        first = self.rng.integers(len(tunnel.points) - 1)
        points = tunnel.points[first : first + (8 if len(tunnel.points) > 8 else 3)].copy()
        for end, before in (0, 1), (-1, -2):
            points[end] += self.rng.uniform(-3, 3) * towards(bearing(points[before], points[end]))
        if self.rng.random() < 0.3:
            points = np.vstack([points, other.points[:2].mean(axis=0)])
        points[:, :2] += self.rng.normal(0, self.rng.choice([0, 0.1, 0.3]) * tunnel.width_m, (len(points), 2))
        return points[:: self.rng.choice([-1, 1])]

    def draw(self, path):
        """Writes it in metres, far from the origin, or in degrees. Gives the portal's place on the map."""
        lines = [(line, tunnel.width_m) for tunnel in self.tunnels for line in self._untidy(tunnel)]
        rest = [(line[:: self.rng.choice([-1, 1])], width_m) for line, width_m in lines[1:]]
        shaft = [(np.array([80 * UP, 0 * UP]), 6.0)] * self.has_shaft
        lines = [*shaft, lines[0], *(rest[each] for each in self.rng.permutation(len(rest)))]
        units = self.rng.choice(["metres", "far", "degrees"])
        portal = np.array([6.5e5, 7.5e6, 400.0]) * (units == "far")
        write(path, [(in_degrees(line) if units == "degrees" else line + portal, w) for line, w in lines])
        return portal

    def _untidy(self, tunnel):
        """As one line or many legs, some short, some drawn twice, and some that stop short of the next."""
        points = [tunnel.points[0]]
        for start, end in pairwise(tunnel.points):
            length_m = np.linalg.norm(end - start)
            cuts_m = np.r_[self.rng.uniform(0, 3, 2), length_m - self.rng.uniform(0, 3, 2), length_m / 2]
            cuts_m = np.sort(cuts_m[self.rng.random(5) < 0.4])
            points += [*(start + np.outer(cuts_m / length_m, end - start)), end]
        if tunnel.has_face and self.rng.random() < 0.2:  # A slip of the pen.
            points.append(end + 0.005 * towards(bearing(start, end) + self.rng.uniform(1.6, 4.6)))
        breaks = np.flatnonzero(self.rng.random(len(points) - 2) < self.rng.choice([0, 0.5, 1])) + 1
        lines = [np.array(points[a : b + 1]) for a, b in pairwise([0, *breaks, len(points) - 1])]
        for line in lines[:-1]:
            if self.rng.random() < 0.1 and not (line[-1] == tunnel.points).all(axis=1).any():
                line[-1] += 0.02 * (line[-2] - line[-1])
        if self.rng.random() < 0.2:
            lines[-1] = np.vstack([lines[-1], lines[-1][-2::-1]])
        return lines + [line for line in lines if self.rng.random() < 0.15]


def in_degrees(line):
    east, north, up = np.array(line, dtype=float).T
    azimuths, portal = np.degrees(np.arctan2(east, north)), np.outer([20.2, 67.8], np.ones(len(up)))
    return np.column_stack([*Geod(ellps="WGS84").fwd(*portal, azimuths, np.hypot(east, north))[:2], up])


def write(path, lines):
    features = [
        {
            "type": "Feature",
            "properties": {"width_m": width_m},
            "geometry": {"type": "LineString", "coordinates": np.array(line).tolist()},
        }
        for line, width_m in lines
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return path
