# A prior that faces backwards beat two true surveys

**Found by** a tester, a model, on real processes. It came with the test for swapped labels, and was never released.

**How it showed.** A robot started between two surveyed tags, with a prior whose heading was 180° wrong. Both surveys were rejected with no conflict,
and the settled map was 39 m and 178 sigma off. The earlier code rejected the prior.

**Cause.** Half a turn about the point between two tags exchanges their places. So swapped labels explained the log too, and that explanation won outright.

**Fix.** The two explanations are now a conflict, and error bars cover both. In this case the median sigma is 43 m, against 3 cm with the earlier code.
`test_so_do_two_true_ones_with_a_prior_between_them_that_faces_backwards` shows it.
