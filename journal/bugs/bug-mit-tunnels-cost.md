# K28: `mit_tunnels` ends at 20 times the best known cost (not a fault of the solve)

**Found by** a run of the public sets.

The two costs are over different measurements. The known one, 2,206, is what is left after GNC rejects 3,346 of the 3,644 closures. The robots reject 1,690, and end at 44,195.
The audit's own solve of that evidence, from the measurements alone and from the robots' answer, agrees with them to 0.2 mm.

The closures' errors have [no gap](../outlier-judging.md) that parts true from false, and the set has no truth. So nothing shows which choice gives the better map, and there is no test.
