# One slip widened half a drive

**Found by** the fault search.

**How it showed.** A robot rejected its one false step, and 80 of its 151 poses had a sigma of 1.2 m where 1 cm was right.

**Cause.** `in_spins` took the step for the middle of a spin. It measured the spin by dead reckoning across the false step, which had a false turn too.

**Fix.** [The cover that replaced it](../suspect-steps.md) solves for the poses, and leaves alone a step that leaps out by itself.

**Test.** Schedule 8700527 of `tests/virtual/test_untraced_cases.py`.
