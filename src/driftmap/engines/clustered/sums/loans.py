"""What a joint borrows from the pieces at its two ends, to make a rigid claim of its own: see `claims`."""

from collections.abc import Iterator, Sequence

import numpy as np

from driftmap.engines.clustered.sums.discord import clash
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire import sums
from driftmap.engines.clustered.wire.sums import Account, Share
from driftmap.engines.clustered.wire.tables import named_landmarks


def loans_to(joint: Shape, ends: Sequence[Shape]) -> list[Shape] | None:
    """Each piece, or its marginal without a twin of a tag that the others have. None if all would fold."""
    for loans in _offers(joint, ends):
        span = Shape(sums.added([x.share for x in (joint, *loans)]), joint.dim, joint.name)
        if not any(clash(span, loan) for loan in loans):
            return loans
    return None


def part_of(loan: Shape, share: float) -> Shape:
    return Shape(Share(Account.empty(), loan.share.table.times(share)), loan.dim, loan.name)


def _offers(joint: Shape, ends: Sequence[Shape]) -> Iterator[list[Shape]]:
    """A tag that the joint has is likelier to be the one that truly hinges the pieces, so it comes last."""
    yield [*ends]
    tags, counts = np.unique(np.concatenate([x.informed for x in (joint, *ends)]), return_counts=True)
    for tag in sorted(tags[counts > 1].tolist(), key=lambda tag: tag in joint.informed):
        for holder in (end for end in ends if tag in end.informed):
            yield [_without(end, tag) if end is holder else end for end in ends]


def _without(piece: Shape, tag: int) -> Shape:
    """The rows that name it are eliminated, so the piece less any part of this is still definite."""
    whole, rows = piece.share.table, piece.table.rows.tolist()
    gone = np.array([tag in named[: named_landmarks(kind)] for kind, *named in rows])
    kept, dense, (i, j) = ~gone, np.zeros((len(rows), len(rows))), whole.pairs.T
    dense[i, j] = dense[j, i] = whole.information
    gains = dense[kept][:, gone] @ np.linalg.pinv(dense[gone][:, gone], hermitian=True)
    information = (dense[kept] - gains @ dense[gone])[:, kept]
    table = whole._replace(
        **{name: getattr(whole, name)[kept] for name in ("rows", "nominal", "coarseness", "flaws")},
        vector=whole.vector[kept] - gains @ whole.vector[gone],
        pairs=(pairs := np.ascontiguousarray(np.argwhere(np.triu(information)))),
        information=information[*pairs.T],
    )
    return Shape(Share(piece.share.account, table), piece.dim, piece.name)
