# The mouth of an untagged tunnel

**The problem.** `deep`, with 20 vehicles and seed 81911, settled 13 mm from the batch solution, with real processes and in virtual time alike. The error by pose showed a turn of 0.11 mrad within 20 m, and then a straight lever of 130 m.
Those 20 m were the mouth of an untagged tunnel, with one tag in view. Two of the vehicles, with no closures, showed it too.

That stretch was summed with the tagged path beyond it, and the raw path hung from a conditional at its outer end. One tag holds no heading, so the stretch is as soft as the tunnel. When a loop closes through the tunnel, the gyro's bias
bends it too. I take the error to be the second order of that bend, which a raw piece states and a conditional does not.

| also left raw, in robot 5's way in and out | from the batch |
| --- | --- |
| nothing | 19.0 mm |
| the mouth on the way in | 7.9 |
| on the way out | 11.1 |
| both (chosen) | 0.8 |
| both, and 100 more poses of each | 0.8 |

So the path from a gap to the second tag, its *fringe*, stays raw if it has over 32 poses. That costs about one more record at each mouth. Retiring no longer starts a try at a piece with one tag after raw path,
since a fringe would then keep all that follows it raw.

**Left.** A robot that nears a gap can't know of it, so a piece may already have been cut inside the fringe. Only the rest then stays raw. Cutting every piece where two tags are in view would mend that, and was not tried.

**Test.** `tests/engines/clustered/fleet/test_fringes.py`.
