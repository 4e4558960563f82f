# W18: a clean upgrade from 0.2.0 ended 32 mm off

**Found by** the operator's tester, a model, who also showed that it needs the old notes.

**Cause.** A closure's term is made from the path that was summed at the time, so a later joint corrects for its force. The joints did the same for the forces of
0.2.0's pulls. But those were made from the whole path, and needed no correction. It stayed in the sums after the pulls had gone.

**Fix.** A joint is given only the forces of this release's closures (`PathView.in_terms`). Conditionals and own poses still bear both.

**Cost.** None. A folder that 0.3.0 has already upgraded keeps the error, since a sum can't be taken back.

**Test.** `tests/engines/clustered/release_0_2/test_old_forces.py`. The stored folders have too few closures to show it, so it makes their forces 100 times as strong.
