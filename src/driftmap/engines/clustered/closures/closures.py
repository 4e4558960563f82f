"""One robot's closures, and the closures of others that name its poses."""

from collections.abc import Callable, Iterable, MutableMapping, Sequence, Set
from dataclasses import dataclass
from io import BytesIO
from typing import BinaryIO

from driftmap.engines.clustered.closures.answering import Answering
from driftmap.engines.clustered.closures.asking import Asking
from driftmap.engines.clustered.closures.atlas import Atlas
from driftmap.engines.clustered.closures.ends import Ends
from driftmap.engines.clustered.closures.forces import EndForces, SolvedBlocks
from driftmap.engines.clustered.closures.poses import PathReader
from driftmap.engines.clustered.closures.post import Post
from driftmap.engines.clustered.closures.promotion import Reason
from driftmap.engines.clustered.closures.upkeep import Upkeep
from driftmap.engines.clustered.contract import Believed, Forces, Surroundings, Term
from driftmap.engines.clustered.wire.letters import Answer, Ask, Restated, Says
from driftmap.geometry import Group
from driftmap.model.beliefs import Estimates
from driftmap.model.measurements import Closure, Measurement
from driftmap.model.messages import Letter


@dataclass(frozen=True, slots=True)
class ClosureStep:
    letters: list[Letter]
    terms: list[tuple[int, Term]]  # Each with the closure's own pose. A rejected closure's has no message.
    promoted: list[tuple[Closure, float]]  # Each with when it was stored.
    notes: dict[bytes, bytes | None]  # Their keys begin with "c".
    wake_s: float
    expects_answers: bool  # From peers in reach, which have not put them off.


class Closures:
    def __init__(
        self,
        group: Group,
        robot: int,
        notes: MutableMapping[bytes, bytes],
        read_log: Callable[[int, int], Sequence[Measurement]],
        path: PathReader,
        surroundings: Surroundings,
        open_scratch: Callable[[], BinaryIO] = BytesIO,
    ) -> None:
        self._group, self._robot = group, robot
        self._ends, self._post = ends, post = Ends(group, notes, open_scratch), Post(group, robot)
        self._solved, self._atlas = SolvedBlocks(), Atlas()
        shared = path, surroundings, ends, post, self._atlas
        self._asking = Asking(group, robot, notes, read_log, *shared)
        self._answering = Answering(group, robot, *shared, self._asking.is_trusted)
        self._upkeep = Upkeep(group, robot, path, ends, post, self._asking, self._answering)

    def add(self, closure: Closure, taken_s: float) -> None:
        """Give it every closure that the path returns, even one in the evidence: its force may be lost."""
        self._asking.add(closure, taken_s)

    def reconsider(self) -> None:
        """Call it when the path has issued again what was lost."""
        self._asking.reconsider()

    @property
    def wants_map(self) -> bool:
        """Before its next step."""
        return self._atlas.is_wanted

    def see(self, tags: Estimates) -> None:
        """The landmarks of the robot's belief, from a solve just before a step."""
        self._atlas.renew(tags)

    def step(
        self,
        letters: Iterable[Letter],
        now_s: float,
        reachable: Set[int],
        believed: Believed,
        flush: bool,
        has_issued: bool,
    ) -> ClosureStep:
        """`has_issued`: the path has issued something since the last step, or its term is about to leave."""
        self._post.begin(now_s, reachable, flush)
        for letter in letters:
            for item in self._post.open(letter):
                if isinstance(item, Ask):
                    self._answering.read(letter.sender, item)
                elif isinstance(item, Answer):
                    self._asking.read(letter.sender, item)
                elif isinstance(item, Restated) or item.says >= Says.OWNER_HOLDS:
                    self._upkeep.read(letter.sender, item)
                else:
                    self._asking.read(letter.sender, item)
        self._upkeep.listen(believed.lives)
        decided = self._asking.step(believed, has_issued or flush, flush)
        self._answering.step(believed, has_issued or flush)
        restate_s = self._upkeep.restate(now_s, believed)
        out, send_s = self._post.send()
        notes = self._ends.take_notes() | self._asking.take_notes()
        self._atlas.is_fresh = False
        wake_s = now_s if self._atlas.is_wanted else min(restate_s, send_s)
        return ClosureStep(out, decided.terms, decided.promoted, notes, wake_s, self._post.expects_any())

    def forces(self, believed: Believed) -> Forces:
        return EndForces(self._group, self._robot, self._ends, believed, self._solved)

    def peers_awaited(self) -> set[int]:
        """The robots out of reach for whose answers closures wait."""
        return self._post.out_of_reach()

    def undecided(self) -> Iterable[int]:
        """The seqs of the robot's own."""
        return self._asking.open.keys()

    def unanswered(self) -> list[int]:
        """The seqs of those whose peers don't have the pose. Some may be asked about only for their force."""
        return self._post.always_put_off()

    def counts(self) -> dict[str, int]:
        """Promotions are those of this life."""
        others, unanswered, out_of_reach = self._post.counts()
        return {
            "working": len(self._asking.open) - unanswered - out_of_reach + others,
            "out_of_reach": out_of_reach,
            "unanswered": unanswered,
        } | {f"promoted_{reason.name.lower()}": self._asking.promotions[reason] for reason in Reason}
