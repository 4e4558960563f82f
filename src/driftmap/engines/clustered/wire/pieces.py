"""A raw piece of path: at most one factor with its poses eliminated, and measurements that stay single.

The factor's root is rounded first, and the rest is stated in the coordinates u = root · d, in which one is
a sigma:  cost = ½ |u − target|² + ½ curve[u, u] + ⅙ cubic[u, u, u].  So `curve` also makes up for the root's
rounding, and one step serves every number.
"""

from dataclasses import dataclass, field, replace
from math import comb

import numpy as np

from driftmap.engines.clustered.contract import Cover, Draft, Statement, Subject
from driftmap.engines.clustered.wire import bits, calibrations, rounding, singles
from driftmap.engines.clustered.wire.singles import Single
from driftmap.gaussian import regular
from driftmap.gaussian.calibration import Calibration
from driftmap.gaussian.factor import Claim, Factor, Kind
from driftmap.gaussian.symmetric import packed, unpacked
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints

# Covariances go by the root alone. With 8, a fault of six sigmas seemed to move a tag by 1.5 mm.
ROOT_BITS = 12
# An error of one step in the gradient moves a landmark by that share of its sigma, which may be 50 m.
_STEP, _CUBIC_STEP = -16, -15
_COARSER = 4  # Bits of a cubic. Its gradient then errs by a thousandth of a sigma, and a sum's errs by more.
_FACTOR_COLUMNS = 10


@dataclass(frozen=True, eq=False)
class Expansion:
    """The cost of a chain over its last pose, if it has steps, and its landmarks."""

    anchor: int  # A pose id. With steps, its last pose is that of its piece.
    landmarks: Ints
    grid: int  # The exponent of the steps of `shape`.
    shape: Ints  # The last pose, flat, and the points, as seen from the anchor.
    root: tuple[Ints, Ints, Ints]  # As `rounding.write_root` gives it.
    target: Floats
    curve: Floats
    cubic: Floats
    misfit: float
    redundancy: int
    trusted: bool
    has_up: bool = False  # Then that follows the points.
    slopes: Floats | None = field(default=None, kw_only=True)  # Of the target, for each error of calibration.
    of_steps: Floats | None = field(default=None, kw_only=True)  # Their part of its variance, if not all.


@dataclass(frozen=True, eq=False)
class Piece:
    first: int  # Pose ids.
    last: int
    cover: Cover  # All but the singles. With no expansion, all of it is rejected.
    checksum: int  # Tells these measurements from others that an empty disk may be given in their place.
    expansion: Expansion | None = None
    singles: list[Single] = field(default_factory=list)
    ties: tuple[tuple[int, int], ...] = ()  # As in a `Statement`.
    checked_from: int | None = None  # The checksum is of all from that pose on, if it is an earlier piece's.
    calibration: Calibration | None = None
    unsure_after: int | None = None  # And then the poses from the next to its anchor may be `unsure`.
    goes_on: bool = False  # Whether it follows a pose to which a step leads.
    is_among_sums: bool = False  # A sum has one of its tags, so its ground is stiff.
    is_pause: bool = False  # As in a `Claim`.


def draft(piece: Piece) -> Draft:
    cover, factor = piece.cover, piece.expansion
    seq = min([*cover.ranges[:1, 0].tolist(), *(single.seq for single in piece.singles)], default=0)
    ticks = int(cover.taken_s * rounding.TICKS_PER_S)
    back = [piece.first - pose for pose in (piece.checked_from, piece.unsure_after) if pose is not None]
    flags = (factor is not None) + 2 * bool(piece.calibration) + 4 * piece.goes_on + 8 * piece.is_pause
    columns: list[Ints | list[int]] = [
        [ticks, *(number for pose, step in piece.ties for number in (pose - piece.first, step - seq))],
        [piece.checksum, seq, flags, *back],
        rounding.gaps(cover.ranges - seq),
        rounding.gaps(cover.rejected - seq),
    ]
    if piece.calibration:
        columns += calibrations.write(piece.calibration, *(factor.slopes, factor.of_steps) if factor else ())
    if factor:
        (exponents, diagonal, rest), fewer = factor.root, _COARSER * piece.is_among_sums
        columns += [
            [piece.first - factor.anchor, -factor.grid, factor.trusted + 2 * factor.has_up + 4 * fewer],
            [round(min(factor.misfit, 2.0**60)), factor.redundancy],
            rounding.gaps(factor.landmarks),
            factor.shape,
            exponents,
            diagonal,
            rest,
            rounding.counted(factor.target, _STEP),
            rounding.counted(packed(factor.curve), _STEP),
            bits.sparse(rounding.counted(packed(factor.cubic), _CUBIC_STEP + fewer)),
        ]
    body = bits.pack(*columns, *singles.write(piece.singles, seq, piece.first))
    return Draft(Subject.PIECE, piece.first, piece.last, body)


def checksum_of(first: int, body: bytes) -> tuple[int, int]:
    """Of a piece that starts at that pose, and the first pose that the checksum covers."""
    checksum, _, _, *back = bits.unpack(body)[1].tolist()
    return checksum, first - sum(back[:1])


def singles_in(group: Group, first: int, body: bytes) -> list[Single]:
    _, head, _, _, *columns = bits.unpack(body)
    return singles.read(
        group, columns[(head[2] & 2) + _FACTOR_COLUMNS * (head[2] & 1) :], int(head[1]), first
    )


def statements(group: Group, owner: int, first: int, last: int, body: bytes) -> list[Statement]:
    ticks, head, ranges, rejected, *columns = bits.unpack(body)
    (_, seq, flags), taken_s = head[:3].tolist(), int(ticks[0]) / rounding.TICKS_PER_S
    has_factor, skipped = flags & 1, flags & 2
    calibration, slopes, shakes = calibrations.read(group, *columns[:2]) if skipped else (None, None, None)
    columns = columns[skipped:]
    newest_s = taken_s if has_factor and len(ranges) else -np.inf  # A factor may only bring a pose.
    cover = Cover(seq + ranges.cumsum().reshape(-1, 2), seq + rejected.cumsum(), newest_s)
    claim = _claim(group, owner, first, last, columns, calibration, slopes, shakes) if has_factor else None
    claim = claim and with_steps_counted(group, claim, cover)
    measured = singles.read(group, columns[_FACTOR_COLUMNS * has_factor :], seq, first)
    unsure = (first - int(head[4]) + 1, first - 1) if len(head) > 4 else None
    said = [Statement(claim, cover, unsure=unsure)] * bool(claim or len(ranges)) + [
        singles.statement(group, owner, single, taken_s, calibration) for single in measured
    ]
    said = [_going_on(statement, first) for statement in said] if flags & 4 else said
    if flags & 8:
        said = [replace(x, claim=x.claim and replace(x.claim, is_pause=True)) for x in said]
    ties = tuple((first + pose, seq + step) for pose, step in ticks[1:].reshape(-1, 2).tolist())
    return [replace(statement, ties=ties) for statement in said] if ties else said


def with_steps_counted(group: Group, piece: Claim, cover: Cover) -> Claim:
    """Its measurements in use, less the sightings, which its landmarks and its redundancy count."""
    assert piece.factor
    used = int((np.diff(cover.ranges) + 1).sum()) - len(cover.rejected)
    return replace(piece, steps=max(used - len(piece.factor.landmarks) - piece.redundancy // group.dim, 1))


def _going_on(said: Statement, first: int) -> Statement:
    path = said.claim.factor if said.claim and said.claim.kind is Kind.PIECE else None
    if path and path.anchor[1] < first and len(said.cover.ranges):
        return replace(said, goes_on_from=path.anchor)
    return said


def shape_of(group: Group, shape: Ints, grid: int, landmarks: int) -> tuple[Floats, Floats]:
    """The last pose, in an array of one or none, and the points."""
    flat = np.ldexp(shape.astype(np.float64), grid)
    cut = len(flat) - landmarks * group.dim
    return rounding.pose_from_flat(group, flat[:cut].reshape(-1, group.dof)), flat[cut:].reshape(
        -1, group.dim
    )


def _claim(
    group: Group,
    owner: int,
    first: int,
    last: int,
    columns: list[Ints],
    calibration: Calibration | None,
    slopes: Floats | None,
    shakes: Floats | None,
) -> Claim:
    head, noise, landmarks, shape, exponents, diagonal, rest, target, curve, cubic = columns[:_FACTOR_COLUMNS]
    (back, grid, flags), (misfit, redundancy) = head.tolist(), noise.tolist()
    root, step = rounding.read_root(exponents, diagonal, rest), 2.0**_STEP
    trusted, has_up, scale = flags & 1, flags >> 1 & 1, 2 ** (flags >> 2)
    cubic = scale * bits.dense(cubic, comb(len(root) + 2, 3))
    end, points = shape_of(group, shape, -grid, len(landmarks) + has_up)
    bent = root.T @ unpacked(step * curve, len(root), 2) @ root
    twisted = root.T @ unpacked(2.0**_CUBIC_STEP * cubic, len(root), 3) @ root
    factor = Factor(
        (owner, first - back),
        ((owner, last),) * len(end),
        end,
        tuple(landmarks.cumsum().tolist()),
        points[: len(landmarks)],
        root,
        step * target,
        curve=bent if len(root) else None,
        cubic=packed(np.tensordot(root.T, twisted, 1)) if len(root) else None,
        up=points[-1] if has_up else None,
        offsets=None if slopes is None else regular.solve(root, slopes),
        shakes=shakes,
    )
    name = owner, int(Subject.PIECE), first, last
    return Claim(
        name,
        Kind.PIECE,
        factor,
        misfit=float(misfit),
        redundancy=redundancy,
        trusted=bool(trusted),
        calibration=calibration,
    )
