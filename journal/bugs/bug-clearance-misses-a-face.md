# A route into a face was clear

**Found by** a tester, a model, on real processes of release 0.5.0.

**How it showed.** A route that ended 0.5 m inside a face had +0.47 m. It took a heading in short legs, a last leg drawn twice, or a first line that is a shaft.

**Cause.** Every leg had round ends, and a face cut only its own line. An end within 1 m of any other line was no face. Lines were numbered without the shafts, so the wrong end became the portal.

**Fix.** Legs end square, so there is rock wherever nothing is drawn. Only bends and the first line's own start are rounded. [The design](../free-space.md) has the options that lost.

**Test.** `test_a_face_is_rock_however_it_is_drawn`, in `tests/clearance/test_drawings.py`.
