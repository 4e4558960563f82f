# Raw records that were made for nothing

**The problem.** In four hours of 400 robots a robot's raw records grew from 1,500 to 5,942, a solve from 244 to 761 ms, and its CPU from 27 to 44 ms a second. With priors and surveys as the only raw records,
the last solve was a fifth as long. A wrapper logged why each was made.

| raw records, with the conditionals that they bring | minute 15 | hour 1 | hour 2 | hour 3 | hour 3.9 |
| --- | --- | --- | --- | --- | --- |
| conditionals left by joints that were taken for lost | 0 | 44 | 347 | 903 | 1,801 |
| pieces that failed on [a barely seen tag](barely-seen-tags.md), and closures on them | 64 | 328 | 708 | 1,257 | 1,533 |
| other raw path, and closures on it | 40 | 236 | 320 | 434 | 517 |
| closures that are too strong, or have no common tags | 468 | 606 | 722 | 865 | 987 |
| priors, surveys and flooded terms | 928 | 930 | 941 | 960 | 1,104 |

**The first row was a bug that speeds up.** A sum's boundary is believed whole or not at all. After 5 s with one need unmet, every owner issued its joints in it again, raw. The piece was withdrawn when the
sum came, but its two conditionals stayed, since the set of pins never shrank. The median boundary grew from 7 ranges of 6 owners to 109 of 48. That the run's losses began so is inferred: all that were looked up were in boundaries.

| four robots, with every boundary's need unmet for 23 to 30 s | records flooded for the one joint | raw records that each robot is left with |
| --- | --- | --- |
| undisturbed | 0 | 20 |
| before, while driving or at a stop | 6 | 22 |
| a driving robot waits for the need | 0 | 20 |
| at a stop it can't wait, but releases the pins afterwards | 6 | 20 |

The unmet need was forced. No fleet of this size meets one by itself, and the long shift was not run again.

- **Waiting needs no timer.** A custodian adds a joint only while it holds the need, so that is in some sum. The owner's own answers draft the joint raw meanwhile. At rest it must have shared everything, so the 5 s
  still hold there. They also hold while a sum is skipped, since the need may then never be met.
- **Only this life's ties are released.** An earlier life's piece may have pins for closures that this one has never heard of. So a restart between the loss and the return leaves two conditionals.
- **A withdrawn conditional became a relic for good,** and a holder flooded it again, since it could still be used. Now a relic conditional is dropped if nothing names its pin, and its owner has no other relic that the sums lack.
  My first rule kept those that open summed path. But the pin after a lost joint is just such a one.

**Not done.** Keeping old joints apart from new ones, so that one unmet need costs less. Summing raw path once its ground is known, and turning promoted closures into terms, which the other rows need.

**Tests.** `tests/engines/clustered/fleet/test_needless_records.py`.

## Misreadings that passed for a twin

In 20 robots of `by-the-hour`, one piece stayed raw for good, and had drawn 16 promoted closures by 800 s. Its robot had read tag 6 as 7 three times in nine poses. The screening found all three, at the very spot of tag 6.
But the fit without them was not quite quiet, as about one in four is beside a sum, so the test for twin tags ran. That took every sighting back, saw two steady spots, and left all of tag 7 to the judge.

It now leaves out what has been found misread and can't be true. One robot's path was issued alone, against the fleet's sums, with 1.2% misread ids:

| | robot-hours | stretches that stayed raw |
| --- | --- | --- |
| before | 2.7 | 9 |
| after | 7.1 | 1, for another reason |

With no sums at hand the same path was summed, so my first search for such pieces found none. The test is `test_misreads_leave_nothing.py`.

In 40 further robot-hours at 0.4%, two single sightings stayed raw, each with its pin. Noise had put one four sigmas off its tag, so that it passed for a neighbour, as one in 10,000 does. The sums
have its id elsewhere, and that now decides. The other had the id of a tag under a metre away, which was in view too. Both are now rejected. I first asked for a reading in the same look,
and another mine then left three in nine robot-hours, just before that tag came into view. Its track is now compared in sigmas, and not by the metre.

## False closures at dead ends

One false closure in ten robot-hours was still flooded for good, with two pins: an estimated 90 to 160 records in `by-the-hour`, whose first hour has about 200. The one that I traced joined two dead ends 440 m apart.
Each robot had turned round, so the peer would not have seen the owner's tags in any case, and only the map could tell.

The map alone is not enough, since a true closure may be all that shows a slip in untagged tunnel. But sums hold only path that tags span. So the peer now also calls the owner a stranger if
a chain of the sums' rigid bodies leads from its tags to the owner's, and the map has them apart. The test is the last of `test_blind_kinds.py`.
