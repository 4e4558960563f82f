# Ranges alone, with a scale error of 5%: slow solves, and true ranges rejected

**Found by** a tester, a model, who measured solves 7 to 15 times slower than on 0.4.0. The rejections were found by the fixer, a model.

**The time.** Of eleven of the tester's fleets, four now take 2 to 5 times as long as on 0.4.0, and the rest about the same or less. That release rejected their partial priors, or left their frames apart, and five
stayed `stalled`. Using those priors under a bias takes five selections for one. In a profile, 70% of the time was in searches for a join, which each selection makes again. We didn't share them.

**The rejections.** Two robots on curved paths lose 146 true ranges, on 0.4.0 too. By our reading, ranges alone never reach the owner's screening, where a wrong wheel radius is now found, and the judge looks
for a bias only once a prior or survey fails. No fix was tried.

**Test.** An expected failure in `tests/engines/clustered/fleet/test_ranges_alone.py`, for the rejections. The time has none.

**Since then.** The rejections are [mended](../weak-witnesses.md). The solves are no faster.
