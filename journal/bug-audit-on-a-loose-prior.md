# The audit and the robot disagreed on the frame of a very loose prior

**Found by** a fixer, a model, from reading.

**Cause.** A prior with a sigma of over 1 km on any axis joins no frame. The audit asked for `"mine"` wherever the heading is known to 0.03 rad, whatever the position.

**Fix.** The audit was wrong. The interface allows `"mine"` only for what is tied, and does not demand it; the manual demands it up to 1 km. The audit now asks for just that.
This makes a judge laxer, so a second test shows that it still fails a local frame at 990 m.

**Not chosen.** [Changing the robot](bug-partial-priors.md).

**Tests.** The last two in `tests/audit/test_extreme_sigmas.py`. **Cost.** None.
