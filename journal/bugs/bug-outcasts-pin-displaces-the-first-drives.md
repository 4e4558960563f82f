# An outcast's pin displaces the first drive's

**Found by** a tester, a model, on three real robots: in 5 runs of 5, and in none of 3 before an outcast's inherited evidence counted.

**How it showed.** A robot was given a backup, made a new drive beside a stranger, and then met the fleet. A peer's two closures to poses well within the backup left every map, and both peers said "settled".
They came back only after `rename`.

**Cause.** The closures are promoted, so they need the first drive's conditionals at poses 38 and 47. The life on the backup knows nothing of those, and pins pose 95 for the stranger.
That conditional rests on inherited seqs alone, so it counts although its author is cast out. Its window reaches back over the two pins, so `_chained` drops them, and an outcast makes no conditionals again.

**Fix.** That change [was undone](bug-backups-end-falls-with-an-outcast.md).

**Test.** `test_an_outcasts_pin_costs_the_first_drive_no_closure`.
