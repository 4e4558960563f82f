# A restart changed a variance by 0.18% on `input_INTEL_g2o`

**Found by** a run of the public sets.

**Cause.** Some of its steps state a sigma under a micrometre, beside variances of 4 m². The factorisation then keeps three digits, and which three depends on the last
digits of the means, and so on where the solve began. Means agreed to 0.002 mm.

**Wrong guess.** That the new bound on quiet headings depended on the history. It was 1 throughout.

**Fix.** With a relative factor whose information is over 10¹⁰, no selection starts from the last one. The same claims then give the same bits.

**Not chosen.** A floor on the sigmas would mend the digits too, but changes the weights that the evidence states.

**Cost.** Every selection of such data starts from nothing.

**Test.** `tests/outliers/test_rounding.py`.
