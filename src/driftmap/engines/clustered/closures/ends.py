"""The closure ends on a robot's own path, as pages of one array type. A page is also a note."""

from collections.abc import Callable, Iterable, Iterator, Mapping, MutableMapping, Sequence
from functools import cache, partial
from io import BytesIO
from itertools import compress, count
from typing import Any, BinaryIO, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray
from sortedcontainers import SortedDict

from driftmap.engines.clustered.chain import kernels
from driftmap.engines.clustered.chain.window import FADED, Window
from driftmap.engines.clustered.closures import cavities
from driftmap.engines.clustered.closures.cavities import Matrix, Vector
from driftmap.engines.clustered.closures.roots import root_of_sum
from driftmap.engines.clustered.wire.letters import EDITION, Ask, Restated
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.system.shelf import Shelf

Rows = NDArray[Any]
T = TypeVar("T")

PAGE_POSES = 256
NOTE = b"cp"
_LAST_EDITION = 2**16 // EDITION - 1  # That a row has room for.
# A cavity is told again when the other end's pose is this far off without it.
_TOLERANCE_M, _TOLERANCE_RAD = 0.0005, 0.00005
USUAL_LEVER_M = _TOLERANCE_M / _TOLERANCE_RAD


@cache
def row_type(dof: int) -> np.dtype[Any]:
    return np.dtype(
        [
            ("pose", "<i8"),
            ("peer", "<i8"),
            ("seq", "<i8"),  # The closure's, in its owner's log.
            ("peer_pose", "<i8"),  # At the other end: the complement of the owner's, or 0 if it is unknown.
            ("mark", "<u2"),
            ("told_version", "<u2"),
            ("heard_version", "<u2"),
            ("owned", "?"),
            ("heard", "?"),  # False while the owner waits for its first answer.
            ("kept", "?"),  # A keeper has what it has heard.
            ("idle", "?"),  # The last belief at rest did without its closure, so no cavity has its pull.
            ("matrices", "<f4", (len(Matrix), dof, dof)),
            ("vectors", "<f4", (len(Vector), dof)),
        ]
    )


class Key(NamedTuple):
    """Names an end."""

    owned: bool
    peer: int
    seq: int


def keys_of(rows: Rows) -> list[Key]:
    return list(map(Key, rows["owned"].tolist(), rows["peer"].tolist(), rows["seq"].tolist()))


def marks_of(rows: Rows) -> list[tuple[int, int, int]]:
    return list(zip(rows["pose"].tolist(), rows["peer"].tolist(), rows["mark"].tolist(), strict=True))


def matrices_of(rows: Rows, which: Matrix) -> Floats:
    return rows["matrices"][:, which].astype(np.float64)


def vectors_of(rows: Rows, which: Vector) -> Floats:
    return rows["vectors"][:, which].astype(np.float64)


def turns_of(group: Group, rows: Rows) -> Floats:
    """From the tangent of each end's own pose to that of the pose which its closure names."""
    return group.adjoint(group.exp(-vectors_of(rows, Vector.MEASURED)))


def peer_poses_of(rows: Rows) -> Ints:
    """The pose at the other end of each, or −1 if it is unknown."""
    return np.where(rows["owned"], rows["peer_pose"], ~rows["peer_pose"])


def numbers_of(rows: Rows) -> tuple[Floats, Floats]:
    """As the kernels take them."""
    return rows["matrices"].astype(np.float64), rows["vectors"].astype(np.float64)[..., None]


class Cavities(NamedTuple):
    means: Floats
    roots: Floats
    drifts: Floats  # How far the other end's pose is off for not having been told, in tolerances.

    @property
    def stale(self) -> Bools:
        return self.drifts > 1


class Run:
    """A copy of some consecutive pages, to work on. Rows are in order of pose."""

    def __init__(self, group: Group, pages: list[int], rows: Rows) -> None:
        self._group, self.pages, self.rows = group, pages, rows

    def places(self, keys: Iterable[Key]) -> Ints:
        """Each one's row, or −1."""
        columns = (self.rows[name].tolist() for name in Key._fields)
        known = dict(zip(zip(*columns, strict=True), count()))
        return np.array([known.get(key, -1) for key in keys], dtype=np.int64)

    def insert(self, new: Rows, window: Window) -> Ints:
        """Adds ends at poses of the window, and says where they are."""
        rows = joined([self.rows, new], new.dtype)
        order = np.argsort(rows["pose"], kind="stable")
        self.rows = rows[order]
        self.describe(places := np.argsort(order)[len(rows) - len(new) :], window)
        return places

    def describe(self, ends: Ints, window: Window) -> None:
        """Notes how the poses of those ends give way, and follow the ends beside them."""
        rows, is_new = self.rows, np.isin(np.arange(len(self.rows)), ends)
        poses, matrices = rows["pose"], rows["matrices"]
        first, stop = poses.searchsorted(window.poses[0]), poses.searchsorted(window.poses[-1], side="right")
        places = window.poses.searchsorted(poses[first:stop])
        roots, links = np.zeros((2, len(rows), self._group.dof, self._group.dof))
        roots[first:stop], links[first:stop] = cavities.linked(window.given.links, window.spreads, places)
        relinked = is_new.copy()
        relinked[1:] |= is_new[:-1]
        matrices[relinked, Matrix.LINK] = links[relinked]
        matrices[is_new, Matrix.SLOPE] = turns_of(self._group, rows[is_new]) @ roots[is_new]

    def renew(self, ends: Ints, editions: Ints, window: Window) -> None:
        """Begins those editions, on the path as it is now."""
        self.describe(ends, window)
        self.rows["vectors"][ends, Vector.DRAG] = 0
        firsts, told = np.minimum(editions, _LAST_EDITION) * EDITION, self.rows["told_version"]
        told[ends] = np.maximum(firsts, told[ends] + 1)

    def remove(self, places: Ints) -> None:
        links = self.rows["matrices"][:, Matrix.LINK]
        for place in np.sort(places[places < len(links) - 1]).tolist():
            links[place + 1] = links[place + 1] @ links[place]
        self.rows = np.delete(self.rows, places)

    def cavities(self, without: Bools | np.bool_ = np.False_) -> Cavities:
        rows, dim = self.rows, self._group.dim
        pulls = rows["heard"] & ~rows["idle"] & ~without
        means, roots, moves = cavities.drifts(*numbers_of(rows), pulls, rows["peer"].copy())
        moves = np.abs(moves[..., 0])
        moves[:, dim:] *= USUAL_LEVER_M
        return Cavities(means[..., 0], roots, moves.max(axis=1) / _TOLERANCE_M)

    def tell(self, places: Ints, found: Cavities) -> None:
        """Notes that the other ends are being sent these cavities."""
        self.rows["vectors"][places, Vector.TOLD] = found.means[places]
        self.rows["matrices"][places, Matrix.TOLD] = found.roots[places]
        found.drifts[places] = 0

    def hear(self, places: Ints, shifts: Floats, roots: Floats, versions: Sequence[int]) -> None:
        """Keeps the other ends' cavities."""
        rows, noise = self.rows, self.rows["matrices"][places, Matrix.NOISE].astype(np.float64)
        rows["matrices"][places, Matrix.HEARD] = root_of_sum(roots, noise)
        rows["vectors"][places, Vector.HEARD] = shifts
        rows["heard_version"][places], rows["heard"][places], rows["kept"][places] = versions, True, False

    def read(self, places: Ints, items: Sequence[Ask | Restated]) -> None:
        shifts, roots = np.array([item.shift for item in items]), np.array([item.root for item in items])
        self.hear(places, shifts, roots, [item.version for item in items])

    def marks(self, owned: bool) -> set[tuple[int, int, int]]:
        """Of two robots that report one closure, the lower id rejects whichever report it meets second."""
        return set(compress(marks_of(self.rows), (self.rows["owned"] == owned).tolist()))


def joined(parts: Iterable[Rows | bytes], kind: np.dtype[Any]) -> Rows:
    """NumPy's own way compares the types field by field, which takes far longer than the copy."""
    return np.frombuffer(bytearray().join(p if isinstance(p, bytes) else p.tobytes() for p in parts), kind)


class Ends:
    def __init__(
        self,
        group: Group,
        notes: MutableMapping[bytes, bytes],
        open_scratch: Callable[[], BinaryIO] = BytesIO,
    ) -> None:
        """Takes its own out of the notes."""
        self._group, self._type = group, row_type(group.dof)
        self.new_shelf = partial(Shelf, open_scratch, must_keep=True)
        self._shelf, self._changes = self.new_shelf(), count(1)
        keys = {int.from_bytes(key[len(NOTE) :]): key for key in notes if key.startswith(NOTE)}
        self.pages: SortedDict[int, int] = SortedDict(dict.fromkeys(keys, 0))  # Each with its last change.
        self._unkept: set[int] = set()
        self.has_first_words = False  # Whether an end on one of those pages had heard nothing before.
        self._idle_with: set[int] = set()  # Peers.
        for page, key in keys.items():
            self._shelf.put(page, note := notes.pop(key))
            rows = np.frombuffer(note, self._type)
            if rows["heard"].tobytes() != rows["kept"].tobytes():
                self._unkept.add(page)
            self._idle_with.update(rows["peer"][rows["idle"]].tolist())
        self._unsaved: set[int] = set()
        self._stale: set[int] = set()

    def blank(self, size: int) -> Rows:
        return np.zeros(size, self._type)

    def rows(self, pages: Iterable[int]) -> Rows:
        return joined(map(self._shelf.get, pages), self._type)

    def around(self, first: int, last: int) -> Run:
        """The ends at those poses, and to either side as far as a force is felt, whatever their ids."""
        start, stop = self.pages.bisect_left(first // PAGE_POSES), self.pages.bisect_right(last // PAGE_POSES)
        before = after = 1
        while True:
            pages = list(self.pages.islice(max(start - before, 0), stop + after))
            left, right = _are_felt(rows := self.rows(pages), first, last)
            left, right = left and before < start, right and stop + after < len(self.pages)
            if not left and not right:
                return Run(self._group, pages, rows)
            before, after = before * (1 + left), after * (1 + right)

    def changes(self, first: int, last: int) -> list[int]:
        """The last change of each page in that range, and of the nearest page to either side."""
        start, stop = self.pages.bisect_left(first), self.pages.bisect_right(last)
        return [self.pages[page] for page in self.pages.islice(max(start - 1, 0), stop + 1)]

    def store(self, run: Run, found: Cavities | None = None) -> None:
        numbers, data, size = run.rows["pose"] // PAGE_POSES, run.rows.tobytes(), self._type.itemsize
        if found:
            self._stale.update(numbers[found.stale].tolist())
        for page in {*run.pages, *numbers.tolist()}:
            body = data[size * numbers.searchsorted(page) : size * numbers.searchsorted(page, side="right")]
            if body != (before := self._shelf.get(page)):
                self.has_first_words |= self._heard_in(body) > self._heard_in(before)
                self._unsaved.add(page)
                self._unkept.add(page)
                self._shelf.put(page, body)
                self.pages[page] = next(self._changes)
                if not body:
                    del self.pages[page]

    def _heard_in(self, page: bytes | None) -> int:
        return int(np.frombuffer(page or b"", self._type)["heard"].sum())

    def mark_kept(self, page: int, versions: Mapping[Key, int]) -> None:
        """Those of its ends that have heard nothing newer. It changes no force."""
        rows = self.rows([page])
        heard = zip(keys_of(rows), rows["heard_version"].tolist(), strict=True)
        rows["kept"] |= np.array([versions.get(key) == version for key, version in heard], np.bool_)
        self._shelf.put(page, rows.tobytes())
        self._unsaved.add(page)

    def set_idle(self, are_idle: Callable[[Rows], Bools]) -> bool:
        """Returns whether that changes any. It reads every page."""
        rows = self.rows(self.pages)
        is_idle = are_idle(rows)
        self._idle_with = set(rows["peer"][is_idle].tolist())
        pages = np.unique(rows["pose"][is_idle != rows["idle"]] // PAGE_POSES).tolist()
        for page in pages:
            run = self.around(page * PAGE_POSES, (page + 1) * PAGE_POSES - 1)
            at = run.rows["pose"] // PAGE_POSES == page
            run.rows["idle"][at] = is_idle[rows["pose"] // PAGE_POSES == page]
            self.store(run, run.cavities())
        return bool(pages)

    def wake(self, peer: int) -> None:
        """Closures are being agreed with that robot again, so its idle ones are about to be used."""
        if peer in self._idle_with:
            self.set_idle(lambda rows: rows["idle"] & (rows["peer"] != peer))

    def take_unkept(self) -> set[int]:
        """The pages that may have heard something since the last call."""
        pages, self._unkept, self.has_first_words = self._unkept, set(), False
        return pages

    def has_heard(self) -> bool:
        """Whether shared tags have borne out any closure of this robot's, or on its path."""
        return any(self.rows([page])["heard"].any() for page in self.pages)

    def has_heard_from(self, peer: int) -> bool:
        """The same, of the closures between it and that robot."""
        pages = (self.rows([page]) for page in reversed(self.pages))
        return any(rows["heard"][rows["peer"] == peer].any() for rows in pages)

    def take_stale(self) -> list[int]:
        """The pages with cavities that the other ends should be told."""
        pages, self._stale = self._stale, set()
        return sorted(pages)

    def take_notes(self) -> dict[bytes, bytes | None]:
        pages, self._unsaved = self._unsaved, set()
        return {NOTE + page.to_bytes(8): self._shelf.get(page) or None for page in sorted(pages)}


def _are_felt(rows: Rows, first: int, last: int) -> tuple[bool, bool]:
    """Whether the first row, and the last, may be correlated with any of the poses `first..last`."""
    if not len(rows):
        return False, False
    links = np.ascontiguousarray(matrices_of(rows, Matrix.LINK)[1:].mT)
    units, poses = np.tile(np.eye(links.shape[1]), (len(rows), 1, 1)), rows["pose"]
    before, after = max(int(poses.searchsorted(first)) - 1, 0), int(poses.searchsorted(last, side="right"))
    return (
        kernels.fading(links, units, before, FADED)[0] < 0,
        kernels.fading(links, units, min(after, len(rows) - 1), FADED)[1] == len(rows),
    )


def clusters(
    items: Iterable[tuple[int, T]], number_of: Callable[[int], int]
) -> Iterator[list[tuple[int, T]]]:
    """Things at poses, in order, in groups that are worth one window or one run."""
    group: list[tuple[int, T]] = []
    first = last = 0
    for pose, item in sorted(items, key=lambda pair: pair[0]):
        number = number_of(pose)
        if group and (number - last > PAGE_POSES or number - first > 2 * PAGE_POSES):
            yield group
            group = []
        first, last = first if group else number, number
        group.append((pose, item))
    if group:
        yield group
