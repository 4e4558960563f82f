# X4, L13: a further shift changed the folder step by step

**Found by** the operator's tester and the tester of real use, both models. Ctrl-C at the start of a shift in place left a folder that
no command would take. The last shift's `poses/` and `truth.json` were deleted.

**Cause.** Results were moved by a list, and all else was cleared, before the new `run.json` was written. Checks came in between.

**Fix.** `fleet/folders/claim.py` checks first, and builds everything new in a draft. `fleet/folders/changeover.py` commits that by one rename. The
moves after it can be repeated, and the next command finishes them. One list says what belongs to a shift, and all of it is shelved,
so `audit` and `export` work on `shifts/N`. Only the old copies of the logs go, as the new ones begin with them. A `run --from` that was
stopped in mid-shift resumes: as a new shift its recording was refused as a repeat, so its rest could never be fed.

**Tests.** `tests/fleet/test_succession.py::test_a_shift_that_dies_at_any_step_of_its_start_goes_on_as_if_it_had_not` ends a child
before each of its changes to the disk in turn. It found that a shift which died just after its commit had no ledger. Also
`tests/fleet/test_next_shift.py::test_a_run_that_is_stopped_in_mid_shift_goes_on_with_its_engine`.

**Cost.** Shelves keep `samples/`. A resumed `run` is fed what fell due meanwhile at once, so its timing figures are not a shift's.

**The same kind.** A robot that refused a measurement in mid-shift left half a day on the disks, and the corrected file was then a repeat.
The day is now held to the robots' rules before the start. A folder that 0.3.0 left half shelved is put back as it was.
