# N3, K13 and K27: "settled" was a count of what is held

**Found by** the reader of the code, a model, and earlier by the fault search.

**How it showed.** "Settled" with an empty map, with a solve that had not converged, and with a closure that waited for path which its own robot had lost.

**Cause.** The status compared counts with each peer's word, and never looked at a belief.

**Fix.** When those counts agree, the robot solves, once, after it has sent what it has to. It is settled only if that belief has no flaw (`flaws.py`): it converged, lost no
pivot, and leaves out nothing but what waits for a robot out of reach. Otherwise it is `stalled`, and says why. A closure that waits for the robot's own lost path
is counted, and stalls it too. The next query finds the same claims, and so the same belief.

**Cost.** The solve that the first query would have paid for comes before "settled".

**Left.** A converged solve can be in the wrong minimum. With one trusted sighting that was 300 m to 100,000 km long, 3 of 10 tries said `stalled`, 5 were "settled" and beyond the audit's solver, and 2 were
"settled" over 100 m from the audit's optimum. Later changes to the judge made those inputs behave otherwise, so the tests spoil a solve directly.

**Open** (K13). A closure can name a pose inside a raw piece whose end an old disk has lost. The piece can't be cut there, so the closure stays out, though its pose is in the log. All robots say `stalled`.
A conditional of that pose, given the piece's ends, would need the lost measurements too.

**Tests.** `tests/engines/clustered/fleet/test_settled.py`.
