"""Which rotations of its sightings a robot floods: a few, and only while positions leave it in a local frame.

Such path is mostly raw, so the rotations are fewer than its records. Each is a record that covers no seq,
since the sighting's position is in a piece as any other is.
"""

from collections.abc import Iterator

import numpy as np

from driftmap.engines.clustered.contract import Draft
from driftmap.engines.clustered.evidence.evidence import Choice
from driftmap.engines.clustered.path.path import Path
from driftmap.engines.clustered.wire import singles
from driftmap.model.measurements import Sighting
from driftmap.model.ranges import merged, numbers_in, ranges_of
from driftmap.outliers.belief import Belief

FIRST_LOOKS = 16  # Enough to outvote a few flips. After those the gaps double.
_FIRST_GAP_S, _LONGEST_GAP_S = 0.5, 30.0
_SEARCHED = 4096  # The newest measurements of the path that names the tag.


def due(path: Path, choice: Choice, belief: Belief) -> Iterator[tuple[int, Draft]]:
    """Each with its pose."""
    claims = choice.claims().values() if belief.hinges else ()
    said = {claim.name[2] for claim in claims if claim.rotation and claim.name[0] == path.robot}
    for tag, naming, held in belief.hinges:
        rows = choice.in_use_by(naming)
        seqs = numbers_in(merged(rows[rows[:, 0] == path.robot, 1:])) if len(rows) else np.empty(0, np.int64)
        own = [claim.name[2] for claim in held if claim.name[0] == path.robot]
        seqs = seqs[(seqs > max(own, default=-1)) & (seqs <= path.last_seq)][-_SEARCHED:]
        if not len(seqs):
            continue
        count, last_s = len(own), path.store.read(ranges_of(own[-1:]))[0].t if own else 0.0
        for m in path.store.read(ranges_of(seqs)):
            if isinstance(m, Sighting) and m.landmark == tag and m.model == "pose":
                gap_s = min(_FIRST_GAP_S * 2 ** min(count - FIRST_LOOKS, 10), _LONGEST_GAP_S)
                is_due = count < FIRST_LOOKS or abs(m.t - last_s) >= gap_s
                if is_due and (draft := singles.rotation_draft(path.group, m)):
                    count, last_s = count + 1, m.t
                    if m.seq not in said:  # Or else its pose is in another frame, or in none yet.
                        yield m.pose, draft


def wanting(robot: int, belief: Belief) -> list[int]:
    """The tags whose next rotation it would take at once."""
    own = ((tag, held) for tag, naming, held in belief.hinges if any(x.name[0] == robot for x in naming))
    return sorted({tag for tag, held in own if sum(x.name[0] == robot for x in held) < FIRST_LOOKS})
