"""What each tag of g2o, iSAM and TORO text means."""

from typing import Literal, NamedTuple

from driftmap.formats.pose_graph import Kind
from driftmap.geometry import GROUPS

# Whose tag it is decides what its matrix holds. iSAM and TORO share two tags, and differ on that.
Dialect = Literal["g2o", "iSAM", "iSAM or TORO"]


class Layout(NamedTuple):
    kind: Kind
    dim: int
    ids: int
    dialect: Dialect = "g2o"
    last_id_is_offset: bool = False

    @property
    def sizes(self) -> tuple[int, int]:
        """Of the value, as the file writes it, and of its noise."""
        if self.kind not in ("between", "prior"):
            return self.dim, self.dim
        group = GROUPS[self.dim]
        return group.size if self.dialect == "g2o" else group.dof, group.dof


class Vertex(NamedTuple):
    dim: int
    size: int  # Six numbers are a position, then roll, pitch and yaw.

    @property
    def is_pose(self) -> bool:
        return self.size > self.dim


EDGES = {
    "EDGE_SE2": Layout("between", 2, 2),
    "EDGE_SE2_SWITCHABLE": Layout("between", 2, 3),
    "EDGE_SE2_XY": Layout("position", 2, 2),
    "LANDMARK2": Layout("position", 2, 2),
    "EDGE_PRIOR_SE2": Layout("prior", 2, 1),
    "EDGE_SE2_PRIOR": Layout("prior", 2, 1),
    "EDGE_PRIOR_SE2_XY": Layout("position_prior", 2, 1),
    "EDGE_PRIOR_XY": Layout("survey", 2, 1),
    "EDGE_SE3:QUAT": Layout("between", 3, 2),
    "EDGE_SE3_SWITCHABLE": Layout("between", 3, 3),
    "EDGE_SE3_TRACKXYZ": Layout("position", 3, 3, last_id_is_offset=True),
    "EDGE_SE3_PRIOR": Layout("prior", 3, 2, last_id_is_offset=True),
    "EDGE_SE3_XYZ_PRIOR": Layout("position_prior", 3, 2),  # g2o reads an offset's id, and doesn't apply it.
    "EDGE_SE3_PRIORXYZ": Layout("position_prior", 3, 1),
    "EDGE_POINTXYZ_PRIOR": Layout("survey", 3, 1),
    "ODOMETRY": Layout("between", 2, 2, "iSAM"),
    "CONSTRAINT2": Layout("between", 2, 2, "iSAM"),
    "LANDMARK": Layout("position", 2, 2, "iSAM"),
    "POINT3": Layout("position", 3, 2, "iSAM"),
    "EDGE2": Layout("between", 2, 2, "iSAM or TORO"),
    "EDGE3": Layout("between", 3, 2, "iSAM or TORO"),
}
POSE_TAGS = {2: "VERTEX_SE2", 3: "VERTEX_SE3:QUAT"}
LANDMARK_TAGS = {2: "VERTEX_XY", 3: "VERTEX_TRACKXYZ"}
TORO_VERTICES = {"VERTEX2": Vertex(2, 3), "VERTEX3": Vertex(3, 6)}
VERTICES = {
    **{tag: Vertex(dim, GROUPS[dim].size) for dim, tag in POSE_TAGS.items()},
    **{tag: Vertex(dim, dim) for dim, tag in LANDMARK_TAGS.items()},
    **TORO_VERTICES,
    "VERTEX_POINTXYZ": Vertex(3, 3),
    "POSE3D_INIT": Vertex(3, 6),
}
# GTSAM neither writes nor reads these, so a file that has one is weighed as the g2o program weighs it.
G2OS_OWN = {tag for tag, layout in EDGES.items() if layout.dialect == "g2o" and layout.dim == 3} - {
    "EDGE_SE3:QUAT"
}
# Raw scans, and other solvers' switches, hints and commands.
NO_MEASUREMENT = {
    *("ROBOTLASER1", "VERTEX_TAG", "VERTEX_ELLIPSE", "VERTEX_SWITCH", "EDGE_SWITCH_PRIOR"),
    *("EQUIV", "EDGE3_INIT", "EDGE3_TRUE", "POSE3D_TRUE", "SOLVE"),
}
