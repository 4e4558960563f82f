# Two false partial surveys are both believed, with no conflict

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Five surveys each gave one axis, and two were 8 m off. The path stayed in a local frame, no survey was rejected, and no conflict was listed. Two tags were in `"mine"`, 1,500 sigma from the truth.
Before [the search of placings](../partial-surveys.md), that drive rejected both false surveys and covered the rivals. Of 100 seeded mines in 2D with one or two false surveys, 11 that have two miss in this way. One of those was covered before.

**Cause.** Not traced. It seems that leaving the map unplaced costs nothing, though the surveys' distances then contradict the map's shape.

**Fix.** None yet.

**Test.** `test_two_false_partial_surveys_are_rejected_or_covered`.
