"""Answers that stay where they were saved, and are known elsewhere only in outline."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from driftmap.audit.checks.compare import Finding
from driftmap.audit.evidence import evidence_from
from driftmap.audit.observed import Answer, Filed
from driftmap.audit.streamed.desks import Desks, ask
from driftmap.audit.streamed.requests import Body, Summarising
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import Estimates, Evidence

_AT_ONCE = 2048


@dataclass(frozen=True, kw_only=True)
class Abstract(Snapshot):
    """A snapshot with its estimates left out. The fields are those of a `Summary`."""

    answer: Answer
    digest: bytes
    frames: list[str]
    pose_ids: Ints
    distances: Finding | None


def abstracts(desks: Desks, answers: Sequence[Answer], to_solve: bool) -> Iterator[Abstract]:
    """Equal evidence comes as one object, as long as it follows closely."""
    nothing = Estimates.empty()
    for first in range(0, len(answers), _AT_ONCE):
        some, known = answers[first : first + _AT_ONCE], dict[bytes, Evidence]()
        summaries = ask(desks, (Summarising(a.robot, body_of(a), to_solve) for a in some))[::-1]
        for answer in some:
            s = summaries.pop()
            if s.digest not in known:
                if not to_solve and len(known) > 16:
                    del known[next(iter(known))]
                known[s.digest] = evidence_from(
                    s.included, s.rejected, s.anonymous, s.redirected, s.rotations
                )
            yield Abstract(
                *(answer.robot, s.peer_age_s, nothing, nothing, known[s.digest], s.noise_scale),
                answer=answer,
                digest=s.digest,
                frames=s.frames,
                pose_ids=s.pose_ids,
                distances=s.distances,
            )


def body_of(given: Answer | Snapshot) -> Body:
    body = given.body if isinstance(given, Answer) else given
    body = body.answer.body if isinstance(body, Abstract) else body
    assert body is not None
    if isinstance(body, Filed):
        return body.number
    return (
        body.to_json()
        if isinstance(body, Snapshot)
        else body
        if isinstance(body, bytes)
        else body.read_bytes()
    )


def whole(snapshot: Snapshot) -> Snapshot:
    return (isinstance(snapshot, Abstract) and snapshot.answer.snapshot()) or snapshot


def frames_in(snapshot: Snapshot) -> set[str]:
    if isinstance(snapshot, Abstract):
        return set(snapshot.frames)
    return {*snapshot.landmarks.frames, *snapshot.poses.frames}


def pose_ids_in(snapshot: Snapshot) -> Ints:
    return snapshot.pose_ids if isinstance(snapshot, Abstract) else snapshot.poses.ids
