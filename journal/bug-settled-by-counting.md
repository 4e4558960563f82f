# N3, K13 and K27: "settled" was a count of what is held

**Found by** the reader of the code, a model, and earlier by the fault search.

**How it showed.** "Settled" with an empty map, with a solve that had not converged, and with a closure that waited for path which its own robot had lost.

**Cause.** The status compared counts with each peer's word, and never looked at a belief.

**Fix.** When those counts agree, the robot solves, once, after it has sent what it has to. It is settled only if that belief has no flaw (`flaws.py`): it converged, lost no
pivot, and leaves out nothing but what waits for a robot out of reach. Otherwise it is `stalled`, and says why. A closure that waits for the robot's own lost path
is counted, and stalls it too. The next query finds the same claims, and so the same belief.

**Cost.** The solve that the first query would have paid for comes before "settled".

**Open.** A converged solve can be in the wrong minimum. With one trusted sighting that is 300 m or 10 km too long, 3 of 10 tries said `stalled`, 5 were beyond the audit's solver, and 2 were "settled"
over 100 m from the audit's optimum. Nothing local tells those apart. A test of the trusted measurement's own residual would, at the price of stalling for good.

**Tests.** `tests/engines/clustered/fleet/test_settled.py`.
