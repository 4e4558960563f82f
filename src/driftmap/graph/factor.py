"""The shared graph's one kind of factor: a Gaussian over poses and landmarks as seen from an anchor pose.

With A the anchor, the factor's coordinates are its poses' and then its landmarks':

    d = [ Log(pose_values[i]⁻¹ · A⁻¹ · X_i) ..., A⁻¹ · l_j − landmark_values[j] ... ]
    cost = ½ |root · d − target|² + pull · d

No rigid motion of the variables changes d, so a loop closed far away makes no factor stale, and rounding
can't invent a hold on the mine's frame. Only a factor anchored at `MINE` (a prior, a survey) holds that.
"""

from dataclasses import dataclass
from enum import Enum, auto

from driftmap.model.arrays import Floats
from driftmap.model.beliefs import MINE_FRAME, local_frame_name

PoseKey = tuple[int, int]  # Robot, pose id. A landmark's key is its plain id.
Key = PoseKey | int
MINE: PoseKey = (-1, 0)  # The mine's frame, as a pose fixed at the identity.
# A claim whose name starts with this stands in for others for a while, and is never folded. It is also the
# made-up robot whose poses anchor such claims: it sorts after every real one, so none is a frame's origin.
STAND_IN = 2**63


def frame_name(frame: PoseKey) -> str:
    """What answers call the frame whose origin is that pose."""
    return MINE_FRAME if frame == MINE else local_frame_name(*frame)


@dataclass(frozen=True, slots=True, eq=False)
class Factor:
    anchor: PoseKey
    poses: tuple[PoseKey, ...]  # At most one.
    pose_values: Floats  # (len(poses), size), in the anchor's frame.
    landmarks: tuple[int, ...]
    landmark_values: Floats  # (len(landmarks), dim), in the anchor's frame.
    root: Floats  # (rows, len(d)). It may have fewer rows than columns, or none.
    target: Floats  # (rows,)
    pull: Floats | None = None  # (len(d),)
    # A polar factor has one pose or one landmark. Its d is the range and bearing to that variable's
    # position, less `landmark_values[0]`; `pose_values` is empty.
    polar: bool = False


class Kind(Enum):
    """How a claim is judged."""

    # A piece of a robot's path. It brings its poses and landmarks into the graph. The first factor is
    # anchored at the first pose, lists every landmark, and is of full rank. The last pose is either that
    # factor's one pose, or (where landmarks hold it by themselves) the anchor of a second factor with `dof`
    # rows over some of the same landmarks. A path is out only while one of its landmarks clashes.
    # A stand-in's factor may have less than full rank: its stated values are good, and others hold the rest.
    PATH = auto()
    # One measurement that is never rejected: a prior, stray odometry or a trusted closure.
    TRUSTED = auto()
    # One measurement that may be false: a closure, a survey, or a lone sighting.
    DOUBTFUL = auto()
    # A gradient with no precision, over landmarks. It waits unless all its variables share one frame.
    PULL = auto()


@dataclass(frozen=True, slots=True, eq=False)
class Claim:
    """Factors that are in the belief, or out of it, together. Claims compare by identity.

    Only paths bring poses into the graph: any other claim waits until paths have brought its poses.
    """

    name: tuple[int, ...]  # Unique in a graph, and the same on every robot: the order for breaking ties.
    kind: Kind
    factors: tuple[Factor, ...]
    # What the owner's elimination left over, for estimating the true noise: the sum of squared whitened
    # residuals, and its degrees of freedom.
    misfit: float = 0.0
    redundancy: int = 0
    # A path whose sightings are all trusted is never out: its landmarks are the ones that it says they are.
    trusted: bool = False
    # The engine's own, handed back unread with a claim that is out.
    tag: bytes = b""
