# A robot's own poses were 10 mm off where its summed path passed both of two twins

**Found by** a sweep of 98 small mines with twin tags, in one (seed 5076).

**How it showed.** The error peaked at two pins, far from either twin, and one pose had 0.996 of the batch's sigma. The map was right.

**Cause.** One wide fit serves the conditionals of many pins. It took in both places of one id, 330 poses apart, and so was bent by metres. Each
conditional was linearised there. Screening looks only 150 poses back, so it had let both into sums, where the judge parted them.

**Wrong guess.** That a closure's force was kept after the closure had been promoted.

**Fix.** A fit of summed path keeps each such tag only at the spot that is seen nearest to the pose in question, and then serves that pin alone.

**Cost.** Each window is reckoned once more, to look for tags that jump.

**Test.** `tests/engines/clustered/fleet/test_hard_mines.py`.
