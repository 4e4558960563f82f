# Clean pieces that stayed raw

**The problem.** After six hours of 400 robots, a disk held 3,307 raw records besides terms. About 1,000 were the shift's priors and surveys with their pins. Most of the rest came from only 28 stretches of path,
one piece in 20,000, with no fault in them. Every later closure on raw path is promoted, cuts the piece again and pins its other pose, so those stretches had drawn about 480 closures and 1,500 records.

**Method.** The shift's seed gives any robot's log again. For 27 of the stretches, one robot played the 85 s around it alone, cut at the same poses. My first try began three poses off, and
reproduced one of eight. With the right cuts 15 stayed raw. The terms were also tested against the disk's own sums.

| cause | stretches | what was wrong | now |
| --- | --- | --- | --- |
| Tags that leave the view just after a cut, or come just before it | 13 | A piece is summed without its [barely seen tags](barely-seen-tags.md), but only if those had under 8 sightings in all. Two tags on opposite walls have twice that, and a tag with 9 or 10 can fail too | They still stay raw: see below |
| A false clash | 2, one of them only against the disk's sums | See below | A clash is tested again at the other table's layout |
| The term is not faithful enough | 1 | not traced | It still stays raw |
| not reproduced | 11 | They may need the fleet's sums, which the screening uses | |

`more-barely-seen-tags.patch` leaves out the tags with up to 8 sightings, or else the least seen if that has up to 16, and up to 24 in all. Of the 16, one then stayed raw as a whole, and one kept a few poses at each end raw.
A first version that allowed 8 sightings of a tag and 16 in all left seven. **The patch was undone:** with it, `test_a_dead_end_is_not_turned_where_the_one_meets_the_other` has a tag 4.5 mm from the batch solution, where it allows 2. Why was not traced.

## The false clash

A joint holds the tags beside it with a sigma of 0.3 m, but one combination of them to 7 mm. The term's own layout had a tag 0.9 m off, since its best values are drawn towards the nominal ones.
The test was linear about that layout, so the sharp combination got an error of second order, of about 5 cm. That made χ² = 41.7, at a gate of 41.4.

| option | result |
| --- | --- |
| test only the piece, and not its joint | Not built. A tag that has moved between two pieces shows only in the joint |
| allow for the square of the move | Not built. Two tags may be a metre apart, and the allowance would then be 0.4 m |
| **when the test fails, linearise each table where the other has the shared tags, and take the least χ²** | 41.7 became 0.6. Against the disk's sums, 46.1 became 2.1 and 62.2 became 4.1. It costs nothing unless the first test fails |

If the tags are in the same places, which is what is tested, that is the right point to linearise at. A tag that has really moved is as far off from there.

**Not done.** The long shift was not run again, so the gain in records is inferred. Closures that are too strong for a term made another 180 records, and fall by half each hour.

**Tests.** `test_false_clashes.py` has the two tables. The first and third rows have [since been mended](old-ground.md#pieces-that-fail-by-where-they-were-cut).
