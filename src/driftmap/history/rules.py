"""The checks that need only the record. Each yields, for every case that it examines, a violation or None."""

from collections.abc import Iterator, Mapping

import numpy as np

from driftmap.audit.evidence import included_of
from driftmap.history.record import NO_ANSWER, Call, Look, Post, Read
from driftmap.history.timeline import Timeline, overlaps
from driftmap.model.answers import evidence_from_json
from driftmap.model.ranges import merged, size_of, without

Cases = Iterator[str | None]
_AGE_SLACK_S = 1.5
# Only a snapshot of the same belief shows whether these are rightly refused: see `Beliefs.planners`.
_MAY_LACK = "/v1/pose", "/v1/robots", "/v1/nearby", "/v1/joint", "/v1/relative"


def about(call: Call, what: str) -> str:
    return f"robot {call.robot}, at {call.asked_s:.1f} s, {what}"


def acknowledgements(line: Timeline) -> Cases:
    """An acknowledgement covers its batch, goes back only with a lost disk, and names only what was sent."""
    for post in line.receipts:
        assert post.acknowledged is not None
        least = max(line.owed(post), post.last if post.status == 200 else -1)
        if post.acknowledged < least:
            yield about(post, f"acknowledges only {post.acknowledged}, where it must hold {least}")
        elif post.acknowledged > line.sent_by(post.answered_s):
            yield about(post, f"acknowledges {post.acknowledged}, which it was never sent")
        else:
            yield None


def read_backs(line: Timeline) -> Cases:
    for read in (call for call in line.calls if isinstance(call, Read)):
        outcome = read.outcome
        harm = f"lost {outcome.missing} and changed {outcome.changed} of the measurements in {read.path}"
        yield (
            about(read, harm)
            if outcome.changed or (outcome.missing and line.owed(read) >= read.last)
            else None
        )


def posts(line: Timeline) -> Cases:
    """A repeat is taken, and an altered measurement or a gap is refused. None of them stores anything."""
    held: int | None = -1  # Unknown after a post that may have been stored without a reply.
    for post in line.posts:
        if post.status in (200, 409):
            yield _post_fault(post, held if held == line.owed(post) else None)
        held = post.acknowledged


def _post_fault(post: Post, held: int | None) -> str | None:
    if post.acknowledged is None:
        return about(post, f"answers a post with {post.status}, but doesn't say what it has acknowledged")
    if held is None:
        return None
    expected = 200 if post.intent in ("due", "repeat") else 409
    what = f"a post of {post.first}..{post.last} ({post.intent})"
    if post.status != expected:
        return about(post, f"answers {what} with {post.status}, not {expected}")
    if post.intent != "due" and post.acknowledged != held:
        return about(post, f"goes from {held} to {post.acknowledged} acknowledged on {what}")
    return None


def evidence(line: Timeline, lines: Mapping[int, Timeline]) -> Cases:
    """Evidence names no measurement twice, and none before a client had sent it."""
    for look in _looks(line):
        yield next(filter(None, _evidence_faults(look, lines)), None)


def _evidence_faults(look: Look, lines: Mapping[int, Timeline]) -> Cases:
    claimed = look.outline.evidence
    if look.outline.robot != look.robot:
        yield about(look, f"answers as robot {look.outline.robot}")
    if len(set(claimed.rejected)) < len(claimed.rejected):
        yield about(look, "rejects a measurement twice")
    for owner, pairs in claimed.included.items():
        ranges = np.array(pairs, dtype=np.int64).reshape(-1, 2)
        if size_of(ranges) != size_of(merged(ranges)):
            yield about(look, f"counts some measurements of robot {owner} twice")
        sent = lines[owner].sent_by(look.answered_s) if owner in lines else -1
        if ranges.max(initial=-1) > sent:
            yield about(look, f"includes measurement {ranges.max()} of robot {owner}, which was not yet sent")


def growth(line: Timeline) -> Cases:
    """A robot's evidence never shrinks, unless it loses its disk."""
    looks = list(_looks(line))
    for place, look in enumerate(looks):
        before = (looks[n] for n in reversed(range(place)))
        if earlier := next((each for each in before if line.keeps(each, look)), None):
            yield next(_dropped(earlier, look), None)


def _dropped(earlier: Look, look: Look) -> Iterator[str]:
    now = evidence_from_json(look.outline.evidence)
    for owner, ranges in evidence_from_json(earlier.outline.evidence).included.items():
        if len(gone := without(merged(ranges), included_of(now, owner))):
            some = f"{size_of(gone)} measurements of robot {owner}, from seq {gone[0, 0]}"
            yield about(look, f"no longer has {some}, which it had at {earlier.asked_s:.1f} s")


def availability(line: Timeline) -> Cases:
    """A robot is silent only while it is dead or paused, and refuses only while it restarts."""
    for call in line.calls:
        if call.status == NO_ANSWER:
            excused = overlaps(line.silent, call.asked_s, call.answered_s)
            yield None if excused else about(call, f"doesn't answer {call.path} ({call.error})")
        elif call.status == 503 and not call.retry_after:
            yield about(call, "answers 503 without Retry-After")
        elif call.status == 503:
            excused = overlaps(line.restarting, call.asked_s, call.answered_s)
            yield None if excused else about(call, "answers 503, though it is not restarting")
        elif call.failures:
            yield about(call, f"says that its engine has failed {call.failures} times")
        elif (
            (call.status == 404 and call.path.partition("?")[0] in _MAY_LACK)
            or call.status == 200
            or (call.status == 409 and isinstance(call, Post))
        ):
            yield None
        else:
            yield about(call, f"answers {call.path} with {call.status}: {call.error}")


def ages_when_cut_off(line: Timeline) -> Cases:
    """Nothing reaches an isolated robot, so its newest peer information is at least as old as the cut."""
    for look in _looks(line):
        for cut_s, healed_s in line.isolated:
            if cut_s <= look.asked_s and look.answered_s <= healed_s:
                age_s, alone_s = look.outline.peer_age_s, look.asked_s - cut_s
                young = age_s is not None and age_s < alone_s - _AGE_SLACK_S
                yield (
                    about(look, f"gives a peer_age_s of {age_s:.1f} after {alone_s:.1f} s alone")
                    if young
                    else None
                )


def _looks(line: Timeline) -> Iterator[Look]:
    return (call for call in line.calls if isinstance(call, Look))
