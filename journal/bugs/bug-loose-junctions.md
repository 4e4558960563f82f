# Hand-drawn lines that ended within 1 m didn't join

**Found by** a later tester, a model.

**Cause.** Of two spots near each other, a line was cut only at the nearer.

**Fix.** A stub joins the two.

**Wrong guess.** Merging spots transitively would collapse a tunnel that is drawn as many half-metre lines into one point.

**Test.** `tests/world/test_loose_junctions.py`. **Cost.** None.
