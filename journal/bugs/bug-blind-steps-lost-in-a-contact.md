# A peer lost steps of odometry when a contact ended

**Found by** a tester, a model, in 0.5.0.

**How it showed.** On real processes, with no closure and no fault. One vehicle laps a ring of 100 m at 3 m/s, of which 40 m have no tags. Its contact with a parked peer ends after one
datagram, about 73 s in. The peer lost 32 steps that it had been using, for good, and said "settled". With a prior that came 40 s late, and a peer that was catching up, it lost one step.

**Cause.** Raw path at the mouth of the bare stretch had retired into a sum's boundary. The peer had that sum, but no conditional for the pin from which the next raw piece hangs, so the piece was left out.
The lone step was not traced.

**Fix.** Neither case shows since raw records stopped retiring (91980a58).

**Test.** `tests/engines/clustered/fleet/test_blind_steps_in_a_contact.py`, in the same ring. It loses a step at fcc576db, just before the fix.
