# Two false partial surveys were both believed, with no conflict

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Five surveys each gave one axis, and two were 8 m off. The path stayed in a local frame, no survey was rejected, and no conflict was listed. Two tags were in `"mine"`, 1,500 sigma from the truth.
Before [the search of placings](../partial-surveys.md), that drive rejected both false surveys and covered the rivals. Of 100 seeded mines in 2D with one or two false surveys, 11 that have two miss in this way. One of those was covered before.

**Cause.** In the plane, no axle tests the surveys of a map that stays in a local frame. So the selection that kept them all as hinges cost nothing, and beat every explanation that the search had found.

**Fix.** That selection no longer competes if it rejects fewer surveys than the search has shown to be false.

We drew 90 mines in the plane, with four to seven surveys of one axis. The 60 with one false survey or none had no miss, before or after. Of the 30 with two, 20 missed, and now 5 do.
Four of those have only four surveys, so that rejecting any one explains the rest. The fifth, with five surveys and 149 sigma, was not traced.

**Tests.** `test_two_false_partial_surveys_are_rejected_or_covered`. Seeds 32 and 26 of `test_and_so_are_two_among_a_few` are expected failures.
