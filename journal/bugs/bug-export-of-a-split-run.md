# The export of a split `run` mixes two maps

**Found by** a tester, a model, on real processes.

**How it showed.** Robot 0's prior is 3 m off. Robot 1 goes out of range and takes three surveys that refute it, while robot 0 drives on. `run` exits with 0.
`export` then writes a surveyed tag 3 m off with a sigma of 2.5 cm, and two paths through one tunnel lie 3 m apart in `"mine"`, with no note. A stopped `up` of the same recording exports it to 2 mm.

**Cause.** `_in_agreement` in `fleet/results.py` teaches only beliefs that were read from a disk. After a `run` they come from `answers/`, though every robot is down.

**Fix.** As for [a new surveyor](bug-export-ignores-a-new-surveyor.md): a contradiction counts wherever the belief came from. One that remains, as when a disk is on another machine, gets a note.

**Test.** `test_the_export_of_a_split_run_is_one_map`.
