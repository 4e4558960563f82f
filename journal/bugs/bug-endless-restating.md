# Robots with sharp closures wrote to each other for minutes, and didn't stay settled

**Found by** the lead, a model, in fault-free virtual mines with randomly drawn sensors: 4 of the first 70.

**How it showed.** Closures with a heading sigma near 1 mrad, a few dozen within 10 m. The map was right at once, but for over 90 s the robots
went between "settled" and `catching_up`, and restated every closure every 3 s.

**Cause.** It came with [the fix of W26](bug-promoted-pull.md), which keeps both ends of a promoted closure. Those are the strong ones, and a ladder
of strong closures is the case on which belief propagation is slowest: both paths creep together, by about 4% of what is left in each round. Each
round moved a cavity by more than the tolerance. But a promoted closure's force is solved for with the map, and its cavity reaches an answer only
through the agreed closures around it. Here there were few or none.

**Fix.** A promoted end's drift is weighed by the share of the stiffness that agreed closures have there. The four mines then settle in 5 to 10 s, and
are as near the batch as before (0.1 to 0.4 mm).

**Cost.** The share is this path's, and stands in for the peer's. A peer that alone has agreed closures there hears a cavity only in the first eight rounds.

**Wrong guesses.** We expected a cycle in the rounding. A hand-made ladder didn't show it: that sharp a closure was promoted unasked.

**Test.** `tests/engines/clustered/fleet/test_ladders.py`.
