"""The attestations in which release 0.6 passed on absent robots' states: 70,000 an hour among 400 robots.

Each life's newest few stay, so that no vehicle leaves the list of robots. A witness's word has the same form,
but is only ever of a robot whose lives have stored the same seqs. So all that is said of such a robot stays.

Every robot drops them before it first speaks, and that release can't talk to this one, so none come back.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from driftmap.engines.clustered.identity.lineages import Lineage, Lineages
from driftmap.engines.clustered.wire.lineage import REDIRECT_SPANS, Attestation
from driftmap.engines.clustered.wire.topics import ATTESTATION_TOPIC, LINEAGE_TOPIC, STATE_TOPIC
from driftmap.exchange import Archive
from driftmap.model.messages import Change, Record

_KEPT = 3  # Different states of each life. The newest may have come without its tags.
_States = dict[tuple[int, bytes], list[Record]]  # By their last mark's seq, and the state.


def live_records(archive: Archive) -> Iterator[Record]:
    """All that stay. The others are dropped from the archive, once it has been read to its end."""
    of_lives, passed_on = list[Record](), defaultdict[tuple[int, int], _States](dict)
    for record in archive.live():
        if record.topic == ATTESTATION_TOPIC and record.first < REDIRECT_SPANS:
            said = Attestation.from_bytes(record.body)
            if said.state and said.robot != record.owner:
                key = said.mark[0] if said.mark else -1, said.state
                passed_on[said.robot, said.life].setdefault(key, []).append(record)
                continue
        of_lives += [record] * (record.topic in (LINEAGE_TOPIC, STATE_TOPIC))
        yield record
    # Robots that were apart keep different ones, and then give each other those. That is left alone.
    is_due = sum(len(x) for some in passed_on.values() for x in some.values()) > 2 * _KEPT * len(passed_on)
    lineages, spent = Lineages({}), defaultdict[int, set[Record]](set)
    lineages.apply(Change([], of_lives if is_due else []))
    for (robot, _), states in passed_on.items():
        is_spared = not is_due or not _has_one_log(lineages.of(robot))
        for place, key in enumerate(sorted(states, reverse=True)):
            copies = sorted(states[key], key=lambda record: record.owner)
            count = len(copies) if is_spared else int(place < _KEPT)
            yield from copies[:count]
            for record in copies[count:]:
                spent[record.owner].add(record)
    for owner, records in spent.items():
        archive.drop(owner, ATTESTATION_TOPIC, records)


def _has_one_log(lineage: Lineage) -> bool:
    """Whether each life has begun to store where the one before had ended, or beyond."""
    writers = sorted((x.opening or 0, x.last) for x in lineage.lives.values() if x.adds)
    is_renounced = any(life.renounced for life in lineage.lives.values())
    return not is_renounced and all(last < opening for (_, last), (opening, _) in pairwise(writers))
