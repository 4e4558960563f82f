# L1: `up` deleted what was posted while it waited for other machines

**Found by** the operator's tester, a model. One machine of two was started, its robot acknowledged 690 measurements, and it was
stopped before the other arrived. The same command then deleted `robots/` without a word.

**Cause.** A folder counted as unused until `run.json` had `started_at`, which is written once all machines have met. Robots
take posts before that.

**Fix.** A folder has begun if it has that time, or if any log in it holds a measurement or can't be read. The same command
resumes it, and another needs `--overwrite`. That also covers backups copied into the folder of a start that failed.

We first meant to count any file under `robots/`. But a machine that is turned away for a mistyped option has made empty disks,
and must take the corrected command as it is.

**Test.** `tests/fleet/test_identity.py::test_what_was_posted_while_waiting_for_other_machines_is_kept`. **Cost:** none.
