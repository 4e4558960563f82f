# After wipes, a robot's poses had 0.80 of the batch's sigma for good

**Found by** a tester of the operator's tools, a model, once, on real robots. It repeated from the disks.

**Cause.** One life had summed a stretch as one term, and made a pin's conditional from it. Two other lives' terms then covered the stretch's ends, and the pin's own pose went raw. The old conditional stayed as a flooded relic. Its needs name only the ends of its own term, and both were met.
So the steps around the pin counted twice.

**Fix.** A conditional is not used if raw path that no sum has lies inside the poses that it was made from.

**Cost.** One pass over the raw records in each choice.

**Tests.** `tests/engines/clustered/fleet/test_gap_under_a_conditional.py`. On the tester's disks the least ratio is now 1.049.
