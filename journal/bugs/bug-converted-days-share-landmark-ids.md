# Two converted days give one id to different landmarks

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** This was a lead. One day's g2o file has the landmarks `l0` to `l5`, and the next day's has `m0` to `m5`, 1 m beside them. Run as they are, with `--from`, they give 12 tags. If each is converted first, the map has only the first day's six, none is disputed, and `run` exits 0.

**Cause.** `ids_for` in `formats/owners.py` drops a lone letter, and `about.json` does not keep the landmarks' keys. So `FurtherShift` can't tell them apart, as it does for a data set.

**Fix.** `about.json` keeps the keys, and a further shift gives them the ids that it would give a data set's. Days that an earlier release converted lack them.

**Test.** `tests/fleet/test_outside_programs.py::test_converted_days_keep_landmarks_of_other_letters_apart`.
