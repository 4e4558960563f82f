# Rounded copies of sightings counted twice, and two robots' files were merged into one path

**Found by** a tester of files, a model.

**How it showed.** Two saves of a graph, joined, gave a tag 0.75 of its sigma. Two files that both numbered poses 0, 5, 10...
became one path, with tags 8.6 m off. Both with exit 0.

**Cause.** Only edges between poses allowed for rounding. And the check for shared ids knew a step only as n to n + 1.

**Fix.** Any edge is a copy if it agrees to six digits and to a twentieth of a sigma; the second keeps two fixes in UTM apart.
A step leads to the next id in order, and two files' paths may not run through one id.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.

For files that share only their first id, see `bug-shared-first-id.md`.
