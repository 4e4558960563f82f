"""`audit --answers`: another solver's paths beside those of a finished run."""

from pathlib import Path

import msgspec

from driftmap.audit.batch import solve_logs
from driftmap.audit.evidence import rejected_of
from driftmap.audit.printout import aligned
from driftmap.comparing.judge import Judge, Score, paths_of
from driftmap.comparing.posed import Posed
from driftmap.comparing.tum import paths_in
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import Manifest, finished_run, kept_source, require_auditable
from driftmap.fleet.progress import Progress
from driftmap.fleet.results import saved_answer

MOST_MEASUREMENTS = 3_000_000
_NEARER = 3.0  # Paths that one rigid motion brings so many times nearer to the batch are in another frame,
_NEAR_M = 0.05  # unless they were this near anyway.
_COLUMNS = {
    "poses": ("\nposes", ",d"),
    "cost": ("\ncost", ".7g"),
    "batch_rms_m": ("from the batch\nRMS m", ".4f"),
    "batch_worst_m": ("\nworst m", ".4f"),
    "aligned_batch_rms_m": ("\naligned m", ".4f"),
    "truth_rms_m": ("from the truth\nRMS m", ".4f"),
    "aligned_truth_rms_m": ("\naligned m", ".4f"),
}


class Scores(msgspec.Struct):
    """`scores.json`. The fleet has none if no robot saved a pose on this machine."""

    measurements: int
    left_out: int
    batch: Score
    fleet: Score | None
    answers: Score | None
    notes: list[str]

    def __str__(self) -> str:
        rows = {name: score for name in ("batch", "fleet", "answers") if (score := getattr(self, name))}
        columns = [["", "", *rows]]
        for name, (head, style) in _COLUMNS.items():
            if getattr(self.batch, name) is not None:
                values = (getattr(score, name) for score in rows.values())
                columns.append([*head.split("\n"), *("-" if x is None else format(x, style) for x in values)])
        heading = f"Over {self.measurements - self.left_out:,} of the {self.measurements:,} measurements"
        return "\n".join([heading, "", aligned(columns), *(f"note: {note}" for note in self.notes)])


def score_answers(out: Path, answers: Path, progress: Progress) -> Scores:
    """The cost leaves out what the truth calls false or, if it names none, what owners have rejected."""
    finished_run(folder := RunFolder(out))
    require_auditable(Manifest(folder))
    progress.show("reading the input")
    posed = Posed.of(kept_source(folder), MOST_MEASUREMENTS)
    paths, truth = paths_in(answers, posed), posed.source.truth()
    saved = {robot: pair for robot in posed.logs if (pair := saved_answer(folder, robot))}
    rejected = [
        (r, seq) for r, (answer, _) in saved.items() for seq in rejected_of(answer.evidence, r).tolist()
    ]
    evidence = posed.evidence(truth.false if truth and truth.false else rejected)
    progress.show("solving")
    judge = Judge(posed.problem(evidence), solve_logs(list(posed.logs.values()), evidence), truth)
    fleet = paths_of({robot: poses for robot, (_, poses) in saved.items()})
    count = sum(map(len, posed.logs.values()))
    scores = Scores(count, len(evidence.rejected), judge.of_batch(), judge.of(fleet), judge.of(paths), [])
    for name, score in ("the fleet", scores.fleet), ("the answers", scores.answers):
        if score and (lacking := scores.batch.poses - score.poses):
            scores.notes.append(
                f"{lacking:,} poses are missing from {name}; they are placed at the least cost"
            )
        if score and score.batch_rms_m > max(_NEARER * score.aligned_batch_rms_m, _NEAR_M):
            scores.notes.append(f"the frame of {name} is not the batch's, so go by the aligned distances")
    folder.scores.write_bytes(msgspec.json.format(msgspec.json.encode(scores), indent=1) + b"\n")
    return scores
