# A noisy robot's map differs from its peers'

**Found by** the fixer of [noisy robots](bug-noisy-robot.md), a model.

**Cause.** Its peers reject its sightings, and it keeps them. Each answer is the batch solution of the evidence that it states, but the same messages give two beliefs.

**Why it stays.** If it rejected them too, it would drive on odometry alone, and have no poses at all where they are in pieces. Taking tags from its peers' belief and poses from its
own would put two beliefs in one snapshot. The fix is evidence that can state a weight, which changes the interface. None was tried.

**Tests.** `tests/engines/clustered/fleet/test_noisy_own_map.py`.

**Closed since:** it [leaves them out too, and issues its steps apart](../noisy-robots.md).
