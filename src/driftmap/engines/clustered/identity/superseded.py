"""The evidence of a renamed drive under its old id, while word of the rename has yet to come.

The drive's new evidence says which lives it supersedes: see `wire/lineage.py`. Only beliefs go by that. The
rename may turn out to be of a mere copy, and casting a life out can't be wholly undone.
"""

from driftmap.engines.clustered.evidence.raw import Item, RawRecords
from driftmap.engines.clustered.sums.held import SIDES
from driftmap.engines.clustered.sums.holdings import Holdings, Side
from driftmap.engines.clustered.wire.lineage import author_of, superseded_by


def superseded_in(holdings: Holdings, raw: RawRecords) -> set[Side | Item]:
    sums, drives = holdings.sums.values(), raw.drives
    if not (
        names := superseded_by(x for held in sums for x in held.absorbed) - drives.judged | drives.superseded
    ):
        return set()
    records = (pair for some in raw.by_owner.values() for pair in some.items())
    return {
        *((held.name, side) for held in sums if not names.isdisjoint(held.absorbed) for side in SIDES),
        *(item for record, items in records if author_of(record) in names for item in items),
    }
