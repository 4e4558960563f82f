# A step that turned too far cost a true prior, with no conflict

**Found by** a tester, a model, on real processes.

**How it showed.** One step in an untagged stretch turned 0.3 rad too far. The prior lost to the surveys beyond, and tags were 13 m and 60 sigma off.

**Cause.** A false stretch was one mistake only if it shifted its end. A turn was priced as two, and so never tied with one prior.

**Fix.** A turn about a point of the stretch is a slip too. The linear test can't judge a wide turn, so the anchor must also keep its distance from the stretch. The first try bounded the turn's centre by one piece's chord, and missed a turn of 2 rad by 795 sigma, since such a turn shortens the chord. The audit allows the new cover. A checker, a model, showed that its first rule excused 30 times the width for a survey 80 m off. So a survey must now fit a turn of under 60° to within about a metre, and a wider turn against one survey is not covered. The price is that a false prior behind an untagged stretch is now a conflict if a turn would explain it.

**Tests.** `test_a_heading_glitch_against_a_true_prior_is_covered`, and for the audit `test_so_does_a_false_prior_only_if_a_turn_in_the_stretch_would`.
