# A dead end with a rough and a sharp sensor ends 2 cm off. Open

**Found by** a tester, a model.

**How it shows.** Two robots drive 400 m in the plane. Tags are seen with 15 cm and 0.03 rad, and one time in ten with 3 mm too. The end, whose sigma is 5 m, is 14 mm off, and "settled".
Three seeds of our own were 23, 17 and 5 mm off.

**What is known.** The error in heading comes in a few steps of 30 µrad, each over about eight tags, and is flat in between. Neither the fixes for [the long dead end](bug-long-dead-end.md)
nor the rule for [sensors that are sharp one way](bug-sharp-one-way.md) moved it.

**A guess, not tested.** A tag with no sharp sighting lies in the middle of a term's tree, between tags that have some. It later moves by centimetres, and bends them by the square of that, as
[in space](bug-sums-in-space.md). Comparing each term's gradient at the batch solution with the true one would tell.

**Test.** `test_a_dead_end_is_within_a_centimetre_though_a_few_sightings_are_far_sharper_than_the_rest`, an expected failure under `-m long`.
