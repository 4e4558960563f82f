"""From a chain of a stretch to the body of its record, and back: whether a record is that of a chain."""

import numpy as np

from driftmap.engines.clustered.path import screening
from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.fit import Fit, Shape
from driftmap.engines.clustered.path.store import Path, Stretch
from driftmap.engines.clustered.wire import pieces
from driftmap.engines.clustered.wire.contents import Content
from driftmap.model.arrays import Ints
from driftmap.model.messages import Record
from driftmap.model.ranges import ranges_of, within

FIRST_BITS = 8  # How finely a piece is stated. A revision is finer, by as much as the map is floppy.


def screened(raw: Chain, suspects: Ints) -> tuple[Ints, Fit]:
    """The suspects and the outliers, and the chain's own best fit without them."""
    fit = Fit(raw.without(suspects))
    if not len(fit.landmarks):
        return suspects, fit
    outlying = fit.chain.sightings.seqs[screening.outlying_sightings(fit)]
    if len(outlying):
        fit = fit.part(0, len(raw.poses) - 1, fit.chain.without(outlying))
    fit.settle_alone(tolerance_m=1e-3)
    return np.union1d(suspects, outlying) if len(outlying) else suspects, fit


def body_of(
    path: Path, stretch: Stretch, raw: Chain, rejected: Ints, fit: Fit, shape: Shape, bits: int = FIRST_BITS
) -> bytes:
    """Leaves the fit settled at the shape that the body states, unless that is a bare step."""
    taken_s = path.taken_s(int(fit.chain.seqs.max(initial=stretch.first_seq)))
    label = pieces.Label(raw.opens, _covered(stretch, raw), rejected, taken_s, raw.checksum)
    if pieces.is_bare_step(fit.chain):
        return pieces.encode_step(label, fit.chain)
    stated = pieces.on_grid(path.group, shape, bits)
    fit.settle_at(stated, tolerance_m=0.01 * 2.0**-bits)
    return pieces.encode(label, fit.chain, stated, fit.triangle, stated.offset(path.group, shape), bits)


def places_of(stretch: Stretch, chain: Chain, record: Record, content: Content) -> tuple[int, int] | None:
    """Where in the chain the record lies, if it holds exactly the measurements that are there."""
    assert content.claim
    ends = [content.claim.factors[0].anchor[1], record.last]
    first, last = np.searchsorted(chain.poses, ends).tolist()
    if last == len(chain.poses) or chain.poses[[first, last]].tolist() != ends:
        return None
    part = chain.part(first, last)
    if first == last < len(chain.poses) - 1 or part.span != (record.first, record.last):
        return None
    same = part.checksum == content.checksum and np.array_equal(_covered(stretch, part), content.covered)
    return (first, last) if same else None


def shared_part(chain: Chain, record: Record, content: Content) -> tuple[int, int] | None:
    """The places from the record's anchor to the last of its poses that the chain has."""
    assert content.claim
    anchor = content.claim.factors[0].anchor[1]
    first, stop = np.searchsorted(chain.poses, [anchor, record.last + 1]).tolist()
    return (first, stop - 1) if first < stop and chain.poses[first] == anchor else None


def contradicts(chain: Chain, record: Record, content: Content, last_seq: int) -> bool:
    """Whether the record was made from other measurements than the log's, and not just from fewer or more."""
    if not (places := shared_part(chain, record, content)):
        return True
    assert content.claim
    part, newest = chain.part(*places), content.covered.max(initial=-1)
    part = part.without(part.sightings.seqs[part.sightings.seqs > newest])
    seen = part.without(content.rejected).sightings.landmarks
    if not (
        within(content.covered, part.seqs).all() and np.isin(seen, content.claim.factors[0].landmarks).all()
    ):
        return True
    return bool(newest <= last_seq and part.checksum != content.checksum)


def _covered(stretch: Stretch, raw: Chain) -> Ints:
    if raw.opens and stretch.start_seq is not None:
        return ranges_of(np.append(raw.seqs, stretch.start_seq))
    return ranges_of(raw.seqs)
