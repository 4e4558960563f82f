# Rounded copies of sightings counted twice

**Found by** a tester of files, a model. Two saves of a graph, joined, gave a tag 0.75 of its sigma, with exit 0.

**Cause.** Only edges between poses allowed for rounding.

**Fix.** Any edge is a copy if it agrees to six digits and to a twentieth of a sigma; the second keeps two fixes in UTM apart.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
