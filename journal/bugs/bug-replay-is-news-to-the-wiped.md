# The search fails a replay that is news to every robot

**Found by** a fixer, a model, with seed 5511007, which 0.4.1 passes by timing.

**Cause.** All three robots end with empty disks and no evidence. The replay hands them a survey that each holder had been wiped of. No robot can know it for a repeat, so the engine is right,
but the search allows such news only across a split.

**Closed** as a wrong test: [what replaced it](../operator-answers.md).

**Test.** Case 5511007 of `tests/virtual/test_late_cases.py`.
