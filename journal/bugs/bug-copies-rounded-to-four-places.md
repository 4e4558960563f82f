# A copy of an edge with four decimal places counts twice

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Two saves of a g2o graph are joined, and one has four decimal places. Of 30 steps, 14 come again as closures, though each is within a hundredth of a sigma of its original. With six places none does.

**Cause.** `_is_copy` in `formats/copies.py` allows only for rounding to six digits.

**Fix.** A value that is exactly another, rounded to three to five places, is a copy. A wider tolerance would merge a parked robot's true sightings.
A reversed copy has no exact relation to its original, since its rounded angle turns the step. It is one if it is within what its places allow, and within a quarter of a sigma.

**Test.** `tests/formats/test_coarse_copies.py::test_a_copy_with_four_decimal_places_counts_once`, and the next.
