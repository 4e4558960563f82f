# W4 and N10: an empty map that was "settled"

**Found by** the tester of maps and the reader of the code, both models.

**How it showed.** In 3D, with tags along one wall: no tags, no poses, and no evidence.

**Causes.** Two sums shared only tags in a line, and the one pose was given tags of both, so neither was placed. The joint that would join them was only tried if one had been.
The belief then barred both, while their owner still counted them as shared.

**Fix.** Joints that reach from a placed sum are tried first, and then any that reach a waiting one. New 3D path is no longer summed, but stored sums are still read.

For any sum that a belief still has to bar, an owner floods that it is void, once at rest. Every robot skips it from then on, so each owner sees its part as lost, and issues it raw. A sum that
is only unplaced is spared while one of its owners is out of reach, since that one may hold what places it. The state is then `stalled`.

**Not built.** Issuing again with no such record. A later conditional could place the sum, which would displace the raw path after its owner had withdrawn its conditionals.

**Cost.** Dead robots' parts of an unsound sum stayed out. Their keepers now flood them (`../receipts.md`), and the status lists any that are still out.

**Tests.** `test_tags_in_a_line.py` and `test_barred_sums.py` in `tests/engines/clustered/fleet`.
