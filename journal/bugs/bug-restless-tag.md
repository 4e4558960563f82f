# N15: odd input kept an engine busy for tens of seconds, and had true steps doubted

**Found by** a model that read the code, which feared that a failed factorisation would stop a robot at every start.

**How it showed.** 160 pairs of logs with sigmas from 1e-9 to 1e9, values up to 1e8 and skewed matrices raised nothing. But 8 took over 20 s
for 20 s of path. In most, one tag's readings fitted no place, as when it rides on a vehicle or its bearing is stuck.

**Cause.** Screening knew of a false sighting, a false step and a tag that moves once. It blamed one of those at pose after pose,
each time with dozens of fits, and cut the path there.

**Fix.** A fourth explanation: if the best of those leaves too much, and all is quiet without one track, that track goes to the judge.

**Cost.** One fit for each tag in view, only where a step or a move would be blamed and doesn't explain the misfit.

**Test.** `tests/engines/clustered/test_restless_tags.py`.
