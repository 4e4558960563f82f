# A false partial survey places the map, with no conflict

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A 3D drive with no prior had three surveys of plan alone and three of height alone. One height was 8 m false. A true one was rejected, no conflict was listed, and a tag settled 1,213 sigma off. At b786befa the drive stayed in its own frame, within 2 sigma. With nine surveys, two of them 3 m false, it was 573 sigma against 1.9. In a straighter tunnel, one false survey left 1,511 sigma at both commits.

**Cause.** By reading: since 3bd9038c, `resection._motion` leaves a nearby placing that blames another survey to `rivals`, which doesn't find it. In the straighter tunnel the search found two placings, and left the surveys to an axle. That rejected a true one, and the rest then placed the map with no rival.

**Fix.** [Each placing is solved](../partial-surveys.md), and a tie is covered.

**Tests.** `test_a_false_partial_survey_costs_a_true_one_only_in_a_covered_conflict`, `test_a_false_height_that_ties_with_a_true_one_is_covered` and `test_a_false_partial_survey_in_a_straighter_tunnel_is_covered`.
