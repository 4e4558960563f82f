"""Digests of the ends that two robots share, by ranges of seqs, so that they can find the few that differ.

While closures keep coming some always do, and all the rest may be a whole shift's.
"""

import numpy as np

from driftmap.engines.clustered.closures.ends import Rows

WHOLE = 0  # A range's number. Any other is its seqs' high bits, and then its level.
OF_NONE = 0
_DIGESTS = 2**30
_LOW_BITS, _LEVELS = {1: 16, 2: 12, 3: 8}, 4  # By level: those in which a range's seqs differ.
_FEW = 32  # Ends, which cost less to restate than to look through.


def within(rows: Rows, span: int) -> Rows:
    high, level = divmod(span, _LEVELS)
    return rows[rows["seq"] >> _LOW_BITS[level] == high] if level else rows


def parts_of(rows: Rows, span: int) -> list[int]:
    """The smaller ranges that have that range's rows, if it is worth splitting."""
    for level in range(span % _LEVELS + 1, _LEVELS) if len(rows) > _FEW else ():
        if len(highs := np.unique(rows["seq"] >> _LOW_BITS[level]).tolist()) > 1:
            return [high * _LEVELS + level for high in highs]
    return []


def digest_of(rows: Rows, is_lower: bool) -> int:
    """The same at both ends, in any order."""
    versions = [rows[name].tolist() for name in ("told_version", "heard_version")][:: 1 if is_lower else -1]
    ends = zip((rows["owned"] == is_lower).tolist(), rows["seq"].tolist(), *versions, strict=True)
    return sum(map(hash, ends)) % _DIGESTS
