# A relic with no measurements kept closures out for good

**Found by** a tester, a model, in a random run. It needs no fault, and came with the relics themselves (`bug-withdrawal-outruns-sum.md`).

**How it showed.** A robot posted its prior, and the rest 4 s later. From then on its peers were `stalled` by any closure to its raw path, and 65 mm off.

**Cause.** The bare first pose was shared as a piece with no measurement. Replaced, it became a relic, and one that overlaps nothing is always in use. With one relic of an owner's path in
use, all of them come before the live records, so no new cut was ever taken.

**Fix.** Such a relic goes once something else brings its pose, and has no say in which cut is used (`choosing.py`).

**Cost.** None.

**A second find,** by the fault search (seed 1073): two settled neighbours differed by a dead robot's closures. A flooded relic had come before the sum that it rests on, was of no use then, and was
dropped for good. A relic is now looked at again for as long as anyone floods it.

**Tests.** `tests/engines/clustered/fleet/test_retained_records.py`.
