"""Gives a robot's log a new id, once the fleet turns out to hold another log under its old one.

What the two logs have in common stays with the old id, since the fleet has it already. The rest is numbered
from 0. The archive stays as it is, with a last word that casts out whatever the rest was shared as.
"""

import os
import secrets
import shutil
from collections.abc import Iterator
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from driftmap.engines.base import EngineFactory, Move
from driftmap.exchange import Exchange
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Measurement, PeerSighting, Start
from driftmap.model.messages import Record
from driftmap.robot.admission import MAX_ID, Admitted
from driftmap.robot.back import Back
from driftmap.robot.disk import Disk
from driftmap.robot.errors import DiskFullError
from driftmap.robot.log import Log
from driftmap.robot.sqlite_disk import LOG_FILE, SqliteDisk, owner_of
from driftmap.system.files import remove, sync_path

_fields_of = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class Renamed(NamedTuple):
    robot: int  # The old id.
    first: int  # The first of its seqs that has moved.
    shift: int  # By how much each is now lower.
    acknowledged: int  # Under the new id.


def rename(folder: Path, new_id: int, engine: EngineFactory, first: int | None = None) -> Renamed | None:
    """None if it has that id already. One step replaces the log, so after a kill it can be called again."""
    if not (folder / LOG_FILE).exists():
        raise InputError(f"{folder} is no robot's folder: it has no {LOG_FILE}")
    if (robot := owner_of(folder)) == new_id:
        return None
    draft, kept = folder / "renaming.partial", folder / f"robot-{robot}"
    with closing(SqliteDisk(folder, robot)) as old:
        remove([draft])
        try:
            with closing(SqliteDisk(draft, new_id)) as new:
                renamed = move_log(robot, old, new_id, new, engine, secrets.randbits(32), first)
            old.close_log()
            if renamed.first:
                kept.mkdir(exist_ok=True)
                shutil.copyfile(folder / LOG_FILE, kept / LOG_FILE)
                sync_path(kept / LOG_FILE)
                sync_path(kept)
            old.forget_notes_and_mark()
            os.replace(draft / LOG_FILE, (folder / LOG_FILE).resolve())
            sync_path((folder / LOG_FILE).resolve().parent)
        finally:
            remove([draft])
    return renamed


def move_log(
    robot: int, old: Disk, new_id: int, new: Disk, engine: EngineFactory, life: int, first: int | None = None
) -> Renamed:
    """Writes the new id's log to the `new` disk, and the old one's last word to the `old` archive."""
    if not 0 <= new_id <= MAX_ID or any(owner == new_id for owner, _ in old.archive.prefixes):
        raise InputError(f"the new id must be a whole number from 0 that no robot has had, unlike {new_id}")
    back, log = Back(robot, life, old, engine), Log(old)
    for batch in log.batches(back.measured + 1):
        back.measure(batch)
    if first is not None and not 0 <= first <= back.measured + 1:
        raise InputError(f"the log ends at seq {back.measured}, so no drive began at seq {first}")
    retired: tuple[int, list[Record]] | None
    move_from = partial(_move, robot, log, new_id)
    retired = back.engine.retire(first, move_from) if hasattr(back.engine, "retire") else (first or 0, [])
    if retired is None:
        raise InputError(
            f"robot {robot} has heard of no other log under its id. If it has had one, give the seq at which"
            " the new drive began as --from"
        )
    first, last_word = retired
    starts = _starts(robot, log, first)
    shift, admitted, target = first - len(starts), Admitted(new_id), Log(new)
    if starts:
        target.store(0, [msgspec.Raw(msgspec.json.encode(start)) for start in starts], log.stored_s(first))
        admitted.admit(starts)
    for measurements, taken_s in log.batches(first):
        texts = []
        for m, text in zip(measurements, log.texts(measurements[0].seq, measurements[-1].seq), strict=True):
            changes = {"seq": m.seq - shift} if shift else {}
            if isinstance(m, Closure | PeerSighting):
                if m.peer == new_id:
                    raise InputError(f"seq {m.seq} names a robot {new_id}, so choose another id")
                if m.peer == robot:
                    changes["peer"] = new_id
            texts.append(msgspec.Raw(msgspec.json.encode(_fields_of(text) | changes)) if changes else text)
            admitted.admit([msgspec.structs.replace(m, **changes)])
        target.store(measurements[0].seq - shift, texts, taken_s)
    exchange = Exchange(robot, life, old.archive, b"")
    exchange.publish(last_word)
    exchange.save(durably=True)
    if exchange.is_unsaved:
        raise DiskFullError("the archive cannot be written")
    return Renamed(robot, first, shift, back.measured - shift)


def _move(robot: int, log: Log, new_id: int, first: int, refused: tuple[float, float] | None) -> Move | None:
    """`refused` are the times of that seq, if it was posted in vain."""
    times = (log.read(first, first)[0].t, log.stored_s(first)) if log.has(first) else refused
    newest = _admitted(robot, log, first).newest_pose
    return Move(new_id, 0 if newest is None else newest + 1, *times) if times else None


def _admitted(robot: int, log: Log, count: int) -> Admitted:
    admitted = Admitted(robot)
    for batch in log.batches(0, count - 1):
        admitted.admit(batch.measurements)
    return admitted


def _starts(robot: int, log: Log, first: int) -> list[Start]:
    """They declare the older poses that the log names from that seq on."""
    before = _admitted(robot, log, first)
    if (newest := before.newest_pose) is None:
        return []
    named = {pose for m in _from(log, first) for pose in before.own_poses(m) if pose <= newest}
    t = log.read(first, first)[0].t if named else 0.0
    return [Start(seq=seq, t=t, pose=pose) for seq, pose in enumerate(sorted(named))]


def _from(log: Log, first: int) -> Iterator[Measurement]:
    return (m for batch in log.batches(first) for m in batch.measurements)
