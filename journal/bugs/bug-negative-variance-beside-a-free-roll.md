# A negative variance beside a free roll

**Found by** a tester, a model, in one of 4,599 comparisons with its own solver.

**How it showed.** In 3D, two paths with no prior shared one tag, and each had one more that was in the mine's frame. A tag that was surveyed to 1 cm got a variance of −1.2e-4 m². It takes no fault.
Of 16 drawn chains of that kind, 10 were too tight, 5 of them negative, and one was 20 times too wide.

**Cause.** Such a chain can swing about its two ends. The made-up poses that [close its hinges](bug-hinges-in-a-line.md) then have variances of 10⁵ m². The selected inverse works a tag's variance out from
its neighbours', as a difference of such numbers, and later columns multiply what rounding leaves. The Cholesky factor was sound: a solve with it gave the survey's variance.

**Wrong guesses.** I first suspected a term that subtracts, applied in the wrong frame. But the error changed with every unrelated measurement, as only rounding does. My first test had a nearly straight chain, which hardly swings, and showed nothing.

**Fix.** Columns that touch a made-up pose are found by solving, and the recursion goes on from those. That serves axles too.
Products such as J Σ Jᵀ are then made from the factor alone, at a solve each. Taking them from the solved columns gave schedule 5113 a null `protection_m`. The cost in a large map was not measured.

**Not chosen.** A tighter tie on the roll has bent paths before. Solving wherever the recursion cancels many digits would, by estimate, take in every pose of a long raw path.

**Test.** `test_a_chain_that_swings_between_two_surveys_tightens_neither`.
