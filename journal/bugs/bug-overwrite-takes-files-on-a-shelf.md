# `--overwrite` deletes a user's files in `shifts/N`

**Found by** a tester, a model, on real processes.

**How it showed.** The manual says to move an old `export/` away after a further shift. If it is moved to `shifts/1/`, beside that shift's results, `--overwrite` deletes it. In the fleet's own folder it is left alone.

**Cause.** `_OWN_IN` in `fleet/folder.py` takes any shelf with a `run.json` to be the run's, whole.

**Fix.** What a run did not write on a shelf is a stray, as in `robots/`. `--overwrite` names it and changes nothing.

**Test.** `test_overwriting_spares_an_export_that_was_moved_to_its_shift`.
