"""Factors as flat arrays over numbered variables, which is how every kernel reads them.

A variable is a node, and poses come before landmarks. Values are one (nodes, size) array, in which a landmark
uses the first `dim` of its row. A term is one of a factor's variables other than its anchor: its pose, if it
has one, then its landmarks.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.linearising.linear import Chart, Layout
from driftmap.graph.tools.lanes import LANES
from driftmap.graph.tools.ragged import starts_of, widest
from driftmap.model.arrays import Bools, Floats, Ints


class Wiring(NamedTuple):
    pose_count: int
    anchor: Ints  # By factor, like the next three.
    terms: Ints
    rows: Ints
    polar: Bools
    term_node: Ints


class Numbers(NamedTuple):
    """Each of a `Factor`'s arrays, flattened and laid end to end. A missing pull is zeros."""

    pose_values: Floats
    landmark_values: Floats
    root: Floats
    target: Floats
    pull: Floats


class FactorArrays:
    def __init__(self, group: Group, wiring: Wiring, numbers: Numbers) -> None:
        whole_pose = self._wire(group, wiring)
        pose_values, landmark_values, self.root, self.target, self.pull = numbers
        self.term_value = np.zeros((len(whole_pose), group.size))
        self.term_value[self.pose_terms] = pose_values.reshape(-1, group.size)
        self.term_value[~whole_pose, : group.dim] = landmark_values.reshape(-1, group.dim)
        if self.root_start[-1] != len(self.root) or self.column_start[-1] != len(self.pull):
            raise ValueError("a factor's root or pull doesn't match its target and its variables")

    def _wire(self, group: Group, wiring: Wiring) -> Bools:
        """Sets everything but the numbers. Returns which terms are whole poses."""
        self.group = group
        self.pose_count, self.anchor, terms, self.rows, self.polar, self.term_node = wiring
        self.term_start, self.row_start = starts_of(terms), starts_of(self.rows)
        self.term_factor = np.repeat(np.arange(len(terms)), terms)
        whole_pose = (self.term_node < self.pose_count) & ~self.polar[self.term_factor]
        self.pose_terms, self.polar_terms = np.flatnonzero(whole_pose), self.term_start[:-1][self.polar]
        self.column_start = starts_of(np.where(whole_pose, group.dof, group.dim))[self.term_start]
        self.root_start = starts_of(self.rows * np.diff(self.column_start))
        return whole_pose

    @cached_property
    def layout(self) -> Layout:
        bent = np.full(len(self.anchor), -1)
        bent_terms = np.concatenate([self.pose_terms, self.polar_terms])
        bent[self.term_factor[bent_terms]] = np.arange(len(bent_terms))
        width, height = widest(self.column_start) + 3 * self.group.dof + LANES, widest(self.row_start)
        return Layout(
            *(self.group.dim, self.group.dof, self.pose_count, self.anchor, self.term_start, self.term_node),
            *(self.term_value, bent, self.polar, self.row_start, self.column_start, self.root_start),
            *(self.root, self.target, self.pull),
            *(np.zeros((5, width)), np.zeros((height + 1, width)), np.zeros(height)),
            np.zeros(width, dtype=np.int64),
        )

    def chart(self, values: Floats) -> Chart:
        """The geometry of every factor at those values."""
        terms = self.pose_terms
        ends = np.array([self.anchor[self.term_factor[terms]], self.term_node[terms], terms])
        return Chart.at(self.group, self.layout, ends, self.polar_terms, self.term_factor, values)
