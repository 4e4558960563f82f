# A recording's `1.jsonl.txt` was ignored in silence

**Found by** a tester of the operator's tools, a model. The fleet had a robot fewer, or with `links.jsonl.txt` every pair linked, and exit 0.

**Cause.** Only files that end in `.json` or `.jsonl` were looked at.

**Fix.** Any unused file in `robots/`, and any with `.json` in its name, gets a note.

**Test.** `tests/formats/test_other_names.py`. **Cost.** None.
