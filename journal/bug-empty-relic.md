# A relic with no measurements kept closures out for good

**Found by** a tester, a model, in a random run. It needs no fault, and came with the relics themselves (`bug-withdrawal-outruns-sum.md`).

**How it showed.** A robot posted its prior, and the rest 4 s later. From then on its peers were `stalled` by any closure to its raw path, and 65 mm off.

**Cause.** The bare first pose was shared as a piece with no measurement. Replaced, it became a relic, and one that overlaps nothing is always in use. With one relic of an owner's path in
use, all of them come before the live records, so no new cut was ever taken.

**Fix.** Such a relic goes once something else brings its pose, and has no say in which cut is used (`choosing.py`).

**Cost.** None.

**Test.** `tests/engines/clustered/fleet/test_relics.py`.
