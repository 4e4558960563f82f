"""The flooded terms that the believed sums have in part, so that a belief can't use them."""

from driftmap.engines.clustered.evidence.raw import Item, RawRecords
from driftmap.engines.clustered.sums.holdings import Holdings


class PartlySummed:
    """It looks at an owner's terms again only once they, or that owner's part of the sums, have changed."""

    def __init__(self) -> None:
        self._known: dict[int, tuple[object, list[Item]]] = {}  # By owner, after what they were found from.

    def terms(self, holdings: Holdings, raw: RawRecords) -> set[Item]:
        """Always give it the same two."""
        known, self._known = self._known, {}
        for owner, terms in raw.terms.items():
            if terms:
                basis = holdings.changes(owner), len(terms), raw.terms_gone[owner]
                if (found := known.get(owner)) is None or found[0] != basis:
                    found = basis, [item for item in terms if holdings.has_part_of(item.rows)]
                self._known[owner] = found
        return {item for _, items in self._known.values() for item in items}
