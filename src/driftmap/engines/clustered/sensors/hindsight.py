"""Covers the path that a robot summed before it knew its sensors' errors.

A term states the bias of the errors that were known when it was made. Where those were too far off to cover
the truth, the owner works out the bias of the difference, and publishes it. Every belief adds that to the
sums' own. See journal/weight-of-evidence.md.
"""

from collections.abc import Mapping
from functools import lru_cache

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.easing import suspect_fit
from driftmap.engines.clustered.chain.sensitivity import Sensitivity
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.path.cuts import PIECE_POSES, PIECE_S, share_of_piece
from driftmap.engines.clustered.path.issued import Issued, united
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.path.stretches import with_summed_tilts
from driftmap.engines.clustered.sensors.calibrating import calibration_at, chains_of
from driftmap.engines.clustered.sums.restating import table_of
from driftmap.engines.clustered.wire import bits, tables
from driftmap.engines.clustered.wire.calibrations import hindsight_rows, hindsight_table
from driftmap.gaussian.calibration import (
    GYRO,
    LAG,
    MOUNT,
    TILT,
    Calibration,
    Camera,
    Hindsight,
    Mount,
    slides,
)
from driftmap.gaussian.factor import Claim, Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.message import Gaussian
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats
from driftmap.model.ranges import within
from driftmap.outliers.sensors.mounts import MountClaim

_MOST_TERMS = 24  # Of a run. By then its owner knows as much as it will.
_MOST_RUNS = 4
_NOISE = gate(1, 0.05)
_NO_ROWS = hindsight_table(Hindsight(0, 0, bits.pack([], [], [])))
_SLACK = 0.25  # Of a stated turn. It also shortens a tunnel, by its square, so its cover has little to spare.


class LookBack:
    """Over one robot's last runs."""

    def __init__(self, robot: int, store: Store) -> None:
        self._robot, self._store = robot, store
        self._runs: dict[int, _Run] = {}

    def hindsights(
        self, issued: Issued, known: Calibration, said: tuple[Hindsight, ...]
    ) -> tuple[Hindsight, ...]:
        """As it has `said`, unless there is news. It is given the calibration at the newest pose.

        Once that is sure, the bias of all terms on the same ground counts, even if their sensors were sound.
        """
        if not known.is_sure:
            return said
        store, found, runs, last = (
            self._store,
            {each.run: each for each in said},
            dict[int, _Run](),
            self._store.newest,
        )
        while last >= 0 and len(runs) < _MOST_RUNS:
            first = store.run_of(last)[0]
            runs[first], last = self._runs.get(first) or _Run(self._robot, store, first), first - 1
            if (hindsight := runs[first].hindsight(issued, found.pop(first, None))).rows:
                found[first] = hindsight
        self._runs = runs
        return tuple(sorted(found.values()))


class _Run:
    def __init__(self, robot: int, store: Store, first: int) -> None:
        self._robot, self._store, self._first = robot, store, first
        self._known: dict[int, Calibration] = {}  # When the log ended at each of these poses.
        self._last: tuple[object, bytes] = None, b""  # What the last rows were made from, and those.

    def hindsight(self, issued: Issued, said: Hindsight | None) -> Hindsight:
        store, (run, *ends) = self._store, self._cuts()
        if len(ends) <= (said.terms if said else 1):
            return said or Hindsight(run, 0, b"")
        blocks = store.blocks[store.block_of(run) : store.block_of(ends[-1]) + 1]
        last_seq = max(seq for block in blocks for seq in block.seqs[-1:])
        summed = issued.summed[issued.summed[:, 0] <= last_seq].clip(max=last_seq)
        if self._last[0] != (basis := (ends, summed.tolist())):
            self._last = basis, self._rows(issued, run, ends)
        return Hindsight(run, len(ends), self._last[1])

    def _cuts(self) -> list[int]:
        """Its first pose, and about where each of its first terms ends."""
        store, cuts = self._store, [self._first]
        poses = PIECE_S / max(store.step_s(self._first), PIECE_S / PIECE_POSES)
        for _ in range(_MOST_TERMS):
            cuts.append(cuts[-1] + max(round(poses * share_of_piece(self._robot, cuts[-1])), 1))
        return [cut for cut in cuts if cut <= store.run_of(self._first)[1]]

    def _rows(self, issued: Issued, run: int, ends: list[int]) -> bytes:
        """Empty if what the terms state is near enough."""
        store, unissued = self._store, Issued(rejected=issued.rejected, doubtful=issued.doubtful)
        self._known = {x: self._known.get(x) or calibration_at(store, unissued, x, x) for x in ends[:-1]}
        known = [*self._known.values(), calibration_at(store, unissued, ends[-1], ends[-1])]
        stated, ids = np.array([each.errors for each in known]), np.array([*map(store.id_of, ends)])
        seqs = store.chain(run, ends[-1]).seqs
        left_out = united(issued.rejected, np.sort(seqs[~within(issued.summed, seqs)]))
        chains = [with_summed_tilts(store, issued, x) for x in chains_of(store, run, ends[-1], left_out)]
        then = [(chain, stated[ids.searchsorted(chain.poses)]) for chain in chains]
        if not any(_falls_short(chain, errors, stated[-1]) for chain, errors in then):
            return b""
        messages = (_bias_of(chain, stated[-1] - errors) for chain, errors in then)
        parts = [table for each in messages if each and len((table := table_of(each, False)).rows)]
        return hindsight_rows(tables.added(*parts).as_table()) if parts else b""


def claims_of(cameras: Mapping[int, Camera]) -> dict[tuple[int, ...], Claim]:
    """What owners have found too late for their terms and records. None of these moves a mean."""
    claims = [_claim(robot, each) for robot, camera in cameras.items() for each in camera.hindsights]
    claims += [_mount_claim(robot, each) for robot, camera in cameras.items() for each in camera.mounts]
    return {claim.name: claim for claim in claims}


@lru_cache(maxsize=4096)  # Claims compare by identity.
def _claim(robot: int, hindsight: Hindsight) -> Claim:
    return Claim(
        (robot, int(Subject.CAMERA), hindsight.run), Kind.AMENDMENT, table=hindsight_table(hindsight)
    )


@lru_cache(maxsize=4096)
def _mount_claim(robot: int, mount: Mount) -> Claim:
    return MountClaim((robot, int(Subject.CAMERA), ~mount.since), Kind.AMENDMENT, table=_NO_ROWS, mount=mount)


def _falls_short(chain: Chain, stated: Floats, errors: Floats) -> bool:
    """Whether the unstated errors ever add up to more of a move than noise and the stated ones cover."""
    gyro, tilt, tilted = (
        GYRO[chain.group.dim],
        TILT[chain.group.dim],
        chain.poses.searchsorted(chain.tilts.poses),
    )
    both = np.stack([stated, errors - stated])
    of_mount = chain.steps.roots @ slides(chain.group, chain.group.log(chain.steps.values))
    in_sigmas = [both[:, 1:, gyro], times(of_mount, both[:, 1:, MOUNT[chain.group.dim]])]
    if len(tilted):
        in_sigmas.append(both[:, tilted, tilt] * np.abs(np.einsum("nii->ni", chain.tilts.roots)))
    for each in in_sigmas:
        covered, uncovered = each.cumsum(axis=1) ** 2
        if (uncovered > _NOISE * (1 + np.arange(len(covered))[:, None]) + _SLACK**2 * covered).any():
            return True
    return False


def _bias_of(chain: Chain, errors: Floats) -> Gaussian | None:
    """The η that those errors make, which are by pose. A lag is published by itself."""
    if len(chain.landmarks) < chain.group.dim or not (settled := suspect_fit(chain, pinned=True)).converged:
        return None
    fit = settled.fit
    loads = Sensitivity(fit, sizes=errors).passed_on(fit.eliminated().given())[chain.group.dof :, :LAG]
    return Gaussian(chain.landmarks, fit.points, None, loads.sum(axis=1), up=fit.up)
