# A new fleet in the folder that a shift began from goes unnoticed

**Found by** a tester, a model, on real processes.

**How it showed.** After `up --robots 1 --from a --out b`, fleet `a` is made anew with `--overwrite`. The same command then resumes `b`, which has none of the new measurements.
If a new log is longer than the old one, the command is refused, as the manual says.

**Cause.** `_has_gone_on` in `fleet/folders/claim.py` compares only the lengths of the logs.

**Fix.** A log that is no longer is compared by its last measurement.

**Test.** `test_a_new_fleet_in_the_first_folder_is_noticed`.
